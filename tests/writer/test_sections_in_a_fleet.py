"""A store with channels: what `apply` stores, and who downloads the sections. Time here is virtual."""

import asyncio
import json

import pytest
from support.format_reader import read_store, section_bodies, section_id
from support.mirror_world import KEY, founder, watcher

from bucketlog import InvalidInput
from bucketlog.api.database import checkout_of
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.mirror_versions import label_places
from bucketlog.protocol.sections import RECENT_KEYS
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.simulation.world import World

TEAMS = '[channels.teams]\nprefixes = ["teams/*/", "flags/"]\n'
AT_ONCE = Tuning(sections_from_bytes_per_s=0, sections_after_s=0)


def head_of(world):
    return HeadBytes(world.bucket.read("head")).whole()


async def apply(world, node, text, **options):
    (config := world.folder / "channels.toml").write_text(text)
    changes = await node.run(node.db.apply(config=config, **options))
    return [(it.name, it.setting, it.action, it.after) for it in changes]


async def crew(world):
    writers = [await world.start(name) for name in "abc"]
    await apply(world, writers[0], TEAMS)
    return writers


async def write(writers, seconds, size=150):
    async def keep_writing(db):
        random = checkout_of(db).env.random
        async with asyncio.TaskGroup() as tasks:
            for _ in range(10 * seconds):
                tasks.create_task(db.put(f"teams/{random.randrange(40)}/k", random.randbytes(size).hex()))
                await asyncio.sleep(0.1)

    await asyncio.gather(*(each.spawn(keep_writing(each.db)) for each in writers))


def meter(world, name):
    return world.bucket.downlinks.setdefault(name, Downlink(1e9))


@virtual
async def test_apply_adds_changes_keeps_and_removes_channels():
    with World() as world:
        node, pay = await world.start("a"), '[channels.pay]\nprefixes = ["pay/"]\n'
        assert await apply(world, node, pay, dry_run=True) == [("pay", "channel", "added", ["pay/"])]
        assert [it[2] for it in await apply(world, node, pay + TEAMS)] == ["added", "added"]
        commit = node.db.position.commit
        assert [it[2] for it in await apply(world, node, pay)] == ["unchanged", "kept"]
        with pytest.raises(InvalidInput, match="remove the channel 'teams'"):
            await apply(world, node, pay, prune=True)
        assert node.db.position.commit == commit
        changed = await apply(world, node, pay.replace("pay/", "p/"), prune=True, allow_removal=True)
        assert changed == [("pay", "channel", "changed", ["p/"]), ("teams", "channel", "removed", None)]
        assert json.loads(read_store(world.bucket.read)[1][b"\xffchannels"][0]) == {"pay": {"prefixes": ["p/"]}}


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        *((f"[channels.x]\n{it}", "one setting") for it in ("", "prefixes = []", 'prefixes = "a/"', 'prefix = ["a"]')),
        *((f'[channels.x]\nprefixes = ["{it}"]', r"one `\*`") for it in ("a/*", "a/*/b/", "*/*/", "a**", "a/*é")),
        ("[channels]\nx = 1", "one setting"),
        ("[channels.x]\nprefixes = [1]", "must be text"),
        ('[channels.x]\nprefixes = [""]', "empty prefix"),
        ("".join(f'[channels.c{n}]\nprefixes = ["{n}/"]\n' for n in range(257)), "257 channels"),
        ("".join(f'[channels.c{n}]\nprefixes = ["{n}/*/"]\n' for n in range(5)), "5 channels with"),
    ],
    ids=lambda it: it[:40],
)
@virtual
async def test_apply_refuses_a_malformed_channel(text, complaint):
    with World() as world:
        node = await world.start("a")
        with pytest.raises(InvalidInput, match=complaint):
            await apply(world, node, text)
        assert node.db.position.commit == 0


@virtual
async def test_sections_come_with_lasting_traffic_and_can_be_read_by_the_page(caplog):
    with World() as world:
        writers = await crew(world)
        await write(writers, 5)
        assert not head_of(world).sections_end
        await write(writers, 13)
        saved = await writers[0].run(writers[0].db.commit(put={"teams/pay/k": "x" * 300, "other/k": 2, "flags/k": 3}))
        data, id = world.bucket.read("head"), section_id(["teams/*/", "flags/"], 64, b"pay")
        changes = [body[2] for _, body in section_bodies(data, id) if body and body[1] == saved.commit]
        assert [sorted(keys) for keys, _, _ in changes] == [[b"flags/k", b"teams/pay/k"]]
        assert len(list(section_bodies(data, RECENT_KEYS))) > 20
        assert read_store(world.bucket.read)[1][b"other/k"] == (b"2", saved.commit)

        await asyncio.sleep(20)  # the combiner has resigned, and a newcomer builds on its sections
        late = await world.start("late", follow=False)
        await late.run(late.db.put("teams/pay/k", 1))
        assert len(list(section_bodies(world.bucket.read("head"), id))) > 20 and "begun again" not in caplog.text
        await asyncio.sleep(60)
        await late.run(late.db.put("teams/pay/k", 2))
        assert not head_of(world).sections_end and len(world.bucket.read("head")) < 100_000


@pytest.mark.parametrize(("seconds", "are_kept"), [(3, True), (20, False)])
@virtual
async def test_sections_are_dropped_while_a_shared_prefix_makes_them_useless_but_not_for_a_burst(seconds, are_kept):
    with World(tuning=AT_ONCE) as world:
        writers = await crew(world)
        node, writing = writers[0], asyncio.create_task(write(writers, seconds + 12, size=5))
        await asyncio.sleep(2)
        for _ in range(4 * seconds):
            node.spawn(node.db.put("flags/k", checkout_of(node.db).env.random.randbytes(1500).hex()))
            await asyncio.sleep(0.25)
        await writing
        assert bool(head_of(world).sections_end) == are_kept


@virtual
async def test_only_a_builder_downloads_the_sections():
    with World(tuning=Tuning(sections_from_bytes_per_s=0, sections_after_s=0, upkeep_check_s=1e6)) as world:
        writers = await crew(world)
        writing = asyncio.create_task(write(writers, 20, size=5))
        await asyncio.sleep(8)
        first = await world.start("laptop", follow=False)
        first.crash()
        await asyncio.sleep(8)
        link, laptop = meter(world, "laptop"), first.machine.new_node()
        db = await laptop.run(laptop.open(follow=False))
        await laptop.run(db.put("teams/x/k", 1))
        for only_index in False, True:
            assert (await laptop.run(checkout_of(db).head(only_index=only_index))).index.snapshots
        assert link.carried_bytes < head_of(world).sections_end
        await writing


@pytest.mark.parametrize("has_mirror", [False, True])
@virtual
async def test_a_far_wide_followers_polls_do_not_download_the_growth_of_sections_in_a_peak(has_mirror):
    with World(tuning=Tuning(section_least_bytes=0, upkeep_check_s=1e6), bucket=VirtualBucket(profile="s3")) as world:
        mirror = (await founder(world))[1] if has_mirror else None
        writers = await crew(world)
        world.bucket.distances_s["wide"] = 0.04
        wide = await watcher(world, "wide", checks=not has_mirror)
        await write(writers, 15)
        before, link = head_of(world), meter(world, "wide")
        if mirror:
            mirror.downlinks["wide"] = link
        for _ in range(6):  # these go to every section
            shared = checkout_of(writers[0].db).env.random.randbytes(1900).hex()
            await asyncio.gather(*(each.run(each.db.put("flags/k", shared)) for each in writers[:1]), write(writers, 1))
        await asyncio.sleep(1)
        after = head_of(world)
        assert link.carried_bytes < (after.sections_end - before.sections_end) / 3
        assert checkout_of(wide.db).local.status().position == after.position
        if mirror:
            copied = bytearray(mirror.read(KEY))
            for place in label_places(head := world.bucket.read("head")):
                copied[place] = head[place]
            assert copied.startswith(head)


@virtual
async def test_an_erasure_reaches_the_sections_and_a_backup_has_none():
    with World(tuning=AT_ONCE) as world:
        writers = await crew(world)
        node, writing = writers[0], asyncio.create_task(write(writers, 12, size=5))
        await asyncio.sleep(3)
        await node.run(node.db.put("flags/k", "a secret"))
        await node.run(node.db.delete("flags/k"))
        assert head_of(world).sections.count(b"a secret") >= 60
        await node.run(node.db.snapshot())
        await node.run(node.db.gc(keep_history=0))
        assert head_of(world).sections_end and b"a secret" not in world.bucket.read("head")
        await node.run(node.db.backup("s3://backup/store"))
        assert not HeadBytes(world.bucket.place("s3://backup/store").read("head")).whole().sections_end
        await writing
