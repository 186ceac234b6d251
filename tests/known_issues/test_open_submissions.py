"""Submissions that leave no job."""

import asyncio

from open_bugs import expect, open_bug

from bucketlog_lab.simulation import virtual


@open_bug("loch-05")
@virtual
async def test_a_transaction_submits_one_of_many_pending_jobs_anew_if_it_is_deleted_first(world):
    db, other = (await world.start("a")).db, (await world.start("b")).db
    ids = ["reindex", *map(str, range(20))]
    await db.commit(submit=[{"name": "job", "id": id} for id in ids])
    held = world.bucket.inject("hold", "PUT", "head", client="a", count=1)

    def submit(tx):
        tx.put("input", 2)
        for id in ids:
            tx.submit("job", id)

    saving = asyncio.create_task(db.transact(submit))
    await held.reached()
    await other.jobs.cancel("reindex")
    await other.jobs.delete("reindex")
    held.release()
    await saving
    expect(await db.jobs.show("reindex"), "the record was saved without its job")
