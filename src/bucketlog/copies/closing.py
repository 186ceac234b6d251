"""How a move and a retirement close a place beside its writers."""

from collections.abc import Sequence
from contextlib import suppress
from typing import Final

from bucketlog.bucket.client import BucketClient
from bucketlog.checkout import Checkout, Fence, LargeWrite
from bucketlog.errors import Conflict, OutcomeUnknown, Unavailable
from bucketlog.local.view import LocalView
from bucketlog.protocol.admission import admission_at
from bucketlog.protocol.frames import Draft
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Configure, Index
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.places import HOME_KEY
from bucketlog.protocol.proposals import Proposal, Request
from bucketlog.protocol.records import Changes
from bucketlog.stored_log.anchor import Reached, read_anchor
from bucketlog.stored_log.trail import read_collected_rounds

RACING_TIMEOUTS: Final = 4  # losing races is no outage
RACES_BEFORE_A_TURN: Final = 3
HEARTBEATS_AT_ONCE: Final = 192


class _Lull(LargeWrite):
    """A round that changes nothing, after which other writers hold off for one more swap."""

    keeps_turn = True

    async def carry(self, changes: Changes) -> None:
        pass

    def draft(self, proposal: Proposal, view: LocalView, recent: RecentRounds, index: Index) -> tuple[Draft, Index]:
        return Judge(view, view.position).build([proposal], recent, index, {})


async def take_a_turn(checkout: Checkout) -> bool:
    """Far from a busy store, a swap never wins a race."""
    with suppress(Conflict, Unavailable, OutcomeUnknown):
        await checkout.commit(Request(edit=Configure()), large=_Lull(checkout.position))
        return True
    return False


async def was_collected_beyond(client: BucketClient, last: Head) -> bool:
    """Without the anchor it asks the trail, and lists no spares, since an end mark is named like one."""
    store_id = last.position.store_id
    reached = await read_anchor(client, store_id)
    return (reached or Reached(max(await read_collected_rounds(client, store_id), default=0))).is_beyond(last)


async def require_leave_to_close(checkout: Checkout, fences: Sequence[Fence]) -> None:
    """It changes the store's home, which a job with `writes` may not, and in no round that a judge makes."""
    request = Request(fences=[(fence.key, fence.generation) for fence in fences])
    if fences and (breach := await checkout.read(lambda it: admission_at(it, "", request).admit(HOME_KEY, None), None)):
        raise breach.error()
