"""Open bugs in when a write may land, and in what its caller is told of it."""

import asyncio

import pytest
from copies.test_left_out import idle
from open_bugs import expect, open_bug

from bucketlog import write_ids
from bucketlog_lab.simulation import virtual


@open_bug("wrong-60")
@virtual
async def test_every_write_of_an_interrupted_task_group_is_named(world, monkeypatch):
    monkeypatch.setattr("bucketlog.writer.awaiters._MOST_IDS", 10, raising=False)
    [a] = await idle(world, "a")
    with pytest.raises(TimeoutError) as interruption:
        async with asyncio.timeout(10), asyncio.TaskGroup() as group:
            puts = [group.create_task(a.db.put(f"k{number}", 1)) for number in range(12)]
            group.create_task(asyncio.sleep(60))
    ids = write_ids(interruption.value)
    assert ids and all(put.result() for put in puts)
    expect(len(ids) == 12, f"it named {len(ids)} of 12 saved writes")


@open_bug("quay-01")
@virtual
async def test_a_commit_counts_the_records_under_its_prefix_that_it_writes_again(world):
    [a] = await idle(world, "a")
    await a.db.commit(put={f"t/{number}": "old" for number in range(10)})
    saved = await a.db.commit(delete_prefix=["t/"], put={f"t/{number}": "new" for number in range(8)})
    expect(saved.deleted == 10, f"it counted {saved.deleted} of 10")
