"""A change to more jobs than one commit can hold."""

import pytest
from upkeep_helpers import cut_off_after_a_swap

from bucketlog import OutcomeUnknown, Unfinished, write_ids
from bucketlog.jobs import manage
from bucketlog_lab.simulation import virtual


@pytest.mark.parametrize(("jobs", "step", "raised"), [(3, 1, OutcomeUnknown), (5, 1, Unfinished), (5, 2, Unfinished)])
@virtual
async def test_an_unknown_batch_is_not_taken_for_the_whole_change(world, monkeypatch, jobs, step, raised):
    monkeypatch.setattr(manage, "_BATCH_JOBS", 3)
    db = (await world.start("director")).db
    await db.commit(submit=[{"name": "job", "id": str(n)} for n in range(jobs)])
    with cut_off_after_a_swap(world, skip=step - 1), pytest.raises(raised) as stopped:
        await db.jobs.cancel_many(name="job")
    assert [(await db.outcome(id)).saved for id in write_ids(stopped.value)] == [True] * step
    await db.jobs.cancel_many(name="job")
    assert {(await db.jobs.show(str(n))).state for n in range(jobs)} == {"cancelled"}
