"""Changes whether a store's writes wait for their spares. Each round carries the setting, so writers may be running."""

from collections.abc import Sequence

from bucketlog.bucket.probe import require_refusal_of_deleted
from bucketlog.checkout import Checkout, Fence, naming_writes
from bucketlog.errors import Conflict, Error, Unfinished
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.index import Configure
from bucketlog.protocol.proposals import Request


async def set_wait_for_spares(checkout: Checkout, waits: bool, fences: Sequence[Fence]) -> Decision:
    await checkout.require_home()
    home = (await checkout.head()).index.home
    if not waits:
        await require_refusal_of_deleted(checkout.bucket, checkout.env, checkout.timeout_s)
    with naming_writes():
        await checkout.commit(Request(edit=Configure(waits_for_spares=waits)), fences)
        try:
            index = (await checkout.head()).index
            if index.waits_for_spares == waits and index.home == home:
                # An edit does not show in the log. And this round leaves no earlier one without a spare.
                return await checkout.commit(
                    Request(message=f"{'Start' if waits else 'Stop'} waiting for spares"), fences
                )
        except Error as error:
            raise Unfinished(
                f"The setting was changed, but not logged. {error.problem}", advice="Run it again."
            ) from error
    if index.home != home:
        raise Unfinished(
            "The store was moved or recovered meanwhile", advice="Check `bucketlog status`, and run it again."
        )
    raise Conflict("The setting was changed back by someone else. Check `bucketlog status`.")
