"""A rewind cancels the jobs that were submitted with the records that it undoes, and leaves the others."""

import asyncio

import pytest

from bucketlog import HistoryGone
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.listing import submitted_in
from bucketlog.protocol.records import Changes
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def submit_with_a_record(db, id):
    return await db.commit(put={f"photos/{id}": {}}, submit=[{"name": "thumbnail", "id": id}])


async def states(db):
    return {job.id: job.state for job in await db.jobs.list()}


@virtual
async def test_only_jobs_whose_records_are_undone_are_cancelled():
    with World() as world:
        a = await world.start("a")
        kept = await submit_with_a_record(a.db, "kept")
        await submit_with_a_record(a.db, "undone")
        await a.db.jobs.submit("thumbnail", "alone")
        await a.db.rewind(kept.commit)
        expected = {"kept": "pending", "undone": "cancelled", "alone": "pending"}
        assert await states(a.db) == await states((await world.start("newcomer")).db) == expected
        await a.db.verify(bucket=True)


@virtual
async def test_a_job_that_is_submitted_while_the_rewind_uploads_is_cancelled():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        held = world.bucket.inject("hold", "PUT", "lineages/", client="a", count=1)
        rewinding = asyncio.create_task(a.db.rewind(0))
        await held.reached()
        await submit_with_a_record(b.db, "late")
        held.release()
        await rewinding
        assert await states(a.db) == {"late": "cancelled"}


@virtual
async def test_a_running_job_saves_nothing_after_the_rewind():
    with World() as world:
        a, runner = await world.start("a"), await world.start("runner")
        started, rewound = asyncio.Event(), asyncio.Event()

        async def thumbnail(job):
            started.set()
            await rewound.wait()
            return {"put": {"thumbnails/1": True}}

        await submit_with_a_record(a.db, "1")
        working = runner.spawn(runner.db.work({"thumbnail": thumbnail}, until_idle=True))
        await started.wait()
        await a.db.rewind(0)
        rewound.set()
        await working
        await a.db.sync()
        assert (await states(a.db), (await a.db.scan()).count()) == ({"1": "cancelled"}, 0)


@virtual
async def test_a_job_that_was_skipped_as_it_was_submitted_is_cancelled(world):
    db = (await world.start("a")).db
    await db.jobs.submit("build", "build")
    before = (await db.jobs.cancel("build")).commit
    saved = await db.commit(put={"release": "bad"}, submit=[{"name": "deploy", "id": "deploy", "after": ["build"]}])
    await db.jobs.retry_many(state="cancelled")
    assert await states(db) == {"build": "pending", "deploy": "pending"}
    named = (await db.revert(saved.commit, dry_run=True)).jobs
    await db.rewind(before)
    assert (named, await states(db)) == (["deploy"], {"build": "pending", "deploy": "cancelled"})


def test_a_job_that_a_commit_only_skips_is_none_of_its_submissions():
    skipped = ledger.encode(ledger.JobRecord("deploy", 1, state="cancelled", after=["build"], reason="It failed."))
    changes = Changes(
        [keys.job_key("old"), keys.unmet_key("old"), keys.job_key("new")], [skipped, None, skipped], [7] * 3
    )
    assert submitted_in(changes) == ["new"]


@pytest.mark.parametrize(("is_brought_back", "state"), [(True, "cancelled"), (False, "pending")])
@virtual
async def test_a_rewind_to_an_earlier_rewind_cancels_a_job_whose_records_it_undoes_again(world, is_brought_back, state):
    db = (await world.start("a")).db
    before, ordered = await db.put("k", 1), await submit_with_a_record(db, "1")
    first = await db.rewind(before.commit)
    if is_brought_back:
        await db.rewind(ordered.commit)
    await db.jobs.retry("1")
    await db.rewind(first.commit)
    assert await states(db) == {"1": state}


@virtual
async def test_a_rewind_to_an_earlier_rewind_is_refused_if_the_submissions_are_collected(world):
    db = (await world.start("a")).db
    before = await db.put("k", 1)
    ordered = await db.commit(put={"order": 1}, submit=[{"name": "ship", "id": "ship"}])
    await db.rewind(before.commit)
    target = await db.put("k", 2)
    await db.snapshot(full=True)
    await asyncio.sleep(1000)
    await db.rewind(ordered.commit)
    await db.jobs.retry("ship")
    assert ordered.commit < (await db.gc(keep_history=500)).oldest_commit <= target.commit
    with pytest.raises(HistoryGone, match="jobs could not be cancelled"):
        await db.rewind(target.commit)
    assert await db.get("order")
    assert (await db.jobs.show("ship")).state == "pending"
