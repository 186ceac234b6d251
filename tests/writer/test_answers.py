"""A writer whose link cannot carry the log is told its verdicts, and its reads wait for them."""

import asyncio

import pytest
from support.lagging_writers import LAG_S, WINDOW_ROUNDS, behind, keep_writing, promptly

from bucketlog import Conflict, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

SECRET = "hunter2-7f3a9c51"


def stop_load(world):
    for task in world.load:
        task.cancel()
    world.bucket.heal()


@virtual
async def test_every_kind_of_verdict_comes_ahead_of_the_copy():
    async with behind() as (_, far):
        db = far.db
        saved = await promptly(far, db.commit(put={"k": 1}, add={"n": 2}, delete_prefix=["old/"]))
        assert (saved.totals, saved.deleted) == ({"n": 3}, 2) and db.position.commit < saved.commit
        with pytest.raises(Conflict) as refusal:
            await promptly(far, db.put("k", 2, if_version=saved.commit - 1))
        assert refusal.value.key == "k"
        await promptly(far, db.put("k", 3, if_version=saved.commit))

        async def together():
            return await asyncio.gather(*(db.add("n", 1) for _ in range(5)))

        assert sorted(await promptly(far, together())) == [4, 5, 6, 7, 8]
        assert len(list((far.machine.path / ".bucketlog/owed").iterdir())) == 1


@virtual
async def test_writes_go_on_once_the_copy_is_more_than_a_window_behind():
    async with behind(1000) as (world, far):
        while checkout_of(world.near[0].db).position.round < checkout_of(far.db).position.round + 2 * WINDOW_ROUNDS:
            await asyncio.sleep(4)
            await promptly(far, far.db.add("n", 1))


@virtual
async def test_every_process_of_the_checkout_reads_the_write_or_refuses():
    async with behind(max_staleness=None) as (world, far):
        other = await world.start("far", max_staleness=None, follow=False, timeout=2)
        outage = world.bucket.inject("outage", client=other.name)
        await promptly(far, far.db.put("k", 1))
        with pytest.raises(Unavailable):
            await other.run(other.db.get("k"))
        world.bucket.heal(outage)
        reading = far.spawn(far.db.get("k"))
        await asyncio.sleep(5)
        assert not reading.done()
        stop_load(world)
        assert (await reading).value == (await other.run(other.db.get("k"))).value == 1


@virtual
async def test_a_read_shows_the_write_though_another_process_catches_up_in_the_middle_of_it(monkeypatch):
    async with behind(max_staleness=None) as (world, far):
        other = await world.start("far", max_staleness=None, follow=False)
        world.bucket.inject("outage", client=other.name)
        await promptly(far, far.db.put("k", 1))
        reader, [note] = checkout_of(other.db), (far.machine.path / ".bucketlog/owed").iterdir()
        view = reader._local.view

        def overtaken_view():
            try:
                return view()
            finally:
                note.unlink()  # as a process does that has applied the round, and reads

        with monkeypatch.context() as patch:
            patch.setattr(reader._local, "view", overtaken_view)
            assert reader.fresh_view(None) is None


@virtual
async def test_readers_leave_the_folder_in_which_a_writer_is_about_to_note_its_round():
    async with behind(0, max_staleness=None) as (_, far):
        (folder := far.machine.path / ".bucketlog/owed").mkdir(exist_ok=True)
        await far.run(far.db.get("k"))
        assert folder.exists()


@virtual
async def test_a_successor_answers_for_a_combiner_that_died_after_its_swap():
    async with behind() as (world, far):
        lost = world.bucket.inject("hang", "PUT", names.ANSWERS, count=1)
        adding = far.spawn(far.db.add("n", 1))
        await lost.reached()
        next(node for node in world.near if checkout_of(node.db).health.has_role).crash()
        assert await asyncio.wait_for(adding, 5) == 2


@pytest.mark.parametrize("kind", ["missing", "denied", "corrupt_body", "short_body", "html_200"])
@virtual
async def test_with_no_sound_answer_the_log_gives_the_verdict(kind):
    async with behind() as (world, far):
        world.bucket.faults.insert(0, fault := world.bucket.inject(kind, "GET", names.ANSWERS))
        adding = far.spawn(far.db.add("n", 1))
        await asyncio.sleep(10)
        assert fault.fired and not adding.done()
        world.bucket.heal(world.link)
        assert await adding == 2 == (await world.near[0].run(world.near[0].db.get("n"))).value


@virtual
async def test_a_write_is_not_passed_off_as_made_after_a_rewind_that_its_copy_lacks():
    async with behind() as (world, far):
        await world.near[0].run(world.near[0].db.rewind(1))
        await asyncio.sleep(3)
        adding = far.spawn(far.db.add("n", 1))
        await asyncio.sleep(5)
        assert not (adding.done() or world.bucket.keys(names.ANSWERS))
        stop_load(world)
        assert await adding == 2


@virtual
async def test_a_lease_is_kept_written_under_and_released_while_the_copy_is_behind():
    async with behind(0) as (world, far):

        async def hold():
            async with far.db.lease("deploy", ttl=5) as lease:
                world.link.seconds = 1000
                for _ in range(5):
                    await asyncio.sleep(4)
                    saved = await lease.put("k", 1)
            assert far.db.position.commit < saved.commit

        await promptly(far, hold(), within_s=5 * 4 + 7 * 2)
        assert await world.near[0].run(world.near[0].db.leases()) == []


@virtual
async def test_answers_are_collected_with_the_history_that_they_quote():
    async with behind() as (world, far):
        await promptly(far, far.db.add(SECRET, 1))
        assert [key for key in world.bucket.keys(names.ANSWERS) if SECRET.encode() in world.bucket.read(key)]
        stop_load(world)
        near = world.near[0]
        await near.run(near.db.snapshot())
        await near.run(near.db.gc(keep_history=0))
        assert not world.bucket.keys(names.ANSWERS)


@pytest.mark.parametrize("latency_s", [0.01, 1.0])
@virtual
async def test_a_copy_that_keeps_up_asks_for_nothing_however_slow_the_bucket(latency_s):
    with World(tuning=Tuning(inline_min_bytes=0)) as world:
        world.bucket.inject("latency", seconds=latency_s)
        nodes = [await world.start(f"m{n}") for n in range(4)]
        for node in nodes:
            node.spawn(keep_writing(node))
        await asyncio.sleep(30)
        assert world.bucket.count("PUT", names.INBOX) > 20 and not world.bucket.count(None, names.ANSWERS)


@virtual
async def test_a_runner_that_is_behind_saves_its_job_and_then_waits_for_its_copy():
    async with behind(0) as (world, far):
        near, starts = world.near[0], []

        async def run(job):
            starts.append(job.id)
            world.link.seconds = 40
            await asyncio.sleep(5)
            return {"put": {"result": job.id}}

        far.spawn(far.db.work({"job": run}, concurrency=2))
        await near.run(near.db.jobs.submit("job", "a"))
        await asyncio.sleep(12)
        assert (await near.run(near.db.get("result"))).value == "a"
        posts = world.bucket.count("PUT", names.INBOX, "far")
        await asyncio.sleep(15)
        assert world.bucket.count("PUT", names.INBOX, "far") <= posts + 2
        stop_load(world)
        await near.run(near.db.jobs.submit("job", "b"))
        await asyncio.sleep(60)
        assert starts == ["a", "b"]


@virtual
async def test_a_hefty_write_is_answered_too():
    async with behind() as (_, far):
        for _ in range(2):
            await promptly(far, far.db.put("k", "x" * 17_000), within_s=4)


@virtual
async def test_a_write_that_follows_an_interrupted_one_is_answered_too():
    async with behind() as (world, far):
        await promptly(far, far.db.put("k", "first"))
        post = world.bucket.inject("hold", "PUT", names.INBOX, client="far", count=2)
        writing = far.spawn(far.db.put("k", "old"))
        await post.reached(2)
        writing.cancel()
        saved = await promptly(far, far.db.put("k", "new"), within_s=4)
        post.release()
        await asyncio.sleep(3)
        assert (await world.near[0].db.get("k")).version == saved.commit


@pytest.mark.parametrize("records", [{"k": "x" * 70_000}, {f"near{n}": n for n in range(3000)}], ids=["bytes", "keys"])
@virtual
async def test_a_large_write_gets_through_a_full_link(records):
    async with behind() as (world, far):
        saved = await promptly(far, far.db.commit(put=records, add={"n": 1}, delete_prefix=["old/"]), within_s=6)
        assert (saved.totals, saved.deleted) == ({"n": 2}, 2) and far.db.position.commit < saved.commit
        await world.near[0].db.verify()


@pytest.mark.parametrize(
    ("was_killed", "value"), [(False, 1), (True, 1), (False, "x" * 70_000)], ids=["closed", "killed", "large"]
)
@virtual
async def test_a_new_process_is_answered_once_it_has_caught_up(was_killed, value):
    async with behind() as (world, far):
        if was_killed:
            far.spawn(far.db.put("k", 0))
            await asyncio.sleep(0.4)
            far.crash()
            await asyncio.sleep(30)  # so it needs `head`, and then segments
        else:
            await far.run(far.db.close())
        command = await world.start("far", follow=False)
        world.bucket.inject("drip_body", "GET", client=command.name, seconds=LAG_S, spared_bytes=1024)
        await promptly(command, command.db.put("k", value), (1 + was_killed) * LAG_S + 3)
        await asyncio.sleep(1)
        assert (await world.near[0].db.get("k")).value == value
