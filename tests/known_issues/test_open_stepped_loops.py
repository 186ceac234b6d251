"""An open bug of programs that run their event loop a turn at a time."""

import asyncio

from open_bugs import expect, open_bug
from writer.test_stopped_loops import both_databases, step

from bucketlog.replica.replica import Replica


@open_bug("loops-06")
def test_writes_from_different_turns_of_a_stepped_loop_share_rounds(url, tmp_path, monkeypatch):
    async def counted(*arguments, swap=Replica.swap):
        swaps.append(arguments)
        await all_have_begun.wait()
        return await swap(*arguments)

    with both_databases(url, tmp_path) as (loop, db, _):
        swaps, tasks, all_have_begun = [], [], asyncio.Event()
        monkeypatch.setattr(Replica, "swap", counted)
        for _ in range(20):
            tasks.append(loop.create_task(db.add("n")))
            step(loop)
        all_have_begun.set()
        assert sorted(loop.run_until_complete(asyncio.gather(*tasks))) == list(range(1, 21))
    expect(len(swaps) < 10, f"20 writes took {len(swaps)} swaps")
