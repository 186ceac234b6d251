"""Hours of a store's life in fast-forward: the commits, and then the upkeep that has fallen due.

Each hour's commits go through the API from many tasks at once, so rounds hold many more than real ones do.
"""

import asyncio
import random
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec
import zstandard

from bucketlog import aio
from bucketlog_lab.bench.actor import RECORDS_A_COMMIT
from bucketlog_lab.bench.dataset import Checksum, Seed, seeded_record, written_value, zipf_rank
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Changes
from bucketlog_lab.bench.report import HOUR_S
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S

CLIENT = "history"
COMMITS_AN_HOUR = 7200
TASKS = 600
BULK_RECORDS_A_COMMIT = 10_000
SAMPLED_RECORDS = 10_000


class Upkeep(msgspec.Struct):
    chores: list[str]
    oldest_commit: int  # of the history that is still kept


class Written(msgspec.Struct):
    commit: int  # the store's newest
    checksum: Checksum
    sample: Changes  # of the records as they now are


def seed_in_the_past(harness: BenchHarness, hours: int) -> Seed:
    """A store of this run's own, whose clock is right again once a `History` has passed that many hours."""
    harness.url = f"{harness.url}-{harness.run}"
    harness.store.set_clock_offset(-hours * HOUR_S)
    return harness.seed()


class History:
    """The harness's side. A process with a checkout and a machine of its own does the work."""

    def __init__(self, harness: BenchHarness, checkout: Path, hours_ago: int = 0) -> None:
        self.environ = harness.environ(CLIENT, checkout.with_name(f"{checkout.name}-cache"))
        self._harness, self._offset_s = harness, -hours_ago * HOUR_S
        task = harness.url, str(checkout), harness.run, harness.args.large_records
        self._member = harness.fleet.spawn(_serve, task, self.environ)
        harness.fleet.hear([self._member], SET_UP_TIMEOUT_S)

    def write_commits(self, commits: int, tasks: int = TASKS) -> int:
        """Of three records, with keys drawn Zipf. Returns the bytes changed: the records' size once compressed."""
        return int(self._ask("write_commits", commits, tasks))

    def write_bulk(self, records: int) -> int:
        """Spread evenly among the seeded keys. Returns the bytes changed."""
        return int(self._ask("write_bulk", records))

    def pass_an_hour(self) -> Upkeep:
        self._offset_s += HOUR_S
        self._harness.store.set_clock_offset(self._offset_s)
        return msgspec.convert(self._ask("keep_up"), Upkeep)

    def written(self) -> Written:
        return msgspec.convert(self._ask("written"), Written)

    def _ask(self, step: str, *arguments: int) -> Any:
        self._harness.fleet.tell([self._member], (self._offset_s, step, arguments))
        return self._harness.fleet.hear([self._member], SET_UP_TIMEOUT_S)[self._member]


async def _serve(link: Link, task: tuple[str, str, str, bool]) -> None:
    url, checkout, run, large = task
    await aio.join(url, checkout)
    writer, answer, true_time = _Writer(run, large), None, time.time
    while True:
        offset_s, step, arguments = await link.ask(answer)
        # The product lets history go only when its own date bears the bucket's out.
        with patch("time.time", lambda offset_s=offset_s: true_time() + offset_s):
            async with aio.open(checkout, follow=False) as db:
                answer = await getattr(writer, step)(db, *arguments)


class Commits:
    """The same for each user of one run's name."""

    def __init__(self, run: str, large: bool) -> None:
        self._run, self._large, self._random = run, large, random.Random(run)

    def typical(self, count: int) -> list[Changes]:
        return [self._beside([zipf_rank(self._random) for _ in range(RECORDS_A_COMMIT)]) for _ in range(count)]

    def bulk(self, records: int) -> list[Changes]:
        numbers = range(records)
        return [self._beside(numbers[n : n + BULK_RECORDS_A_COMMIT]) for n in numbers[::BULK_RECORDS_A_COMMIT]]

    def _beside(self, seeded_numbers: Iterable[int]) -> Changes:
        keys = (f"{seeded_record(number)[0]}.{self._run}" for number in seeded_numbers)
        return {key: written_value(self._random, self._run, self._large) for key in keys}


def bytes_changed(commits: list[Changes]) -> int:
    return len(zstandard.compress(msgspec.json.encode(commits)))


class _Writer:
    def __init__(self, run: str, large: bool) -> None:
        self._commits, self._random = Commits(run, large), random.Random(run)
        self._newest: dict[str, tuple[int, Any]] = {}

    async def write_commits(self, db: aio.Database, commits: int, tasks: int) -> int:
        return await self._write(db, self._commits.typical(commits), tasks)

    async def write_bulk(self, db: aio.Database, records: int) -> int:
        return await self._write(db, self._commits.bulk(records), 1)

    async def keep_up(self, db: aio.Database) -> Upkeep:
        chores, status = await db.keep_up(), await db.status()
        if status.bucket is None:
            raise RuntimeError(f"the writer's checkout is not current: {status.problem}")
        return Upkeep(chores, status.bucket.oldest_commit)

    async def written(self, db: aio.Database) -> Written:
        checksum = Checksum()
        for key, (_, value) in self._newest.items():
            checksum.add(key, value)
        keys = self._random.sample(list(self._newest), min(SAMPLED_RECORDS, len(self._newest)))
        return Written((await db.sync()).commit, checksum, {key: self._newest[key][1] for key in keys})

    async def _write(self, db: aio.Database, commits: list[Changes], tasks: int) -> int:
        async def lane(waiting: Iterator[Changes]) -> None:
            for records in waiting:
                commit = (await db.commit(put=records)).commit
                for key, value in records.items():
                    if self._newest.get(key, (0,))[0] < commit:
                        self._newest[key] = commit, value

        waiting = iter(commits)
        await asyncio.gather(*(lane(waiting) for _ in range(tasks)))
        return bytes_changed(commits)
