"""The writes of a loop that is run a turn at a time share rounds, and keep their order."""

import asyncio

import pytest
from support.interrupted_writes import both_databases, step

from bucketlog import Conflict
from bucketlog.replica.replica import Replica


def begin_in_turns(loop, calls, monkeypatch):
    """No swap leaves until all have begun. Gives their tasks, and the list to which each swap is added."""

    async def counted(*arguments, swap=Replica.swap):
        swaps.append(arguments)
        if asyncio.get_running_loop() is loop:
            await all_have_begun.wait()
        return await swap(*arguments)

    swaps, tasks, all_have_begun = [], [], asyncio.Event()
    monkeypatch.setattr(Replica, "swap", counted)
    for call in calls:
        tasks.append(loop.create_task(call))
        step(loop)
    step(loop, 20)
    all_have_begun.set()
    return tasks, swaps


def test_writes_from_different_turns_of_a_stepped_loop_share_rounds(url, tmp_path, monkeypatch):
    with both_databases(url, tmp_path) as (loop, db, _):
        tasks, swaps = begin_in_turns(loop, [db.add("n") for _ in range(20)], monkeypatch)
        assert loop.run_until_complete(asyncio.gather(*tasks)) == list(range(1, 21))
    assert len(swaps) < 10


SLOW = {
    "attached": {"put": {"big": "x" * 70_000}},
    "too costly": {"delete_prefix": ["old/"]},
    "judged ahead": {"put": {f"new/{n}": n for n in range(2500)}},
}


@pytest.mark.parametrize("slow", SLOW)
@pytest.mark.parametrize("is_overtaken", [False, True])
def test_no_write_passes_a_slow_one_of_an_earlier_turn(url, tmp_path, monkeypatch, slow, is_overtaken):
    with both_databases(url, tmp_path) as (loop, db, blocking):
        loop.run_until_complete(db.commit(put={f"old/{n}": n for n in range(5000)}))
        calls = [db.commit(add={"n": 1}, **(SLOW[slow] if n == 1 else {})) for n in range(5)]
        tasks, _ = begin_in_turns(loop, calls, monkeypatch)
        if is_overtaken:
            assert blocking.add("n") == 6
        assert [saved.totals["n"] for saved in loop.run_until_complete(asyncio.gather(*tasks))] == [1, 2, 3, 4, 5]


def test_each_is_judged_after_those_before_it_and_a_refusal_fails_no_other(url, tmp_path, monkeypatch):
    with both_databases(url, tmp_path) as (loop, db, blocking):
        loop.run_until_complete(db.put("k", 0))
        calls = [db.put("k", 1, if_absent=True), db.delete("k"), db.put("k", 2, if_absent=True), db.add("k", 10)]
        calls += [db.transact(lambda tx: tx.put("k", 2 * tx.get("k").value)), db.add("k", 1)]
        tasks, _ = begin_in_turns(loop, calls, monkeypatch)
        endings = loop.run_until_complete(asyncio.gather(*tasks, return_exceptions=True))
        assert [type(ending) for ending in endings if isinstance(ending, Exception)] == [Conflict]
        assert blocking.get("k").value == 25
