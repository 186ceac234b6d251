"""How the large fleet's users join, ask and expire with today's product. Change each when there is a better way."""

from pathlib import Path

from bucketlog import aio
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.records import Write


async def join_laptop(url: str, checkout: Path) -> int:
    """It needs only the prefixes that it uses. Returns the commit that it shows."""
    return (await aio.join(url, checkout, on_demand=True, keep=["flags/"])).commit


async def join_runner(url: str, checkout: Path) -> None:
    """It will read only a few records."""
    await aio.join(url, checkout, on_demand=True)


async def count_failures(db: aio.Database, prefix: str, since: int) -> tuple[int, int]:
    """A dashboard's question. Returns the commit that it was answered at, and the count."""
    failures = 0
    async with db.view() as view:
        async for record in view.scan(prefix):
            failures += record.value["state"] == "failed" and record.value["ts"] >= since
        return view.commit, failures


async def expire(actor: Actor, prefix: str) -> None:
    with actor.writing(Write(actor.index, 0.0, {}, label="expiry", delete_prefix=prefix)) as write:
        write.commit = (await actor.db.commit(delete_prefix=[prefix])).commit
