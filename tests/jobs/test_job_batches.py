"""A change to more jobs than one commit can hold."""

import pytest

from bucketlog import OutcomeUnknown, Unfinished
from bucketlog.jobs import manage
from bucketlog_lab.simulation import virtual


@pytest.mark.parametrize(("jobs", "step", "raised"), [(3, 1, OutcomeUnknown), (5, 1, Unfinished), (5, 2, Unfinished)])
@virtual
async def test_an_unknown_batch_is_not_taken_for_the_whole_change(world, monkeypatch, jobs, step, raised):
    monkeypatch.setattr(manage, "_BATCH_JOBS", 3)
    db = (await world.start("director")).db
    await db.commit(submit=[{"name": "job", "id": str(n)} for n in range(jobs)])
    loss = world.bucket.inject("lost_reply", "PUT", "head", count=1, skip=step - 1)
    world.bucket.on_write = lambda key, _: key == "head" and loss.fired and world.bucket.inject("outage")
    with pytest.raises(raised):
        await db.jobs.cancel_many(name="job")
    world.bucket.on_write = None
    world.bucket.heal()
    await db.jobs.cancel_many(name="job")
    assert {(await db.jobs.show(str(n))).state for n in range(jobs)} == {"cancelled"}
