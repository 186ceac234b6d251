"""Changes whether a store's writes wait for their spares. Each round carries the setting, so writers may be running."""

from collections.abc import Sequence

from bucketlog.bucket.probe import require_exact_swaps
from bucketlog.checkout import Checkout, Fence, naming_writes
from bucketlog.errors import Conflict, Error, Unfinished
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.index import WAIT_CHOICE_KEY, Configure, Index, is_wait_declined
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Writes


async def lacks_wait_unasked(checkout: Checkout, index: Index) -> bool:
    """As does a store that release 0.3.0 made on Amazon S3, or whose owner took its advice."""
    return not (index.waits_for_spares or await checkout.read(is_wait_declined, 0))


async def set_wait_for_spares(checkout: Checkout, waits: bool, fences: Sequence[Fence]) -> Decision:
    await checkout.require_home()
    home = (await checkout.head()).index.home
    if not waits:
        await require_exact_swaps(checkout.bucket, checkout.env, checkout.timeout_s)
    choice = Writes([WAIT_CHOICE_KEY], [b"true" if waits else b"false"])
    noting = Request(choice, message=f"{'Start' if waits else 'Stop'} waiting for spares")  # an edit shows in no log
    with naming_writes():
        declined = None if waits else await checkout.commit(noting, fences)  # or the edit's own round would undo it
        if waits:
            await checkout.commit(Request(edit=Configure(waits_for_spares=True)), fences)
        try:
            if declined:
                await checkout.commit(Request(edit=Configure(waits_for_spares=False)), fences)
            index = (await checkout.head()).index
            if index.waits_for_spares == waits and index.home == home:
                return declined or await checkout.commit(
                    noting, fences
                )  # which leaves no earlier round without a spare
        except Error as error:
            done = "changed, but not logged" if waits else "logged, but may not have changed"
            raise Unfinished(f"The setting was {done}. {error.problem}", advice="Run it again.") from error
    if index.home != home:
        raise Unfinished(
            "The store was moved or recovered meanwhile", advice="Check `bucketlog status`, and run it again."
        )
    raise Conflict("The setting was changed back by someone else. Check `bucketlog status`.")
