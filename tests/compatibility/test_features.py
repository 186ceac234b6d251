"""A store lists the features that it uses. A process here lacks two made-up ones if its name starts with "old"."""

import asyncio
import subprocess
import sys
from collections import UserDict

import pytest
from msgspec.structs import replace
from support.places import BACKUP, NEW, recover_to, start_at
from support.upkeep import ON_REQUEST, fill, head_of, records

import bucketlog
from bucketlog import Conflict, Error, NeedsUpgrade, OutcomeUnknown
from bucketlog.api.database import checkout_of
from bucketlog.protocol import features
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.features import FEATURES_KEY, Features, Needed
from bucketlog.protocol.frames import Verdict
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.manifest import Manifest, decode_manifest
from bucketlog.protocol.proposals import Proposal, new_id
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.loop import running_loop
from bucketlog_lab.simulation.world import World

MADE_UP = {"glyphs": Needed.TO_READ, "quotas": Needed.TO_WRITE}


class ByProcess(UserDict):
    def __init__(self):
        pass

    @property
    def data(self):
        return {} if running_loop().current.name.startswith("old") else MADE_UP


@pytest.fixture
def world(monkeypatch):
    monkeypatch.setattr(features, "KNOWN", ByProcess())
    with World(tuning=ON_REQUEST) as world:
        yield world


def using(name, put=None, **terms):
    return replace(build_request(put or {name: 1}, **terms), uses=[name])


async def use(node, name, **terms):
    return await node.run(checkout_of(node.db).commit(using(name, **terms)))


def cannot_read():
    return pytest.raises(Error, match="uses 'glyphs', which this release cannot read")


def cannot_write():
    return pytest.raises(NeedsUpgrade, match="uses 'quotas', without which this release only reads it")


@virtual
async def test_only_the_first_commit_that_uses_one_lists_it(world):
    new, old = await world.start("new"), await world.start("old")
    with pytest.raises(Conflict):
        await use(new, "quotas", expect={"absent": 7})
    assert await old.run(old.db.put("k", 1)) and head_of(world).index.features == Features()
    first, _, _ = [await use(new, name) for name in ("quotas", "quotas", "glyphs")]
    bucket = (await new.db.status()).bucket
    assert (bucket.features_to_read, bucket.features_to_write) == (["glyphs"], ["quotas"])
    listings = [it.commit async for it in new.db.log() if it.system_changes]
    assert listings == [first.commit + 2, first.commit]
    assert not (await new.db.verify(bucket=True)).repaired


@virtual
async def test_the_commit_that_lists_one_ends_its_round(world):
    view, head = checkout_of((await world.start("new")).db).local.view(), head_of(world)
    at = head.position
    requests = [replace(it, lineage=at.lineage) for it in (build_request({"a": 1}), using("quotas"), using("quotas"))]
    proposals = [Proposal(new_id(at.round, 9, world.bucket.random), at.round, at.chain, "", it) for it in requests]
    draft, index = (judge := Judge(view, at)).build(proposals, RecentRounds(at), head.index, {})
    assert draft.verdicts == [Verdict.COMMITTED] * 2 and judge.put_off == proposals[2:]
    assert draft.changes.last_of(FEATURES_KEY) == (index.features.encode(), 2)


@virtual
async def test_without_one_that_writers_need_a_release_reads_and_changes_nothing(world):
    new, old = await world.start("new"), await world.start("old", max_staleness=0)
    await old.run(old.db.put("k", 1))
    await use(new, "quotas")
    before, db = world.bucket.read("head"), old.db
    assert (await old.run(db.get("quotas"))).value == 1
    assert (await old.run(db.status())).bucket.features_to_write == ["quotas"]
    writes = db.put("k", 2), db.snapshot(), db.gc(), db.rewind(1), db.backup(BACKUP), db.move(NEW), db.jobs.submit("j")
    for write in *writes, db.lease("x", ttl=5).__aenter__(), db.work({"j": len}, ttl=5):
        with cannot_write():
            await old.run(write)
    assert world.bucket.read("head") == before


@virtual
async def test_a_writer_that_has_not_heard_of_it_makes_no_round(world):
    new, old = await world.start("new"), await world.start("old", follow=False)
    await old.run(old.db.put("k", 1))
    await use(new, "quotas")
    with pytest.raises((NeedsUpgrade, OutcomeUnknown), match="uses 'quotas'"):  # its swap has lost a race
        await old.run(old.db.put("k", 2))
    assert (await records(new.db))["k"][0] == 1


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("keys", [1, 300])
@pytest.mark.parametrize("name", MADE_UP)
@pytest.mark.parametrize("others", [["old"] * 6, ["old", "new"] * 4], ids=["an old combiner", "either"])
@virtual
async def test_among_busy_writers_it_lands_and_no_older_write_comes_after_it(monkeypatch, others, name, keys, seed):
    async def write(node):
        while True:
            try:
                commit = (await node.db.put(node.name, 1)).commit
                saved.extend([commit] * ("old" in node.name))
            except Error as error:
                return error

    monkeypatch.setattr(features, "KNOWN", ByProcess())
    with World(seed, Tuning(large_keys=100)) as world:
        world.bucket.profile, saved = "s3", []
        new, nodes = await world.start("new"), [await world.start(f"{it}{n}") for n, it in enumerate(others)]
        writing = [node.spawn(write(node)) for node in nodes]
        await asyncio.sleep(3)
        listed = await use(new, name, put={f"k/{n}": n for n in range(keys)})
        errors = await asyncio.gather(*(task for node, task in zip(nodes, writing, strict=True) if "old" in node.name))
        await asyncio.sleep(5)
        assert all(repr(name) in str(error) for error in errors) and 0 < max(saved) < listed.commit
        assert all(version < listed.commit for key, (_, version) in (await records(new.db)).items() if "old" in key)
        assert all(isinstance(error, NeedsUpgrade | OutcomeUnknown) or name == "glyphs" for error in errors)
        assert not (await new.db.verify()).repaired


@virtual
async def test_a_post_from_before_the_listing_is_refused_by_name(world):
    new, at = await world.start("new"), head_of(world).position
    await use(new, "quotas")
    view, head = checkout_of(new.db).local.view(), head_of(world)
    request, id = replace(build_request({"k": 1}), lineage=at.lineage), new_id(at.round, 9, world.bucket.random)
    posted = Proposal(id, at.round, at.chain, "", request, writer=b"old")
    draft, _ = Judge(view, head.position).build([posted], RecentRounds.of(head.frames, head.position), head.index, {})
    assert (draft.verdicts, draft.notes[0].key) == ([Verdict.LACKS_FEATURE], b"'quotas'")


@pytest.mark.parametrize("lag", [0, 400], ids=["reads the tail", "catches up"])
@pytest.mark.parametrize("on_demand", [False, True])
@virtual
async def test_without_one_that_readers_need_a_follower_stops_short_of_its_commit(world, on_demand, lag):
    new, old = await world.start("new"), world.machine("old").new_node()
    await new.db.put("k", 1)
    await new.db.snapshot()
    await old.run(old.join(on_demand=on_demand))
    await old.run(old.open(follow=False, max_staleness=0))
    await old.run(old.db.sync())
    listed = await use(new, "glyphs")
    await fill(new.db, lag)
    with cannot_read():
        await old.run(old.db.sync())
    with cannot_read():
        await old.run(old.db.get("glyphs"))
    assert old.db.position.commit < listed.commit


@pytest.mark.parametrize("on_demand", [False, True])
@pytest.mark.parametrize("way", ["by its round", "by a snapshot"])
@pytest.mark.parametrize("name", MADE_UP)
@virtual
async def test_an_older_process_in_a_newer_ones_checkout_is_stopped_with_no_request(world, name, way, on_demand):
    new, machine = await world.start("new"), world.machine("shared")
    if way == "by a snapshot":
        await use(new, name)
        await new.db.snapshot()
    joiner = machine.new_node()
    await joiner.run(joiner.join(on_demand=on_demand))
    await use(new, name)
    await (await joiner.run(joiner.open(follow=False))).sync()
    (old := machine.new_node()).name = "old"
    world.bucket.inject("outage")

    async def read_and_write():
        db = await old.open(follow=False, max_staleness=None)
        assert db.position.commit
        await db.put("k", 1)

    with cannot_read() if name == "glyphs" else cannot_write():
        await old.run(read_and_write())


@pytest.mark.parametrize("errand", ["rewind", "erase", "recover", "recover from spares", "backup", "restore", "move"])
@pytest.mark.parametrize("name", MADE_UP)
@virtual
async def test_the_list_goes_wherever_the_store_does(world, name, errand):
    new, behind, url = await world.start("new"), await world.start("behind", follow=False), world.bucket.url
    before = await new.db.put("k", 1)
    await use(new, name)
    if errand == "rewind":
        await new.db.rewind(before.commit)
    elif errand == "erase":
        await new.db.snapshot()
        await new.db.gc(keep_history=0)
    elif errand == "move":
        await new.db.move(url := NEW)
    elif errand.startswith("recover"):
        world.bucket.delete("head")
        await recover_to(new if errand == "recover" else behind, None)
    else:
        await new.db.backup(url := BACKUP)
        if errand == "restore":
            world.bucket.objects.clear()
            await recover_to(await start_at(world, "reader", BACKUP), url := NEW)
    checkout = checkout_of((await start_at(world, "joiner", url)).db)
    view, index = checkout.local.view(), (await checkout.head()).index
    assert Features.of(view) == view.status.features == index.features == Features().using([name])
    with cannot_read() if name == "glyphs" else cannot_write():
        old = await start_at(world, "old", url)
        await old.run(old.db.backup("s3://virtual/other"))


@pytest.mark.parametrize("remains", ["spares", "a snapshot"])
@pytest.mark.parametrize("name", MADE_UP)
@virtual
async def test_a_release_that_lacks_one_recovers_nothing_though_head_is_lost(world, name, remains):
    new, old = await world.start("new"), await world.start("old", follow=False)
    await use(new, name)
    if remains == "a snapshot":
        await new.db.snapshot()
        await new.db.gc(keep_history=0)
    world.bucket.delete("head")
    for options in {"dry_run": True}, {"discard": True}:
        with cannot_read() if name == "glyphs" else cannot_write():
            await old.run(bucketlog.aio.recover(old.machine.path, environment=old.env, bucket=old.bucket, **options))
    assert "head" not in world.bucket.objects


@virtual
async def test_a_snapshot_names_what_its_own_tables_need(world):
    old, at = await world.start("old"), head_of(world).position

    async def decode():
        return decode_manifest(at.store_id, Manifest(at, [], uses=("glyphs",)).encode())

    assert await decode()
    with cannot_read():
        await old.run(decode())


LATER_RELEASE = """
import asyncio, sys
from bucketlog import aio, cli
from bucketlog.protocol import documents, features

async def use(name):
    async with await aio.open(sys.argv[1]) as db:
        (request := documents.build_request({name: 1})).uses = [name]
        await db._checkout.commit(request)

features.KNOWN.update(glyphs=features.Needed.TO_READ, quotas=features.Needed.TO_WRITE)
asyncio.run(use(sys.argv[2]))
"""


def test_the_command_shows_the_list_and_names_what_it_lacks(store, url, tmp_path):
    def run(*words):
        done = subprocess.run([sys.executable, *words], capture_output=True, text=True, check=False)
        return done.returncode, " ".join((done.stdout + done.stderr).split())

    bucketlog.init(url, new := tmp_path / "new")
    bucketlog.join(url, old := tmp_path / "old")
    command = "-m", "bucketlog", "-C", old
    assert "format 4 features none" in run(*command, "status")[1]
    assert run("-c", LATER_RELEASE, new, "quotas") == (0, "")
    assert "features quotas to write" in run(*command, "status")[1]
    code, said = run(*command, "put", "k", "1")
    assert code == 13 and "'quotas'" in said
    assert run("-c", LATER_RELEASE, new, "glyphs") == (0, "")
    for words in (*command, "status"), ("-m", "bucketlog", "-C", new, "get", "glyphs", "--offline"):
        code, said = run(*words)
        assert code == 1 and "'glyphs', which this release cannot read" in said
