"""Submissions that leave no job."""

import asyncio

from open_bugs import expect, open_bug

from bucketlog_lab.simulation import virtual


@open_bug("loch-05")
@virtual
async def test_a_transaction_submits_a_pending_job_anew_if_that_is_deleted_first(world):
    db, other = (await world.start("a")).db, (await world.start("b")).db
    await db.jobs.submit("job", "reindex")
    held = world.bucket.inject("hold", "PUT", "head", client="a", count=1)

    def submit(tx):
        tx.put("input", 2)
        tx.submit("job", "reindex")

    saving = asyncio.create_task(db.transact(submit))
    await held.reached()
    await other.jobs.cancel("reindex")
    await other.jobs.delete("reindex")
    held.release()
    await saving
    expect(await db.jobs.show("reindex"), "the record was saved without its job")


@open_bug("juniper-02")
@virtual
async def test_a_rewind_to_an_earlier_rewind_cancels_a_job_whose_submission_is_collected(world):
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
    await db.rewind(target.commit)
    expect((await db.jobs.show("ship")).state == "cancelled", "it is pending, with no order")
