"""A narrow checkout's answers. Time here is virtual."""

import asyncio
from contextlib import aclosing
from io import BytesIO

import pytest
from msgspec.structs import replace
from support.narrow_stores import OTHERS, OWN, SETTLING_S, TEAMS, busy_store, copy_round, is_on, rows

from bucketlog import Diverged, NotFetched, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.bucket.interface import Fetched, Hint, Unknown
from bucketlog.local.folder import kept_copies
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.sections import read_directory
from bucketlog_lab.simulation import true_time, virtual


def noise(store, size):
    return checkout_of(store.full.db).env.random.randbytes(size).hex()


async def collect(feed, events):
    async with aclosing(feed):
        async for event in feed:
            events.append(event)


@virtual
async def test_deletions_large_bodies_and_attachments_reach_it_and_others_attachments_do_not():
    async with busy_store() as store:
        node = await store.laptop()
        round = copy_round(node)
        await store.commit(delete=[f"{OWN}3"], put={"flags/a": 1})
        await store.commit(put={f"{OWN}in the frame": noise(store, 9000)})
        await store.commit(put={f"{team}{n}": noise(store, 400) for n in range(60) for team in (OWN, OTHERS)})
        await store.require_right(node)
        await store.commit(put={f"{OTHERS}{n}": noise(store, 400) for n in range(120)})
        await store.commit(delete_prefix=[f"{OWN}1"])
        await store.require_right(node)
        await store.require_right(node, "flags/")
        assert copy_round(node) == round
        assert sum(sent.client == node.name and "/attachments/" in sent.key for sent in store.bucket.requests) == 1


@virtual
async def test_it_reads_an_unkept_key_of_its_channel_unless_an_unfetched_attachment_may_have_changed_it():
    async with busy_store() as store:
        node = await store.laptop(keep=[f"{OWN}1"])
        round = copy_round(node)
        await store.commit(put={f"{OWN}x": "thin"})
        await store.require_right(node, OWN)
        assert copy_round(node) == round
        await store.commit(put={f"{OWN}x{n}": noise(store, 400) for n in range(120)})
        await store.require_right(node, f"{OWN}1")
        assert copy_round(node) == round
        await store.require_right(node, OWN)


@virtual
async def test_no_process_of_it_answers_outside_the_channel_from_thin_rounds():
    async with busy_store() as store:
        node = await store.laptop()
        await node.run(node.db.get(f"{OTHERS}0"))
        await asyncio.sleep(SETTLING_S)
        saved = await store.commit(put={f"{OTHERS}0": "newer", f"{OWN}0": "newer"})
        await node.run(node.db.sync())
        node.crash()
        store.bucket.inject("outage", client="laptop.2")
        offline = await store.second_process(node, follow=False, max_staleness=None, timeout=2)
        assert (await offline.run(offline.db.get(f"{OWN}0"))).version >= saved.commit
        for read in offline.db.get(f"{OTHERS}0"), offline.db.leases(offline=True):
            with pytest.raises(Unavailable):
                await offline.run(read)
        exported = await offline.run(offline.db.export(file := BytesIO(), held=True))
        assert exported.commit >= saved.commit and OWN.encode() in file.getvalue()
        assert OTHERS.encode() not in file.getvalue()


@pytest.mark.parametrize("snapshots_meanwhile", [0, 2])
@virtual
async def test_a_view_reads_outside_the_channel_at_its_own_commit(snapshots_meanwhile):
    async with busy_store() as store:
        node = await store.laptop()
        await store.call(store.full.db.snapshot())
        await asyncio.sleep(2)

        async def read():
            view = await node.db.view()
            for _ in range(snapshots_meanwhile):
                await store.call(store.full.db.snapshot())
            await asyncio.sleep(3)
            with pytest.raises(NotFetched):
                view.get(f"{OTHERS}1")
            await view.fetch(f"{OTHERS}1", prefix="teams/")
            assert view.get(f"{OTHERS}1").version <= view.commit
            return view.commit, [(it.key, it.value, it.version) async for it in view.scan("teams/")]

        commit, found = await node.run(read())
        assert found == await store.rows_at(commit, "teams/")


@pytest.mark.parametrize("fault", ["zeros", "short", "another section", "404", "416"])
@virtual
async def test_nothing_but_verified_entries_says_that_nothing_has_changed(fault):
    async with busy_store() as store:
        node = await store.laptop(max_staleness=0, timeout=3)
        real_get = node.bucket.get

        async def get(key, *, start=0, length=None, **options):
            if fault == "another section":
                others = read_directory(HeadBytes(store.bucket.read("head")).whole().sections).values()
                start, length = next(row.offset for row in others if row.offset != start), 2000
            if fault.isdigit():
                return Unknown(Hint.MISSING if fault == "404" else Hint.FAILED, fault, int(fault))
            reply = await real_get(key, start=start, length=length, **options)
            if not isinstance(reply, Fetched) or fault == "another section":
                return reply
            return replace(reply, body=reply.body[:230].ljust(len(reply.body) * (fault == "zeros"), b"\0"))

        node.bucket.get = get
        await asyncio.sleep(0.2)
        shown = node.db.position.commit
        await store.commit(put={f"{OWN}new": noise(store, 200)})
        with pytest.raises(Unavailable):
            await node.run(node.db.get(f"{OWN}new"))
        assert node.db.position.commit == shown
        node.bucket.get = real_get
        assert (await node.run(node.db.get(f"{OWN}new"))).exists


@pytest.mark.parametrize(("away_s", "fills_from_log"), [(1.8, True), (10, False)])
@virtual
async def test_it_crosses_a_gap_and_is_still_narrow(away_s, fills_from_log):
    async with busy_store(section_keep_s=1, section_least_bytes=0, inline_recent_s=6) as store:
        node = await store.laptop()
        round, events = copy_round(node), []
        after = node.db.position.commit
        watching = node.spawn(collect(node.db.watch(OWN), events))
        await asyncio.sleep(1)
        node.pause()
        for number in range(4):
            await store.commit(put={f"{OWN}gap": noise(store, 1000)}, delete=[f"{OWN}{number}"])
            await asyncio.sleep(away_s / 2)
            if not fills_from_log:
                await store.call(store.full.db.snapshot())
        node.resume()
        await store.require_right(node)
        await asyncio.sleep(SETTLING_S)
        assert is_on(node) and (copy_round(node) == round) == fills_from_log
        await require_whole_feed(store, events, after, OWN)
        watching.cancel()


async def require_whole_feed(store, events, after, prefix):
    due, events = [], list(events)  # the watch goes on adding to them
    await store.call(collect(store.full.db.watch(prefix, after, through=events[-1].commit), due))
    assert events == due


@virtual
async def test_a_gap_is_filled_once_even_if_that_outlasts_what_a_section_keeps():
    async with busy_store(section_keep_s=2, inline_max_bytes=30_000) as store:
        node = await store.laptop()
        store.bucket.inject("drip_body", "GET", "lineages/", client=node.name, seconds=8)
        node.pause()
        await asyncio.sleep(10)
        node.resume()
        await store.require_right(node)
        round = copy_round(node)
        assert store.full.db.position.commit - node.db.position.commit < 30
        await asyncio.sleep(10)
        assert copy_round(node) == round and is_on(node)


@pytest.mark.parametrize("has_written", [False, True])
@virtual
async def test_on_a_link_that_is_slower_than_the_log_it_waits_for_the_next_layer(has_written):
    async with busy_store(section_keep_s=2, layer_log_bytes=30_000, inline_max_bytes=30_000) as store:
        node = await store.laptop(max_staleness=None)
        if has_written:
            store.bucket.inject("missing", "GET", names.HEAD, client=node.name)
            await node.run(node.db.put(f"{OWN}own", 1))
        node.pause()
        await store.commit(delete=[f"{OWN}0"], put={f"{OWN}missed": 1})
        await asyncio.sleep(20)
        store.bucket.heal()
        link = store.link(node, 20_000)
        node.resume()
        await asyncio.sleep(8)
        await store.call(store.full.db.snapshot())
        began_at = true_time()
        await store.require_right(node)
        assert true_time() - began_at < 30 and is_on(node)
        assert link.carried_bytes < checkout_of(node.db).shown_position.log_bytes / 3


@pytest.mark.parametrize(("prefix", "stays_narrow"), [(OWN, True), (OTHERS, True), ("teams/", False)])
@virtual
async def test_a_watch_has_every_change_as_the_checkout_narrows_widens_and_moves_on(prefix, stays_narrow):
    async with busy_store(tail_rounds=8) as store:
        node, events = await store.laptop(), []
        after = node.db.position.commit
        watching = node.spawn(collect(node.db.watch(prefix), events))
        for step in range(4):
            await store.commit(put={f"{OWN}w": step, f"{OTHERS}w": step})
            await (node.run(node.db.jobs.list()) if step == 1 else store.call(store.full.db.snapshot()))
            await asyncio.sleep(8)
        await store.call(store.full.db.snapshot())
        assert is_on(node) == stays_narrow and len(events) >= 4
        await require_whole_feed(store, events, after, prefix)
        watching.cancel()


@virtual
async def test_it_moves_on_to_new_snapshots_without_their_layers_and_still_verifies():
    async with busy_store(tail_rounds=8) as store:
        node = await store.laptop()
        await store.call(store.full.db.jobs.submit("left"))
        await store.commit(delete=[f"{OWN}{n}" for n in range(10)])
        link, before = store.link(node), checkout_of(node.db).shown_position
        for step in range(5):
            await store.call(store.full.db.snapshot(full=step == 2))
            await asyncio.sleep(10)
        checkout = checkout_of(node.db)
        assert (
            is_on(node) and checkout.position.round > before.round and checkout.local.frames_after(before.round) is None
        )
        assert link.carried_bytes < (checkout.shown_position.log_bytes - before.log_bytes) / 4
        await store.require_right(node)
        assert [job.name for job in await node.run(node.db.jobs.list())] == ["left"]
        await store.require_right(node, "teams/")
        await node.run(node.db.verify())


@pytest.mark.parametrize("reset", ["rewind", "import", "channels"])
@virtual
async def test_it_passes_a_reset_or_a_change_of_channels_by_the_ordinary_way(reset):
    async with busy_store(import_commit_bytes=0, import_commit_share=0) as store:
        node, db = await store.laptop(), store.full.db
        saved = await store.commit(put={f"{OWN}r": 1})
        await store.commit(put={f"{OWN}r": 2})
        await store.require_right(node)
        if reset == "rewind":
            await store.call(db.rewind(saved.commit))
        elif reset == "import":
            await store.call(db.import_file(BytesIO(b'{"key": "%br", "value": 1}' % OWN.encode()), "jsonl"))
        else:
            await store.apply(TEAMS.replace("flags/", 'flags/", "more/'))
            await store.commit(put={f"{OWN}r": 1})
        await store.require_right(node)
        assert (await node.run(node.db.get(f"{OWN}r"))).value == 1
        await asyncio.sleep(2 * SETTLING_S)
        assert is_on(node)


@pytest.mark.parametrize("regrown_s", [0, 3, 20])
@virtual
async def test_it_has_diverged_if_the_bucket_loses_thin_rounds_that_it_has_shown(regrown_s):
    async with busy_store() as store:
        node = await store.laptop(max_staleness=0)
        await store.stop_writing()
        backup, twins = dict(store.bucket.objects), [each.machine.clone(f"{each.name}2") for each in store.writers]
        await store.commit(put={f"{OWN}lost": 1})
        assert (await node.run(node.db.get(f"{OWN}lost"))).exists and is_on(node)
        node.pause()
        for each in store.writers:
            each.crash()
        store.bucket.objects = backup
        store.writers = [await store.world.start(each.name) for each in twins]
        if regrown_s:
            store.start_writing()
        await asyncio.sleep(regrown_s)
        node.resume()
        with pytest.raises(Diverged):
            await node.run(node.db.get(f"{OWN}lost"))
        offline = await store.second_process(node, follow=False, max_staleness=None)
        with pytest.raises(Diverged):
            await offline.run(offline.db.get(f"{OWN}lost"))


@pytest.mark.parametrize("passes_its_copy", [True, False])
@virtual
async def test_an_erasure_leaves_no_byte_in_its_folder(passes_its_copy):
    def files_with_secret():
        return [it for it in node.machine.path.rglob("*") if it.is_file() and b"a secret" in it.read_bytes()]

    async with busy_store(tail_rounds=1024 if passes_its_copy else 8) as store:
        node = await store.laptop()
        await store.commit(put={f"{OWN}s": "a secret"})
        await store.commit(delete=[f"{OWN}s"])
        await node.run(node.db.sync())
        assert files_with_secret()
        await store.call(store.full.db.snapshot(full=True))
        for _ in range(0 if passes_its_copy else 3):
            await asyncio.sleep(10)
            await store.call(store.full.db.snapshot())
        await store.call(store.full.db.gc(keep_history=0))
        for _ in range(45):
            await asyncio.sleep(1 * bool(files_with_secret()))
        assert not files_with_secret() and is_on(node)
        await store.require_right(node)


@virtual
async def test_fetch_only_goes_back_to_the_last_commit_that_it_had_whole(caplog):
    async with busy_store() as store:
        node = await store.laptop()
        whole, shown = checkout_of(node.db).position.commit, node.db.position.commit
        node.crash()
        helper = node.machine.new_node()
        await helper.run(helper.join(fetch_only=True))
        db = await helper.run(helper.open(follow=False, max_staleness=None))
        assert db.position.commit == whole < shown and f"commit {shown}" in caplog.text
        assert rows(await db.scan("teams/")) == await store.rows_at(whole, "teams/")


@virtual
async def test_damaged_thin_rounds_are_repaired():
    async with busy_store() as store:
        node = await store.laptop()
        await store.commit(put={f"{OWN}d": "as written"})
        await node.run(node.db.sync())
        await asyncio.sleep(2)
        node.crash()
        path = node.machine.path / ".bucketlog/thin/log"
        path.write_bytes(path.read_bytes().replace(b"as written", b"as damaged"))
        again = await store.second_process(node, max_staleness=None)
        assert (await again.run(again.db.get(f"{OWN}d"))).value == "as written"
        await asyncio.sleep(2 * SETTLING_S)
        assert is_on(again)


@pytest.mark.parametrize("replaced_by", ["fetch only", "a log that cannot prove it"])
@virtual
async def test_thin_rounds_that_the_bucket_may_have_lost_are_kept_when_its_copy_is_replaced(replaced_by):
    async with busy_store() as store:
        node = await store.laptop()
        await store.commit(put={f"{OWN}only here": 1})
        await node.run(node.db.sync())
        node.crash()
        shown, helper = node.db.position.commit, node.machine.new_node()
        assert checkout_of(node.db).position.commit < shown
        if replaced_by == "fetch only":
            await helper.run(helper.join(fetch_only=True))
        else:
            await asyncio.sleep(3)
            await store.stop_writing()
            await store.call(store.full.db.snapshot(full=True))
            await store.call(store.full.db.gc(keep_history=0))
            for key in [key for key in store.bucket.objects if "trail" in key]:
                del store.bucket.objects[key]
            await helper.run(helper.join(on_demand=True, keep=[OWN, "flags/"]))
        [helper.machine.path] = kept_copies(node.machine.path / ".bucketlog")
        kept = await store.second_process(node, follow=False, max_staleness=None)
        exported = await kept.run(kept.db.export(file := BytesIO(), prefix=OWN))
        assert exported.commit == shown and b"only here" in file.getvalue()


@virtual
async def test_status_without_the_bucket_does_not_give_old_leases_and_queues_for_those_of_its_commit():
    async with busy_store() as store:
        db, released = store.full.db, asyncio.Event()

        async def hold():
            async with db.lease("deploy"):
                await released.wait()

        await store.call(db.queues.pause("slow"))
        holding = store.full.spawn(hold())
        node = await store.laptop()
        released.set()
        await holding
        await store.call(db.queues.resume("slow"))
        await node.run(node.db.sync())
        status = await node.run(node.db.status(offline=True))
        assert status.on_demand.is_narrow and status.oldest_lease is None
        assert [problem.kind for problem in status.problems] == ["unchecked"]
        assert (await node.run(node.db.status())).problems == []


@virtual
async def test_it_does_not_go_back_when_a_join_makes_it_full_beside_a_narrow_process():
    async with busy_store() as store:
        node = await store.laptop()
        helper, downloaded = node.machine.new_node(), asyncio.Event()
        real_get = helper.bucket.get

        async def get(key, **options):
            if "/parts/" in key:
                await downloaded.wait()
            return await real_get(key, **options)

        helper.bucket.get = get
        joining = helper.spawn(helper.join())
        await asyncio.sleep(2 * SETTLING_S)
        saved = await store.commit(put={f"{OWN}meanwhile": 1})
        await node.run(node.db.sync())
        assert is_on(node) and not joining.done()
        node.crash()
        downloaded.set()
        await joining
        other = await store.second_process(node, follow=False, max_staleness=None)
        assert (await other.run(other.db.get(f"{OWN}meanwhile"))).version == saved.commit
        assert checkout_of(other.db).is_whole
        await store.require_right(other, "teams/")


@pytest.mark.parametrize("is_narrow", [False, True])
@virtual
async def test_a_process_that_saw_lost_commits_does_not_go_on_in_the_copy_that_replaces_its_own(is_narrow):
    async with busy_store() as store:
        node = await store.laptop(keep=[OWN if is_narrow else "teams/"], is_narrow=is_narrow)
        await store.stop_writing()
        backup = dict(store.bucket.objects)
        await store.commit(put={f"{OWN}lost": 1})
        await node.run(node.db.sync())
        node.pause()
        for each in store.writers:
            each.crash()
        store.bucket.objects = backup
        helper = node.machine.new_node()
        await helper.run(helper.join(on_demand=True, keep=[OWN], set_aside=True))
        node.resume()
        with pytest.raises(Diverged, match="Open it again"):
            await node.run(node.db.get(f"{OWN}lost"))
        other = await store.second_process(node, follow=False, max_staleness=None)
        assert not (await other.run(other.db.get(f"{OWN}lost"))).exists


@pytest.mark.parametrize("regrown_s", [0, 3])
@pytest.mark.parametrize("damaged", ["state", "thin"])
@virtual
async def test_a_repair_does_not_hide_that_the_bucket_has_lost_its_thin_rounds(damaged, regrown_s):
    async with busy_store() as store:
        node = await store.laptop()
        await store.stop_writing()
        backup, twins = dict(store.bucket.objects), [each.machine.clone(f"{each.name}2") for each in store.writers]
        await store.commit(put={f"{OWN}lost": 1})
        await node.run(node.db.sync())
        for each in node, *store.writers:
            each.crash()
        store.bucket.objects = backup
        store.writers = [await store.world.start(each.name) for each in twins]
        if regrown_s:
            store.start_writing()
        await asyncio.sleep(regrown_s)
        data = bytearray((path := node.machine.path / ".bucketlog" / damaged / "log").read_bytes())
        data[len(data) // 2] ^= 1
        path.write_bytes(data)
        again = await store.second_process(node, follow=False, max_staleness=0)
        with pytest.raises(Diverged):
            await again.run(again.db.get(f"{OWN}lost"))
