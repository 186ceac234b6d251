"""Many watches in one process cost what they are given, and each still gets all of it."""

import asyncio
from random import Random

import pytest

from bucketlog.history.events import LineageChanged
from bucketlog.history.feed import Feed
from bucketlog.jobs.ledger import ledger
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("watches", [3, 60])
@virtual
async def test_a_watch_sleeps_through_others_keys_and_misses_none_of_its_own(watches, monkeypatch):
    with World(tuning=Tuning(upkeep_check_s=1e6)) as world:  # whose lease would make commits too
        a, b, random = await world.start("a"), await world.start("b"), Random(watches)
        prefixes = [f"w{number}" for number in range(watches)]  # some start with others
        seen, written, reads, events = {prefix: [] for prefix in prefixes}, [], [], Feed._events
        monkeypatch.setattr(Feed, "_events", lambda *given: reads.append(1) or events(*given))

        async def watch(prefix):
            feeds.append(feed := await b.db.watch(prefix))
            while True:
                try:
                    async with asyncio.timeout(random.choice([0.5, 1000])):
                        event = await anext(feed)
                except TimeoutError:
                    continue
                seen[prefix].append((event.commit, None if isinstance(event, LineageChanged) else event.key))

        feeds = []
        tasks = [b.spawn(watch(prefix)) for prefix in prefixes]
        await asyncio.sleep(1)
        for step in range(60):
            keys = sorted(f"{random.choice(prefixes)}/{step}/{n}" for n in range(random.choice([0, 0, 1, 3])))
            others = [f"x/{n}" for n in range(random.choice([1, 3000]))]
            commit = (await a.db.commit(put=dict.fromkeys(keys + others, step))).commit
            written += [(commit, key) for key in keys]
            if step == 30:
                written.append(((await a.db.rewind(commit - 1)).commit, None))
            await asyncio.sleep(random.choice([0, 1]))
        await asyncio.sleep(2)
        for prefix in prefixes:
            assert seen[prefix] == [(at, key) for at, key in written if key is None or key.startswith(prefix)]

        reads.clear()
        for step in range(20):
            commit = (await a.db.put("x", step)).commit
            await asyncio.sleep(1)
            assert {feed.commit for feed in feeds} == {commit}
        assert not reads
        for task in tasks:
            task.cancel()


@virtual
async def test_a_wait_for_a_job_reads_it_again_only_when_it_has_changed(monkeypatch):
    with World() as world:
        a, b, loads, load = await world.start("a"), await world.start("b"), [], ledger.load
        ids = [f"job-{number:02}" for number in range(40)]
        await asyncio.gather(*(a.db.jobs.submit("job", id) for id in ids))
        waits = [b.spawn(b.db.jobs.wait(id)) for id in ids]
        await asyncio.sleep(2)
        monkeypatch.setattr(ledger, "load", lambda view, id: loads.append(id) or load(view, id))
        for step in range(10):
            await a.db.put("x", step)
            await asyncio.sleep(1)
        await a.db.jobs.cancel(ids[0])
        assert (await waits[0]).state == "cancelled" and set(loads) == {ids[0]}
        assert (await b.db.jobs.wait(ids[1], timeout=2)).state == "pending"
        await a.db.work({"job": lambda job: None}, until_idle=True)
        assert {job.state for job in await asyncio.gather(*waits[1:])} == {"done"}
