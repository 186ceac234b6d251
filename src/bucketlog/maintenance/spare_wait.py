"""Changes whether a store's writes wait for their spares. Each round carries the setting, so writers may be running."""

from collections.abc import Sequence

from bucketlog.bucket.probe import require_exact_swaps
from bucketlog.checkout import Checkout, Fence, naming_writes
from bucketlog.errors import Conflict, Error, Unfinished
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.index import WAIT_CHOICE_KEY, Configure, Index
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Writes


async def lacks_wait_unasked(checkout: Checkout, index: Index) -> bool:
    """As does a store that release 0.3.0 made on Amazon S3, or whose owner took its advice."""
    if index.waits_for_spares:
        return False
    choice = await checkout.read(lambda view: view.get(WAIT_CHOICE_KEY), 0)
    return not (choice and choice[0] == b"false")


async def set_wait_for_spares(checkout: Checkout, waits: bool, fences: Sequence[Fence]) -> Decision:
    await checkout.require_home()
    home = (await checkout.head()).index.home
    if not waits:
        await require_exact_swaps(checkout.bucket, checkout.env, checkout.timeout_s)
    with naming_writes():
        await checkout.commit(Request(edit=Configure(waits_for_spares=waits)), fences)
        try:
            index = (await checkout.head()).index
            if index.waits_for_spares == waits and index.home == home:
                # An edit does not show in the log. And this round leaves no earlier one without a spare.
                choice = Writes([WAIT_CHOICE_KEY], [b"true" if waits else b"false"])
                message = f"{'Start' if waits else 'Stop'} waiting for spares"
                return await checkout.commit(Request(choice, message=message), fences)
        except Error as error:
            raise Unfinished(
                f"The setting was changed, but not logged. {error.problem}", advice="Run it again."
            ) from error
    if index.home != home:
        raise Unfinished(
            "The store was moved or recovered meanwhile", advice="Check `bucketlog status`, and run it again."
        )
    raise Conflict("The setting was changed back by someone else. Check `bucketlog status`.")
