"""A recovery onto a copy must not bring back what the store has erased since the copy was made."""

import math
from contextlib import suppress

from bucketlog.bucket.client import BucketClient, Missing
from bucketlog.errors import Corrupt, Unavailable, Unfinished
from bucketlog.protocol import names
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.places import Forward, forward_in, handover_in
from bucketlog.protocol.position import RECOVERY_GAP
from bucketlog.resets.standing import examine


def holds_erased(copy: Head, history_round: int, kept_since: float) -> bool:
    """Whether it may hold history that the store dropped before its time. The store's begins at `history_round`."""
    later = (ref.position.time for ref in copy.index.snapshots if ref.position.round >= history_round)
    return copy.index.history_round < history_round and next(later, math.inf) > kept_since


def was_collected_past(round: int, history_round: int, collected_round: int) -> bool:
    """A recovery also starts the history again, but leaves what came before it, which may be all that it discarded."""
    return round < collected_round or round < history_round < round + RECOVERY_GAP


async def last_round_at(client: BucketClient, held_round: int) -> int | None:
    """By the names of its objects. Those past the local copy have been read, or are an unfinished recovery's."""
    rounds = (names.round_of(entry.key) for entry in await client.whole_listing(names.LINEAGES))
    return max((round for round in rounds if round is not None and round <= held_round), default=None)


async def kept_by_move(client: BucketClient, forward: Forward) -> Head | None:
    """The last `head` of a place that the store has moved from. A recovery that closes a place keeps no such copy."""
    for entry in await client.whole_listing(names.LINEAGES):
        if "/heads/" in entry.key and names.round_of(entry.key) == forward.round:
            with suppress(Missing, Corrupt):
                body = await client.read(entry.key, bytes)
                if forward_in(body) == forward and (head := handover_in(body).head):
                    return HeadBytes(head).whole()
    return None


async def delete_left_by_move(client: BucketClient, ours: Head) -> None:
    """For a move back, by a store that has been recovered since, and so refers to nothing that it left there.

    Collection would spare it all as that recovery's, though no erasure since has reached it.
    """
    forward = (await examine(client)).forward
    if forward and forward.round < _recovered_at(ours) and (left := await kept_by_move(client, forward)):
        its_own = range(_recovered_at(left), forward.round + 1)
        keys = [entry.key for entry in await client.whole_listing(names.LINEAGES)]
        doomed = [key for key in keys if (round := names.round_of(key)) is not None and round in its_own]
        await client.delete([key for key in doomed if "/heads/" not in key])
        await client.delete([key for key in doomed if "/heads/" in key])  # last, since a rerun needs it


def _recovered_at(head: Head) -> int:
    """The round of the recovery with which its history begins, or 0."""
    recoveries = [lineage.commit for lineage in head.index.lineages if lineage.cause == "recover"]
    return head.index.history_round if head.index.snapshots[0].reset_commit in recoveries else 0


async def delete_before(client: BucketClient, floor: int) -> None:
    """For a recovery that has landed, and so refers to nothing that is named below its floor."""
    try:
        keys = [entry.key for entry in await client.whole_listing(names.LINEAGES)]
        await client.delete([key for key in keys if (round := names.round_of(key)) is not None and round < floor])
    except Unavailable as error:
        raise Unfinished(
            f"The store is recovered, but {client.bucket.url} may still hold values that were erased. {error.problem}",
            advice="Run `bucketlog gc --keep-history 0` there.",
        ) from error
