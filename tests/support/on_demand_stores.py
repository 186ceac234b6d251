"""A store with a base, layers, attachments and a tail, and checkouts that join it on demand."""

from random import Random

from msgspec.structs import replace
from support.upkeep import ON_REQUEST, bulk_import

TUNING = replace(
    ON_REQUEST,
    layered_least_bytes=1,
    block_records=8,
    part_records=300,
    tail_changes=40_000,
    tail_rounds=1024,
    fetch_ahead_bytes=200,
)


def rows(prefix, numbers, seed=0):
    chance = Random(f"{prefix} {seed}")
    return {f"{prefix}{number:04d}": chance.randbytes(40).hex() for number in numbers}


async def varied_store(world):
    """Gives its full checkout."""
    full = await world.start("full")
    await bulk_import(full.db, rows("k/", range(0, 4000, 2)) | rows("flags/", range(100)))
    await full.db.commit(put=rows("k/", range(0, 4000, 50), 1), delete=list(rows("k/", range(1002, 1400, 100))))
    await bulk_import(full.db, rows("k/", range(1, 4000, 70), 2))
    await full.db.commit(put=rows("k/", range(2000, 2700), 3))
    await full.db.commit(put=rows("k/", range(2600, 2800, 3), 4), delete=["k/2001", "k/0002"])
    await full.db.commit(put={"k/2002": "inline", "flags/0001": "inline"}, delete=["k/2003"])
    await full.db.commit(put=rows("flags/", range(50, 150), 5))
    return full


async def join_again(node, keep=(), on_demand=True):
    await (helper := node.machine.new_node()).run(helper.join(on_demand=on_demand, keep=keep))


async def on_demand(world, name="runner", keep=(), **options):
    await (node := world.machine(name).new_node()).run(node.join(on_demand=True, keep=keep))
    await node.run(node.open(**options))
    return node


def is_fetch(key):
    return "/parts/" in key or "/attachments/" in key


def fetches(world, node):
    return sum(sent[1:3] == (node.name, "GET") and is_fetch(sent.key) for sent in world.bucket.requests)


async def fetched_batches(checkout):
    """Of one view's scan of everything."""
    batches = checkout.local.view().batches(b"", b"\xff")

    async def step():
        return next(batches, None)

    while (batch := await checkout.fetching.run(step)) is not None:
        yield batch


async def scanned(db, *arguments, **options):
    return [(record.key, record.value, record.version) for record in await db.scan(*arguments, **options)]
