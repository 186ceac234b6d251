"""Downloads a very large commit or import before it lands, so that no later round waits behind it."""

from contextlib import suppress

from bucketlog.bucket.client import BucketClient
from bucketlog.errors import Error
from bucketlog.replica.replica import Replica
from bucketlog.replica.state import after_round
from bucketlog.tasks import SHORTAGES

_NEWS_S = 10.0  # after that, the commit has probably been made or given up


async def fetch_announced(replica: Replica, client: BucketClient) -> None:
    """It only fills the machine's cache. Nothing is applied, and the commit may never come."""
    seen = replica.known.round
    while True:
        if replica.announced_round <= seen:
            await replica.announced.wait()
        frames, seen = after_round(replica.latest, seen), replica.known.round
        with suppress(Error, *SHORTAGES):
            for key in (key for it in frames for key in it.announced() if client.time() - it.time < _NEWS_S):
                await replica.catch_up.fetch_ahead(key, replica.store_id)
