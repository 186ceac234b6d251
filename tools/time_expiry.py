"""Times `gc` as it expires many records on the test store's `s3` profile, and what that costs writers and a follower.

Writers commit at random moments throughout. The follower is read-only, and notes when each of those commits shows.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import resource
import tempfile
import time
from pathlib import Path

import bucketlog
from bucketlog import aio
from bucketlog.environment import Environment
from bucketlog.tuning import Tuning
from bucketlog_lab.bench.dataset import seeded_record
from bucketlog_lab.bench.report import quantile
from bucketlog_lab.store import READ_ONLY_CLIENT, LocalStore

WRITERS = 4


async def seed(db, args, path):
    with (path / "old.jsonl").open("w") as file:
        for key, value in map(seeded_record, range(args.records)):
            file.write(json.dumps({"key": f"old/{key}", "value": value}) + "\n")
    await db.import_file(path / "old.jsonl")


async def write(db, args, path):
    async with asyncio.TaskGroup() as tasks:
        while not await db.get("small/end"):
            await asyncio.sleep(random.expovariate(args.rate / WRITERS))
            tasks.create_task(db.put(f"small/{path.name}", time.time()))


async def follow(db, args, path):
    shown = []
    async for change in db.watch("small/"):
        if change.key == "small/end":
            return shown
        shown.append((change.value, time.time() - change.value))


async def expire(db, args, path):
    (path / "bucketlog.toml").write_text('[prefixes."old/"]\nkeep = "10s"\n')
    asked_at = time.time()
    [rule] = await db.apply(allow_expiry=True)
    began_at = time.time()
    assert (await db.gc()).expired == rule.expiring == args.records
    ended_at = time.time()
    await db.put("small/end", True)
    return asked_at, began_at, ended_at, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000


def play(role, args, url, path, environ):
    async def run():
        tuning = Tuning(**args.tuning, upkeep_check_s=1e6)  # or the writers would expire records too
        await aio.join(url, path)
        async with aio.open(path, environment=Environment(tuning)) as db:
            return await role(db, args, path)

    os.environ.update(environ, BUCKETLOG_CACHE=f"{path}-cache")
    return asyncio.run(run())


def main(args, folder, store, pool):
    def start(role, name):
        return pool.apply_async(play, (role, args, store.url("expiry"), folder / name, store.environ(client=name)))

    os.environ.update(store.environ(client="seeder"), BUCKETLOG_CACHE=str(folder / "cache"))
    bucketlog.init(store.url("expiry"), folder / "seeder")
    start(seed, "seeder").get()
    store.set_profile("s3")
    follower, writers = start(follow, READ_ONLY_CLIENT), [start(write, f"writer-{n}") for n in range(WRITERS)]
    quiet_at = time.time() + 10
    time.sleep(10 + args.seconds)
    store.reset_stats()
    asked_at, began_at, ended_at, peak_mb = start(expire, "seeder").get()
    print(f"`apply` took {began_at - asked_at:.1f} s and `gc` {ended_at - began_at:.1f} s, in {peak_mb:.0f} MB")
    for label, first, last in ("before", quiet_at, asked_at), ("during", began_at, ended_at):
        waits = sorted(wait_s for called_at, wait_s in follower.get() if first <= called_at < last)
        shares = ", ".join(f"p{share} {quantile(waits, share / 100):.3f} s" for share in (50, 90, 99))
        print(f"visible {label}: {shares}, of {len(waits)} commits")
    print(f"the follower got {store.stats(READ_ONLY_CLIENT).bytes_out() / args.records:.1f} bytes a record, in all")
    for writer in writers:
        writer.get()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=1_000_000)
    parser.add_argument("--rate", type=float, default=20, help="of the writers' commits, a second")
    parser.add_argument("--seconds", type=float, default=60, help="for which they write before it begins")
    parser.add_argument("--tuning", type=json.loads, default={}, help="fields of `Tuning`, as JSON")
    with (
        tempfile.TemporaryDirectory() as scratch,
        LocalStore(Path(scratch, "store"), workers=1) as test_store,
        multiprocessing.get_context("spawn").Pool(WRITERS + 2, maxtasksperchild=1) as processes,
    ):
        main(parser.parse_args(), Path(scratch), test_store, processes)
