"""Times twelve editors that change one issue at the same moment, with the test store's `s3` latencies.

python tools/time_editors.py real|virtual [ISSUES]
"""

import asyncio
import multiprocessing
import os
import sys
import tempfile
import time
from collections import Counter, defaultdict
from statistics import mean, quantiles

import bucketlog
from bucketlog import aio
from bucketlog_lab.simulation import VirtualBucket, run, true_time
from bucketlog_lab.simulation.world import World
from bucketlog_lab.store import LocalStore

EDITORS = 12
WAYS = "patch", "patch --if", "patch --append", "claim by transact", "label by transact"
FREE = [("status", "==", "open"), ("assignee", "missing")]


def issues(count):
    return {f"{n}/{way}": {"status": "open", "labels": [], "body": "x" * 400} for n in range(count) for way in WAYS}


async def edit(db, key, name, clock):
    """Its key, whether it changed the issue, and how long it took."""

    def claim(transaction):
        if is_free := "assignee" not in transaction.get(key).value:
            transaction.patch(key, {"assignee": name})
        return is_free

    def label(transaction):
        transaction.patch(key, {"labels": [*transaction.get(key).value["labels"], name]})
        return True

    began, has_changed, way = clock(), True, key.partition("/")[2]
    try:
        if way.endswith("transact"):
            has_changed = (await db.transact(claim if way.startswith("claim") else label)).value
        elif way.endswith("append"):
            await db.patch(key, append={"labels": name})
        else:
            await db.patch(key, {"assignee": name}, where=FREE if way.endswith("if") else None)
    except bucketlog.Conflict:
        has_changed = False
    return key, has_changed, clock() - began


async def in_virtual_time(keys):
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        nodes, results = [await world.start(f"e{n}") for n in range(EDITORS)], []
        await nodes[0].db.commit(put=keys)
        for key in keys:
            await asyncio.sleep(1)
            results += await asyncio.gather(*(it.spawn(edit(it.db, key, it.name, true_time)) for it in nodes))
        return results


def editor(folder, keys, barrier, results):
    async def edit_all():
        async with aio.open(folder) as db:
            for key in keys:
                await asyncio.sleep(1)
                await asyncio.to_thread(barrier.wait)
                results.put(await edit(db, key, folder, time.monotonic))

    asyncio.run(edit_all())


def in_processes(keys):
    with tempfile.TemporaryDirectory() as root, LocalStore(f"{root}/store", profile="s3") as store:
        os.environ.update(store.environ("editor"), BUCKETLOG_CACHE="off")
        bucketlog.init(url := store.url("tracker"), f"{root}/first")
        with bucketlog.open(f"{root}/first", follow=False) as db:
            db.commit(put=keys)
        context, folders = multiprocessing.get_context("spawn"), [f"{root}/e{n}" for n in range(EDITORS)]
        barrier, queue = context.Barrier(EDITORS), context.Queue()
        for folder in folders:
            bucketlog.join(url, folder)
        processes = [context.Process(target=editor, args=(folder, keys, barrier, queue)) for folder in folders]
        for process in processes:
            process.start()
        results = [queue.get(timeout=120) for _ in range(EDITORS * len(keys))]
        for process in processes:
            process.join()
        return results


def main():
    keys = issues(int(sys.argv[2]) if sys.argv[2:] else 20)
    results = run(in_virtual_time(keys)) if sys.argv[1] == "virtual" else in_processes(keys)
    times, changes = defaultdict(list), Counter(key for key, has_changed, _ in results if has_changed)
    for key, _, seconds in results:
        times[key.partition("/")[2]].append(seconds)
    for way, seconds in times.items():
        cuts, winners = quantiles(seconds, n=100), {changes[key] for key in keys if key.endswith(f"/{way}")}
        ratio = mean(seconds) / mean(times["patch"])
        print(f"{way:<18} p50 {cuts[49]:.3f} s  p99 {cuts[98]:.3f} s  mean x{ratio:.2f}  changes an issue: {winners}")


if __name__ == "__main__":
    main()
