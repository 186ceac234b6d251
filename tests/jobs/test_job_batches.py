"""A change to more jobs than one commit can hold."""

import pytest
from support.noted import noted_on
from support.upkeep import cut_off_after_a_swap

from bucketlog import DiskError, Diverged, NotLive, OutcomeUnknown, Unavailable, Unfinished
from bucketlog.api.database import checkout_of
from bucketlog.jobs.ledger import manage
from bucketlog.leases.acquire import acquire
from bucketlog.leases.grants import user_lease
from bucketlog_lab.simulation import virtual


@pytest.mark.parametrize(("jobs", "step", "raised"), [(3, 1, OutcomeUnknown), (5, 1, Unfinished), (5, 2, Unfinished)])
@virtual
async def test_an_unknown_batch_is_not_taken_for_the_whole_change(world, monkeypatch, jobs, step, raised):
    monkeypatch.setattr(manage, "_BATCH_JOBS", 3)
    db = (await world.start("director")).db
    await db.commit(submit=[{"name": "job", "id": str(n)} for n in range(jobs)])
    with cut_off_after_a_swap(world, skip=step - 1), pytest.raises(raised) as stopped:
        await db.jobs.cancel_many(name="job")
    assert [(await db.outcome(id)).saved for id in noted_on(stopped.value)] == [True] * step
    await db.jobs.cancel_many(name="job")
    assert {(await db.jobs.show(str(n))).state for n in range(jobs)} == {"cancelled"}


@pytest.mark.parametrize("kind", [DiskError, Diverged, NotLive, Unavailable])
@pytest.mark.parametrize(("jobs", "message"), [(5, "changed 3 jobs, and then stopped"), (3, "changed all 3 jobs")])
@virtual
async def test_no_error_after_a_saved_batch_says_that_nothing_was_written(world, monkeypatch, kind, jobs, message):
    monkeypatch.setattr(manage, "_BATCH_JOBS", 3)
    db = (await world.start("director")).db
    submitted = await db.commit(submit=[{"name": "job", "id": str(n)} for n in range(jobs)])

    async def read_until_a_batch_is_saved(*arguments, read=manage.read_off_the_loop):
        if db.position.commit > submitted.commit:
            raise kind("Nothing was written.")
        return await read(*arguments)

    monkeypatch.setattr(manage, "read_off_the_loop", read_until_a_batch_is_saved)
    with pytest.raises(Unfinished, match=message):
        await db.jobs.cancel_many(name="job")


@pytest.mark.parametrize("call", ["cancel", "retry", "break"])
@virtual
async def test_a_saved_change_that_cannot_be_read_back_is_unfinished(world, monkeypatch, call):
    db = (await world.start("director")).db
    await db.commit(submit=[{"name": "job", "id": id} for id in ("cancel", "retry")])
    await db.jobs.cancel("retry")
    await acquire(checkout_of((await world.start("holder")).db), user_lease("break"), 30, 0)
    before, read = (await db.sync()).commit, checkout_of(db).read

    async def read_until_it_is_saved(*arguments, **named):
        if db.position.commit > before:
            raise Unavailable("Could not catch up.")
        return await read(*arguments, **named)

    with monkeypatch.context() as patch, pytest.raises(Unfinished) as stopped:
        patch.setattr(checkout_of(db), "read", read_until_it_is_saved)
        await getattr(db.jobs, call, db.break_lease)(call)
    assert [(await db.outcome(id)).saved for id in noted_on(stopped.value)] == [True]
