"""Real FIFOs wake real listeners, and nobody waits for one that is stopped or dead."""

import asyncio
import os
import shutil
from pathlib import Path

from support.waiting import until

import bucketlog
from bucketlog.wakeups import Wakeups


def test_only_the_groups_other_listeners_are_woken(tmp_path):
    async def main():
        woken = {name: asyncio.Event() for name in ("a", "b", "c", "stranger")}
        each = {name: Wakeups(tmp_path / "fifos", "ours" if len(name) == 1 else "theirs") for name in woken}
        for _ in range(2):
            for name, wakeups in each.items():
                wakeups.listen(name, woken[name].set)
            os.mkfifo(tmp_path / "fifos/ours-dead")
            for _ in range(70_000 if not woken["b"].is_set() else 1):  # more than a FIFO holds
                each["a"].wake_others(lambda name: name != "c")
            woken["b"].clear()
            await woken["b"].wait()
            assert not any(woken[name].is_set() for name in ("a", "c", "stranger"))
            assert sorted(each["a"].listeners()) == ["a", "b", "c"] and not (tmp_path / "fifos/ours-dead").exists()
            shutil.rmtree(tmp_path / "fifos")
        for wakeups in each.values():
            wakeups.leave()

    asyncio.run(asyncio.wait_for(main(), 120))


def test_a_listener_that_is_just_starting_is_not_taken_for_dead(tmp_path, monkeypatch):
    starting, neighbour = Wakeups(tmp_path, "ours"), Wakeups(tmp_path, "ours")

    def make_while_a_neighbour_counts(*arguments, honest=os.mkfifo):
        honest(*arguments)
        neighbour.listeners()

    async def main():
        starting.listen("a", lambda: None)
        assert neighbour.listeners() == ["a"]
        starting.leave()

    monkeypatch.setattr(os, "mkfifo", make_while_a_neighbour_counts)
    asyncio.run(main())
    assert not list(tmp_path.iterdir())


def test_a_checkout_that_seldom_polls_is_woken_by_a_neighbours_commit(url, tmp_path):
    bucketlog.init(url, tmp_path / "a")
    bucketlog.join(url, tmp_path / "b")
    with bucketlog.open(tmp_path / "a", follow=False) as a, bucketlog.open(tmp_path / "b", poll_interval=3600) as b:
        positions = b.follow()
        next(positions)
        until(lambda: list(Path(os.environ["XDG_CACHE_HOME"]).glob("bucketlog/bucketlog-listeners/*")))
        for number in range(3):
            commit = a.put("k", number).commit
            assert next(positions).commit == commit
