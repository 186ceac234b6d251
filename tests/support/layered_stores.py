"""Small stores whose snapshots are layered, as a large store's are."""

from msgspec.structs import replace
from support.upkeep import ON_REQUEST, UNASKED, fill, head_of

from bucketlog.protocol.manifest import decode_manifest

LAYERED = replace(ON_REQUEST, layered_least_bytes=1, most_layers=3)
LAYERED_UNASKED = replace(
    UNASKED, layered_least_bytes=1, most_layers=3, layer_log_bytes=3000, layer_every_s=2, layers_share=1000
)


def newest_manifest(world):
    head = head_of(world)
    return decode_manifest(head.position.store_id, world.bucket.read(head.index.snapshots[-1].key))


async def with_a_base(world, name="a", **options):
    node = await world.start(name, **{"follow": False} | options)
    await node.db.commit(put={f"k/{n:04d}": f"base {n}" for n in range(100)})
    await node.db.snapshot()
    return node


async def add_layers(db, count):
    """Each overwrites, adds and deletes records."""
    for _ in range(count):
        (commit, *_) = await fill(db, 4)
        await db.commit(put={f"new/{commit}": commit}, delete=[f"k/{50 + commit % 50:04d}"])
        assert (await db.snapshot()).layers
