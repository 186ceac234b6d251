"""Runs the peers one after another, on the leading host, and reports each beside bucketlog."""

import argparse
import asyncio
import random
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec

from bucketlog_lab.bench import dataset
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.peers import systems
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.fleet import Link

FINISH_S = 180.0


class Peer(NamedTuple):
    system: Callable[[], systems.System]
    package: str
    one_process: bool = False


PEERS = {
    "plain": Peer(systems.PlainLoop, "bucketlog"),
    "delta": Peer(systems.Delta, "deltalake"),
    "slatedb": Peer(systems.Slate, "slatedb", one_process=True),
}


class Attempt(msgspec.Struct, array_like=True):
    writer: int
    wait_s: float
    saved: bool
    in_time: bool


class Race(msgspec.Struct):
    attempts: list[Attempt]
    requests: int
    stored: int


def add_arguments(parser: argparse.ArgumentParser, *default: str) -> None:
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=list(default), help="to run too (%(default)s)")


def run(harness: BenchHarness, writers: int) -> None:
    if harness.hosts.leads:
        installed = [name for name in harness.args.peers if harness.members_have(PEERS[name].package)]
        harness.record.notes["peers"] = {name: _race(harness, name, writers) for name in installed}
    harness.hosts.exchange()


def add_rows(report: Report, writers: int) -> None:
    """The figures are `<peer>_per_s`, `<peer>_p50_s`, `<peer>_p99_s` and `times_<peer>`."""
    options = report.results.options
    races = msgspec.convert(report.results.lead.notes["peers"], dict[str, Race])
    for name in options["peers"]:
        if (race := races.get(name)) is None:
            report.add(name, "not run: pip install 'bucketlog[peers]'")
            continue
        waits = [attempt.wait_s for attempt in race.attempts if attempt.saved]
        in_time = [attempt.writer for attempt in race.attempts if attempt.saved and attempt.in_time]
        rate, p50, p99 = len(in_time) / options["seconds"], quantile(waits, 0.5), quantile(waits, 0.99)
        times = report.figures["commits_per_s"] / rate if rate else float("inf")
        text = (
            f"{rate:,.1f} a second{' from tasks of one process' if PEERS[name].one_process else ''} "
            f"(bucketlog: {times:.2f}x), p50 {p50:.3f} s, p99 {p99:.3f} s, {len(race.attempts) - len(waits)} failed, "
            f"{writers - len(set(in_time))} starved, {race.requests / max(1, len(waits)):.2f} requests a commit"
        )
        figures = {f"{name}_per_s": rate, f"{name}_p50_s": p50, f"{name}_p99_s": p99, f"times_{name}": times}
        report.add(name, text, **figures)
        report.headline.insert(0, f"times_{name}")
        if race.stored != len(waits):
            report.problems.append(f"{name} acknowledged {len(waits)} commits and holds {race.stored}")


def _race(harness: BenchHarness, name: str, writers: int) -> Race:
    harness.say(f"running {name}")
    url = f"{harness.url}-lab/peers/{harness.run}/{name}"
    harness.set_profile(timed=False)
    harness.call(_create, (name, url))
    harness.set_profile(timed=True)
    # Each writer sits where bucketlog's did, and a peer's only process is in the cloud.
    groups = [list(range(writers))] if PEERS[name].one_process else [[writer] for writer in range(writers)]
    members = [
        harness.fleet.spawn(_write, (name, url, group, harness.args.large_records), harness.member_environ(group[0]))
        for group in groups
    ]
    harness.fleet.hear(members, FINISH_S)
    before = harness.store.stats()
    harness.fleet.tell(members, time.monotonic() + harness.args.seconds)
    answers = harness.fleet.hear(members, harness.args.seconds + FINISH_S)
    requests = (harness.store.stats() - before).requests()
    harness.fleet.forget(members)
    harness.set_profile(timed=False)
    attempts = msgspec.convert([attempt for answer in answers.values() for attempt in answer], list[Attempt])
    return Race(attempts, requests, harness.call(_count, (name, url)))


async def _open(name: str, url: str, create: bool = False) -> systems.System:
    system = PEERS[name].system()
    await system.open(url, create)
    return system


async def _create(_: Link, task: tuple[str, str]) -> None:
    await _open(*task, create=True)


async def _count(_: Link, task: tuple[str, str]) -> int:
    return await (await _open(*task)).commits_stored()


async def _write(link: Link, task: Any) -> list[Attempt]:
    name, url, writers, large = task
    system, rng, attempts = await _open(name, url), random.Random(), []
    deadline = await link.ask()

    async def write_until_the_deadline(writer: int) -> None:
        while (called := time.monotonic()) < deadline:
            keys = [dataset.run_key("peer", rng.getrandbits(62)) for _ in range(3)]
            records = {key: msgspec.json.encode(dataset.written_value(rng, str(writer), large)) for key in keys}
            try:
                await system.commit(records)
                saved = True
            except Exception:  # each peer has its own errors, and a failed commit is one of its figures
                saved = False
            attempts.append(Attempt(writer, time.monotonic() - called, saved, time.monotonic() <= deadline))

    await asyncio.gather(*map(write_until_the_deadline, writers))
    return attempts
