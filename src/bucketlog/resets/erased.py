"""A recovery onto a copy must not bring back what the store has erased since the copy was made."""

import math
from collections.abc import Iterable
from contextlib import suppress

from bucketlog.bucket.client import BucketClient, Missing, logger
from bucketlog.checkout import Checkout, read_collected_rounds
from bucketlog.errors import Corrupt, Diverged, JoinRefused, Unavailable, Unfinished
from bucketlog.protocol import names
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.index import Lineage
from bucketlog.protocol.places import Forward, forward_in, handover_in
from bucketlog.protocol.position import RECOVERY_GAP
from bucketlog.resets.standing import examine


def holds_erased(copy: Head, history_round: int, kept_since: float) -> bool:
    """Whether it may hold history that the store dropped before its time. The store's begins at `history_round`."""
    later = (ref.position.time for ref in copy.index.snapshots if ref.position.round >= history_round)
    return copy.index.history_round < history_round and next(later, math.inf) > kept_since


async def ends_on_another_branch(
    client: BucketClient, last_round: int, noted: list[Lineage], passed: Iterable[bytes]
) -> bool:
    """Whether its newest object is of a round that a noted recovery jumped over, or of one that the store never met."""
    forks = [each.fork for each in noted if each.fork and each.cause == "recover"]
    rounds, end_marks = await _rounds_below(client, last_round + 1), list(map(names.spare_after, forks))
    newest = max((key for key in rounds if key not in end_marks), key=rounds.__getitem__, default=None)
    if not (forks and newest):
        return False
    is_jumped_over = any(fork.round < rounds[newest] < fork.round + RECOVERY_GAP for fork in forks)
    is_known = bytes.fromhex(newest.split("/")[1]) in [*passed, *(each.id for each in noted)]
    return is_jumped_over or (rounds[newest] >= RECOVERY_GAP and not is_known)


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


async def delete_left_behind(checkout: Checkout, client: BucketClient, ours: Head) -> None:
    """For a move back, by a store that has been recovered since, and so refers to nothing that it left there.

    Collection would spare it all as that recovery's, though no erasure since has reached it. But it may be the last
    copy of commits that a recovery left out.
    """
    forward = (await examine(client)).forward
    if not (forward and forward.round < recovered_at(ours)):
        return
    left, doomed_from = await kept_by_move(client, forward), math.inf
    with suppress(Diverged, Corrupt, Missing):
        is_reached = left is not None and await checkout.is_proven_prefix(left.position, ours)
        collected = await read_collected_rounds(checkout.client, checkout.store_id)
        if any(forward.round < round <= ours.position.round for round in collected):
            doomed_from = 0
        elif left and is_reached:
            doomed_from = recovered_at(left)
    rounds = await _rounds_below(client, forward.round + 1)
    doomed = [key for key, round in rounds.items() if round >= doomed_from]
    await client.delete([key for key in doomed if "/heads/" not in key])
    await client.delete([key for key in doomed if "/heads/" in key])  # last, since a rerun needs it
    if len(doomed) < len(rounds):
        logger.warning(
            "%s keeps objects from before a recovery, which may hold commits that it left out, and ERASED values. "
            "To delete them, run `bucketlog gc --keep-history 0` after the move.",
            client.bucket.url,
        )


async def require_no_earlier_try(client: BucketClient, forward: Forward | None, ours: Head) -> None:
    """Pruning would spare what a backup or a move had copied here before the store was recovered, erased or not."""
    if not (floor := recovered_at(ours)):
        return
    opened_at = forward.round + 1 if forward else -1  # an end mark is named like that round's spare
    for key, round in (await _rounds_below(client, floor)).items():
        if round > opened_at or (round == opened_at and "/segments/" not in key):
            raise JoinRefused(
                f"{client.bucket.url} holds an unfinished copy from before the store was recovered, which may have "
                "erased values, so nothing was changed",
                advice=f"Choose a new prefix. Or, if you need nothing that is there, delete {names.LINEAGES} there.",
            )


async def _rounds_below(client: BucketClient, floor: int, prefix: str = names.LINEAGES) -> dict[str, int]:
    keys = [entry.key for entry in await client.whole_listing(prefix)]
    return {key: round for key in keys if (round := names.round_of(key)) is not None and round < floor}


def recovered_at(head: Head) -> int:
    """The round of the recovery with which its history begins, or 0."""
    recoveries = [lineage.commit for lineage in head.index.lineages if lineage.cause == "recover"]
    return head.index.history_round if head.index.snapshots[0].reset_commit in recoveries else 0


async def delete_between(client: BucketClient, first_round: int, floor: int) -> None:
    """For a recovery that has landed, and so refers to nothing that is named below its floor."""
    try:
        rounds = await _rounds_below(client, floor) | await _rounds_below(client, floor, names.INBOX)
        await client.delete([key for key, round in rounds.items() if round >= first_round])
    except Unavailable as error:
        raise Unfinished(
            f"The store is recovered, but {client.bucket.url} may still hold values that were erased. {error.problem}",
            advice="Run `bucketlog gc --keep-history 0` there.",
        ) from error
