"""A listing has no checksum, so the ledger is asked whether it left out any job's output."""

from bucketlog.checkout import Checkout
from bucketlog.history.outputs import END
from bucketlog.jobs.output.output import prefix_of
from bucketlog.jobs.output.verification import sharing_attempts
from bucketlog.local.view import LocalView


def shared_in(view: LocalView) -> list[str]:
    """Slow. The last object of each output."""
    return [prefix_of(*attempt) + END for attempt in sharing_attempts(view)]


async def shared_outputs(checkout: Checkout) -> list[str]:
    """Ask before listing, so that all had been uploaded by then."""

    async def read() -> list[str]:
        view = await checkout.read_as_is(lambda view: view)  # another run of a move may have closed the store
        return await checkout.env.offload(lambda: shared_in(view))

    return await checkout.repairing(read)
