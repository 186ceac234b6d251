"""How the large fleet's users join, ask and expire."""

import asyncio
from importlib.util import find_spec
from inspect import signature
from pathlib import Path
from typing import Any

from bucketlog import aio
from bucketlog_lab.bench.dataset import BUSY_AREA, area_prefix
from bucketlog_lab.bench.large_fleet.teams import SHARED

EVERY_TEAM = f"{BUSY_AREA}/p"  # a sixteenth of the seeded records, and all that small commits write
TEAMS_CHANNEL = f'[channels.teams]\nprefixes = ["{EVERY_TEAM}*/", "{area_prefix(SHARED)}"]\n'
SEEDED_PREFIX = "tests/"


async def join_laptop(url: str, checkout: Path, keep: list[str]) -> int:
    """Returns the commit that it shows."""
    return (await aio.join(url, checkout, on_demand=True, keep=keep)).commit


async def join_runner(url: str, checkout: Path) -> None:
    await aio.join(url, checkout, on_demand=True)


def define_index(checkout: Path) -> None:
    index = f'[indexes.failures]\nprefix = "{SEEDED_PREFIX}"\nfields = ["state", "ts"]\n'
    (checkout / "bucketlog.toml").write_text(index)


async def count_failures(db: aio.Database, prefix: str, since: int) -> tuple[int, int]:
    """A dashboard's question. Returns the commit that it was answered at, and the count."""
    scan = await db.scan(prefix, where=[("state", "==", "failed"), ("ts", ">=", since)])
    return scan.commit, await asyncio.to_thread(scan.count)


async def set_expiry(db: aio.Database, checkout: Path, keep_s: dict[str, int], has_channel: bool = False) -> None:
    """By prefix. The store is left with no other rule or channel."""
    config = checkout / "expiry.toml"
    rules = "".join(f'[prefixes."{prefix}"]\nkeep = "{seconds}s"\n' for prefix, seconds in keep_s.items())
    config.write_text(rules + TEAMS_CHANNEL * (has_channel and find_spec("bucketlog.replica.narrow") is not None))
    names = signature(db.apply).parameters  # of whichever release is measured
    consents: dict[str, Any] = {name: True for name in names if name.startswith("allow_")}
    await db.apply(config=config, prune=True, **consents)
