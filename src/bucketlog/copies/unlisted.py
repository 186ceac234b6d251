"""A listing has no checksum, so the ledger is asked whether it left out any job's output."""

from collections.abc import Collection

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Fetched
from bucketlog.checkout import Checkout
from bucketlog.errors import Unavailable
from bucketlog.history.outputs import END
from bucketlog.jobs.ledger.listing import entries
from bucketlog.jobs.output.output import prefix_of
from bucketlog.local.view import LocalView
from bucketlog.tasks import run_each


async def shared_outputs(checkout: Checkout) -> list[str]:
    """The last object of each. Ask before listing, so that all had been uploaded by then."""

    def find(view: LocalView) -> list[str]:
        attempts = ((job.id, attempt) for job in entries(view, "") for attempt in job.stored.attempts)
        return [prefix_of(id, attempt.generation) + END for id, attempt in attempts if attempt.is_output_shared]

    async def read() -> list[str]:
        view = await checkout.read_as_is(lambda view: view)  # while a move has both places closed, it cannot catch up
        return await checkout.env.offload(lambda: find(view))

    return await checkout.repairing(read)


async def require_listed(client: BucketClient, shared: list[str], listed: Collection[str]) -> None:
    """One that cannot be read either has been deleted."""

    async def look_for(key: str) -> None:
        if isinstance(await client.get(key), Fetched):
            raise Unavailable(f"The listing of {client.bucket.url} leaves out {key}", advice="Try again.")

    await run_each([key for key in shared if key not in listed], look_for)
