"""Each command, with any one of its requests failing, does its usual work or says that it did not, and then can.

WIDE=1 tries every request with every fault, and not a sample.
"""

import asyncio
import io
import os
import shutil
from contextlib import asynccontextmanager, suppress
from random import Random

import pytest
from compatibility.write_places import BACKUP, HOME, NEW, SMALL, describe, write_history
from support.released_stores import released

from bucketlog import NotLive, OutcomeUnknown, Unavailable, Unfinished, aio
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

ANY = ["denied", "missing", "slow_down", "html_200", "hang"]
FAULTS = {
    "GET": [*ANY, "corrupt_body", "stuck_bit", "short_body"],
    "LIST": [*ANY, "false_end", "empty_page", "garbled_key"],
    "PUT": [*ANY, "lost_reply", "resent", "late_write", "hang_reply"],
    "DELETE": [*ANY, "lost_reply", "late_write"],
}
REPEATS = 1, 3, None  # for that key
SAMPLE = 25
LINES = b"".join(b'{"key": "new/%d", "value": "%s"}\n' % (n, b"x" * 40) for n in range(100))


def options(node):
    return {"environment": node.env, "bucket": node.bucket}


def opened(call):
    async def command(node):
        async with await node.open(follow=False) as db:
            await call(db)

    return command


async def join(node):
    await node.join()


async def recover(node):
    await aio.recover(node.machine.path, **options(node))


async def recover_elsewhere(node):
    await aio.recover(node.machine.path, to=NEW, output_from=BACKUP, **options(node))


def lose_head(world, _):
    world.bucket.delete("head")


def damage_head(world, _):
    world.bucket.write("head", b"x" + world.bucket.read("head")[1:])


def roll_back(world, earlier):
    world.bucket.objects.clear()
    world.bucket.objects.update(earlier)


def lose_everything(world, _):
    world.bucket.objects.clear()


# The checkout that runs it, what befalls the bucket first, the command, and where its result is.
COMMANDS = {
    "join": ("empty", None, join, HOME),
    "verify": ("behind", None, opened(lambda db: db.verify(bucket=True)), HOME),
    "snapshot": ("behind", None, opened(lambda db: db.snapshot()), HOME),
    "gc": ("behind", None, opened(lambda db: db.gc()), HOME),
    "erase": ("behind", None, opened(lambda db: db.gc(keep_history=0)), HOME),
    "import": ("behind", None, opened(lambda db: db.import_file(io.BytesIO(LINES), "jsonl")), HOME),
    "rewind": ("behind", None, opened(lambda db: db.rewind(20)), HOME),
    "first backup": ("behind", None, opened(lambda db: db.backup(NEW)), NEW),
    "next backup": ("behind", None, opened(lambda db: db.backup(BACKUP)), BACKUP),
    "move": ("behind", None, opened(lambda db: db.move(NEW)), NEW),
    "move onto the backup": ("behind", None, opened(lambda db: db.move(BACKUP)), BACKUP),
    "recover a lost head": ("owner", lose_head, recover, HOME),
    "recover a damaged head": ("behind", damage_head, recover, HOME),
    "recover a rollback": ("owner", roll_back, recover, HOME),
    "recover elsewhere": ("owner", lose_everything, recover_elsewhere, NEW),
    "upgrade": ("checkout", None, opened(lambda db: db.upgrade(force=True)), HOME),
}


@virtual
async def make_store(folder):
    with World(tuning=SMALL) as world:
        db = (await world.start("owner", follow=False)).db
        await write_history(db)
        await db.backup(BACKUP)
        await (await world.start("behind", follow=False)).db.close()
        earlier = dict(world.bucket.objects)
        for n in range(25):
            await db.commit(put={f"late/{n}": "y" * 40 * n}, delete=[f"recent/{n:02}"])
        await db.close()
        for name in "owner", "behind":
            shutil.copytree(world.machine(name).path, folder / name)
        places = {url: dict(world.bucket.place(url).objects) for url in (HOME, BACKUP)}
        return folder, places, earlier, world.bucket.time()


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    return make_store(tmp_path_factory.mktemp("checkouts"))


def strike_nth(bucket, nth, method, kind, repeats):
    """And the later requests of that method for the same key."""
    first, sent = len(bucket.requests) + nth, bucket.requests

    def is_aimed(key):
        return len(sent) == first or (len(sent) > first and key == sent[first].key)

    return bucket.inject(kind, method, when=is_aimed, count=repeats, seconds=2)


async def state_at(world, url):
    node = world.machine("reader").new_node()
    node.bucket = world.bucket.place(url).client(node.name)
    await node.run(node.join())
    async with await node.open(follow=False) as db:
        assert not (await db.verify(bucket=True)).repaired
        state = await describe(db)
        state["output"] = [it.text async for it in db.jobs.logs("raised" if "raised" in state["jobs"] else "finished")]
    # A recovery draws its commit's number, and a second try may repeat a commit that changes nothing.
    log = [(kind, kind == "commit" and commit) for commit, kind, _, keys in state["log"] if keys or kind != "commit"]
    state["log"] = list(dict.fromkeys(log))
    state["records"] = [[key, value, key.startswith("new/") or version] for key, value, version in state["records"]]
    return state | {"leases": [it for it in state["leases"] if it[0] != "upkeep"]}


@asynccontextmanager
async def restored(stored):
    folder, places, _, time = stored
    with World(1, SMALL) as world:
        await asyncio.sleep(time + 60 - world.bucket.time())
        for place, objects in places.items():
            world.bucket.place(place).objects.update(objects)
        for checkout in folder.iterdir():
            shutil.copytree(checkout, world.machine(checkout.name).path, dirs_exist_ok=True)
        yield world, None


async def was_saved(machine, id):
    with suppress(OutcomeUnknown, NotLive):  # there is no store to ask until the command has done its work
        async with await machine.new_node().open(follow=False) as db:
            return (await db.outcome(id)).saved


@virtual
async def attempt(stored, name, fault=None):
    """What a newcomer finds afterwards, what the checkout has once it has written again, and the requests."""
    checkout, disaster, command, url = COMMANDS[name]
    async with released(format=1) if name == "upgrade" else restored(stored) as (world, _):
        if disaster:
            disaster(world, stored[2])
        struck, node = fault and strike_nth(world.bucket, *fault), world.machine(checkout).new_node()
        try:
            async with asyncio.timeout(1200):
                await node.run(command(node))
        except (Unavailable, Unfinished, OutcomeUnknown, NotLive) as error:  # the last if a place cannot be checked
            assert fault
            world.bucket.heal()
            await asyncio.sleep(60)  # for its lease
            if not (isinstance(error, OutcomeUnknown) and await was_saved(node.machine, error.id)):
                await (node := node.machine.new_node()).run(command(node))
        assert not fault or struck.fired
        requests = list(world.bucket.requests)
        world.bucket.heal()
        await asyncio.sleep(5)
        state = await state_at(world, url)
        async with await node.machine.new_node().open(follow=False) as db:
            await db.put("after", 1)
            return state, {it.key: it.value async for it in db.scan()}, requests


@pytest.mark.parametrize("name", COMMANDS)
def test_no_failed_request_changes_what_a_command_does(stored, name):
    *usual, requests = attempt(stored, name)
    chance, wrong = Random(name), []
    faults = [(n, it.method, kind) for n, it in enumerate(requests) for kind in FAULTS[it.method]]
    for fault in faults if os.environ.get("WIDE") else chance.sample(faults, SAMPLE):
        aim = *fault, chance.choice(REPEATS)
        try:
            *found, _ = attempt(stored, name, aim)
            assert found == usual
        except Exception as error:
            wrong.append(f"{aim} at {requests[aim[0]].key}: {error!r:.300}")
    assert not wrong, "\n".join(wrong)
