"""The main job beside the one peer whose readers follow a log: one writer, and readers that wait for each key.

Each system runs with its default polling, then at each given interval. All of it runs on one host, but each reader has
a cache of its own. With the writer's cache it would hear of commits without asking the bucket.
"""

import argparse
import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from typing import Any

from bucketlog import aio
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.peers.systems import Slate, slate_location
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import count

COMMITS_PER_S = 3.0
LOOK_EVERY_S = 0.005
FINISH_S = 90.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--readers", type=count, default=8, help="processes (%(default)s)")
    parser.add_argument("--commits", type=count, default=100, help="for each system and interval (%(default)s)")
    parser.add_argument("--intervals", type=float, nargs="*", default=[1.0, 0.1], help="seconds (%(default)s)")


def measure(harness: BenchHarness) -> None:
    systems = ["bucketlog", *(["slatedb"] if harness.members_have("slatedb") else [])]
    intervals = [None, *harness.args.intervals]
    harness.record.notes["rows"] = [_run(harness, system, interval) for interval in intervals for system in systems]


def report(results: Results) -> Report:
    options = results.options
    report = Report(results, f"{options['commits']} commits, seen by {options['readers']} readers", [])
    for system, interval, lags, wrong, reader_requests_per_s in results.lead.notes["rows"]:
        name, p50, p99 = f"{system}_{interval or 'default'}", quantile(lags, 0.5), quantile(lags, 0.99)
        text = f"p50 {p50:.3f} s  p99 {p99:.3f} s  {reader_requests_per_s:.1f} requests a second from each reader"
        report.add(f"{system}, {interval or 'default'}", text, **{f"{name}_p50_s": p50, f"{name}_p99_s": p99})
        report.headline.append(f"{name}_p99_s")
        if wrong:
            report.problems.append(f"{system} gave {wrong} wrong values")
    return report


def _run(
    harness: BenchHarness, system: str, interval: float | None
) -> tuple[str, float | None, list[float], int, float]:
    name = f"{system}-{interval}"
    harness.say(f"running {name}")
    url, folder = f"{harness.url}-lab/lag/{harness.run}/{name}", harness.folder / "lag" / harness.run / name
    task = {"system": system, "url": url, "interval": interval, "commits": harness.args.commits}
    harness.set_profile(timed=True)
    writer = harness.fleet.spawn(
        _write, task | {"path": f"{folder}/writer", "seed": harness.options["seed"]}, harness.environ(name)
    )
    harness.fleet.hear([writer], FINISH_S)
    readers = []
    for number in range(harness.args.readers):  # one by one, since SlateDB's readers race to open
        environ = harness.environ(f"{name}-reader", folder / f"cache-{number}")
        readers.append(harness.fleet.spawn(_read, task | {"path": f"{folder}/{number}"}, environ))
        harness.fleet.hear(readers[-1:], FINISH_S)
    before, began = harness.store.stats(f"{name}-reader"), time.monotonic()
    harness.fleet.tell([writer, *readers], None)
    answers = harness.fleet.hear([writer, *readers], harness.args.commits / COMMITS_PER_S + FINISH_S)
    requests_per_s = (
        (harness.store.stats(f"{name}-reader") - before).requests() / (time.monotonic() - began) / len(readers)
    )
    harness.fleet.forget([writer, *readers])
    sightings = [pair for reader in readers for pair in zip(answers[writer], answers[reader], strict=True)]
    lags = [shown_at - called_at for called_at, (shown_at, _) in sightings]
    return system, interval, lags, sum(not is_right for _, (_, is_right) in sightings), requests_per_s


async def _write(link: Link, task: Any) -> list[float]:
    """Commits come at random times, and none waits for the one before."""
    put: Callable[[str, int], Awaitable[object]]
    if task["system"] == "bucketlog":
        await aio.init(task["url"], task["path"])
        put = (await aio.open(task["path"])).put
    else:
        await (slate := Slate()).open(task["url"], create=True)
        put = lambda key, number: slate.commit({key: b"%d" % number})  # noqa: E731
    await link.ask()
    rng, called = random.Random(task["seed"]), []

    async def commit(number: int) -> None:
        await put(f"key/{number}", number)

    async with asyncio.TaskGroup() as commits:
        for number in range(task["commits"]):
            await asyncio.sleep(rng.expovariate(COMMITS_PER_S))
            called.append(time.monotonic())
            commits.create_task(commit(number))
    return called


async def _read(link: Link, task: Any) -> list[tuple[float, bool]]:
    get = await (_bucketlog_reader if task["system"] == "bucketlog" else _slatedb_reader)(task)
    await link.ask()
    sightings = []
    for number in range(task["commits"]):
        while (value := await get(f"key/{number}")) is None:
            await asyncio.sleep(LOOK_EVERY_S)
        sightings.append((time.monotonic(), int(value) == number))
    return sightings


async def _bucketlog_reader(task: Any) -> Callable[[str], Awaitable[Any]]:
    await aio.join(task["url"], task["path"])
    polling = {"poll_interval": task["interval"]} if task["interval"] else {}  # releases differ in their default
    db = await aio.open(task["path"], **polling)

    async def get(key: str) -> Any:
        return (await db.get(key)).value

    return get


async def _slatedb_reader(task: Any) -> Callable[[str], Awaitable[Any]]:
    from slatedb import uniffi

    builder = uniffi.DbReaderBuilder(*slate_location(task["url"]))
    if task["interval"]:
        options = uniffi.ReaderOptions(
            manifest_poll_interval_ms=round(1000 * task["interval"]),
            checkpoint_lifetime_ms=600_000,
            max_memtable_bytes=64 << 20,
            skip_wal_replay=False,
        )
        builder.with_options(options)
    reader = await builder.build()
    return lambda key: reader.get(key.encode())
