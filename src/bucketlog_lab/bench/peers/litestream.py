"""Litestream's restore of the seeded records, as one SQLite table, from the same store."""

import shutil
import sqlite3
import tempfile
from contextlib import closing
from pathlib import Path

import msgspec

from bucketlog import aio
from bucketlog_lab.bench.dataset import Seed
from bucketlog_lab.bench.footprint import Footprint, run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.fleet import Link

SAMPLED_RECORDS = 1000


def is_installed() -> bool:
    return shutil.which("litestream") is not None


def replicate(harness: BenchHarness, checkout: Path, seed: Seed) -> None:
    """Slow, so it is done once for a store."""
    if harness.store.read(marker := f"{harness.url}-lab/litestream") is None:
        harness.say("building Litestream's database and replica")
        with tempfile.TemporaryDirectory(dir=harness.folder) as scratch:
            harness.call(_build_database, (str(checkout), f"{scratch}/records.db", seed.commit))
            _litestream(harness, Path(scratch), "replicate", "-once", "-force-snapshot")
        harness.store.write(marker, b"replicated")


def restore(harness: BenchHarness, seed: Seed) -> tuple[Footprint, bool]:
    """And whether the copy has the right count, and the right value for a sample of keys."""
    harness.say("restoring with Litestream")
    with tempfile.TemporaryDirectory(dir=harness.folder) as scratch:
        used = _litestream(harness, Path(scratch), "restore", f"{scratch}/records.db")
        with closing(sqlite3.connect(f"{scratch}/records.db")) as db:
            is_right = db.execute("SELECT count(*) FROM records").fetchone() == (seed.records,)
            for key, value in map(seed.record, range(0, seed.records, max(1, seed.records // SAMPLED_RECORDS))):
                rows = db.execute("SELECT value FROM records WHERE key = ?", [key])
                is_right &= [msgspec.json.decode(found) for (found,) in rows] == [value]
    return used, is_right


def _litestream(harness: BenchHarness, scratch: Path, command: str, *arguments: str) -> Footprint:
    environ, (bucket, _, prefix) = harness.environ("litestream"), harness.url.removeprefix("s3://").partition("/")
    replica = {
        "type": "s3",
        "bucket": bucket,
        "path": f"{prefix}-litestream",
        "endpoint": harness.store.endpoint,
        "region": "us-east-1",
        "access-key-id": environ["AWS_ACCESS_KEY_ID"],
        "secret-access-key": environ["AWS_SECRET_ACCESS_KEY"],
        "force-path-style": True,
    }
    config = scratch / "litestream.yml"
    config.write_bytes(msgspec.json.encode({"dbs": [{"path": f"{scratch}/records.db", "replica": replica}]}))
    return run_measured(["litestream", command, "-config", config, *arguments], environ)


async def _build_database(_: Link, task: tuple[str, str, int]) -> None:
    """In key order, which gives SQLite its smallest file."""
    checkout, path, seed_commit = task
    with closing(sqlite3.connect(path)) as db:
        db.executescript(
            "PRAGMA journal_mode=OFF; CREATE TABLE records(key TEXT PRIMARY KEY, value TEXT) WITHOUT ROWID"
        )
        async with aio.open(checkout, follow=False) as source:
            for batch in (await source.scan()).raw_batches():
                rows = [
                    (key.decode(), value.decode())
                    for key, value, version in zip(*batch, strict=True)
                    if version <= seed_commit
                ]
                db.executemany("INSERT INTO records VALUES (?, ?)", rows)
        db.commit()
        db.execute("PRAGMA journal_mode=WAL")
