"""An hour's upkeep, which a run of minutes would not meet: a laptop takes a snapshot and collects the garbage."""

import tempfile

from bucketlog import aio
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import OFFICE
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S

CLIENT = f"{OFFICE}.upkeep"


def count_requests(harness: BenchHarness) -> None:
    """Between the marks "before upkeep" and "after upkeep". The fleet must have ended."""
    if not harness.hosts.leads:
        return
    harness.say("doing the upkeep")
    with tempfile.TemporaryDirectory(dir=harness.folder) as scratch:
        member = harness.fleet.spawn(_keep_up, (harness.url, f"{scratch}/checkout"), harness.environ(CLIENT))
        harness.fleet.hear([member], SET_UP_TIMEOUT_S)
        harness.mark("before upkeep")
        harness.fleet.tell([member])
        harness.fleet.hear([member], SET_UP_TIMEOUT_S)
        harness.mark("after upkeep")


async def _keep_up(link: Link, task: tuple[str, str]) -> None:
    url, checkout = task
    await aio.join(url, checkout)
    async with aio.open(checkout, follow=False) as db:
        await link.ask()
        await db.snapshot()
        await db.gc()
