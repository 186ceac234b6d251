"""A place that was rolled back, or that a move goes back to, must not keep what the store has erased since. Collection
would not delete it, since it spares whatever a recovery left behind.
"""

import math
from collections.abc import Mapping, Sequence
from contextlib import aclosing, suppress

from msgspec import Struct, json

from bucketlog.bucket.client import BucketClient, Missing, logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, JoinRefused, Unavailable, Unfinished
from bucketlog.history.erasures import erased_through
from bucketlog.history.second_passes import RECOVERED_PLACE, SecondPass
from bucketlog.places.departures import has_left
from bucketlog.protocol import names
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.index import Lineage
from bucketlog.protocol.places import STOP_NOTICE, Forward, forward_in, handover_in
from bucketlog.protocol.position import RECOVERY_GAP
from bucketlog.protocol.records import Writes
from bucketlog.recovery.garbage import delete_dead_files
from bucketlog.recovery.head_status import examine, sound_head
from bucketlog.stored_log.trail import read_collected_rounds


class Dropped(Struct, frozen=True):
    """The history that the store has let go."""

    erased: int  # the last round of it, by the store's own note
    collected: int = 0  # by the trail, which also shows a shortened history, and erasures that made no note
    kept_since: float = 0  # a collection of what is older than this erases nothing
    lineages: Sequence[Lineage] = ()  # the store's, for the recoveries among them

    def spares(self, last_round: int) -> bool:
        """Whether a place that came that far may hold the last copy of commits which a later recovery left out."""
        forks = [each.fork.round for each in self.lineages if each.fork and each.cause == "recover"]
        return any(max(self.erased, self.collected) <= fork < last_round for fork in forks)

    def is_held_by(self, rounds: Mapping[str, int], copy: Head | None) -> bool:
        """Of a place with those objects, and that last `head`. An erasure there would have left none of its history."""
        began = copy.index.history_round if copy else max(rounds.values(), default=math.inf)
        if began < self.erased or any(ends_by(self.erased, key, round) for key, round in rounds.items()):
            return True
        later = (
            ref.position.time for ref in (copy.index.snapshots if copy else ()) if ref.position.round >= self.collected
        )
        return began < self.collected and next(later, math.inf) > self.kept_since


def ends_by(last: int, key: str, round: int) -> bool:
    """A later snapshot or round may refer to an older part or attachment."""
    if "/parts/" in key or "/attachments/" in key:
        return False
    return round < last if "/snapshots/" in key else 0 < round <= last


class Purge(Struct, frozen=True):
    """What a recovery deletes at its place, once it has landed and so refers to nothing older but files."""

    first_round: int

    def takes(self, round: int) -> bool:
        return round >= self.first_round

    async def find(self, client: BucketClient, floor: int) -> dict[str, int]:
        rounds = await rounds_below(client, floor) | await rounds_below(client, floor, names.INBOX)
        return {key: round for key, round in rounds.items() if self.takes(round)}

    def stating(self, time: float, home_id: float, held_round: int, floor: int) -> Writes:
        """For the recovery's own round, since its process may be killed once that has landed."""
        stated = _StatedPurge(time, home_id, self.first_round, held_round, floor)
        return Writes([RECOVERED_PLACE], [json.encode(stated)])

    async def delete_files(self, client: BucketClient, head: Head, floor: int, erased: int) -> None:
        """An earlier try may have brought erased ones, which keep their old names."""
        await delete_dead_files(client, client, head, lambda it: it < floor and (self.takes(it) or it <= erased))

    async def run(self, client: BucketClient, landed: Head, erased: int) -> None:
        floor = landed.position.round - 1
        try:
            await client.delete(list(await self.find(client, floor)))
            await self.delete_files(client, landed, floor, erased)
        except Unavailable as error:
            raise Unfinished(
                f"The store is recovered, but {client.bucket.url} may still hold erased values. {error.problem}",
                advice="Run `bucketlog gc --keep-history 0` there.",
            ) from error


class _StatedPurge(SecondPass, frozen=True):
    home: float  # its id: at any other, objects with these names may be the last copy of some commits
    first_round: int
    held_round: int
    floor: int
    lineages: list[bytes] | None = None  # set by 0.4.0 at a place that may also hold another store's objects

    def may_be_a_late_spare(self, key: str, round: int) -> bool:
        return "/segments/" in key and self.held_round < round < self.held_round + RECOVERY_GAP // 2


async def finish_purge(checkout: Checkout) -> None:
    if not (entry := await checkout.read(lambda view: view.get(RECOVERED_PLACE), None)):
        return
    stated = json.decode(entry[0], type=_StatedPurge)
    if stated.lineages is not None:
        return
    async with aclosing(checkout.client.at(checkout.url)) as place:  # which follows no move
        if (home := (head := await checkout.head()).index.home) and (home.id, home.url) == (
            stated.home,
            place.bucket.url,
        ):
            found = await Purge(stated.first_round).find(place, stated.floor)
            await place.delete([key for key, round in found.items() if not stated.may_be_a_late_spare(key, round)])
            await Purge(stated.first_round).delete_files(
                place, head, stated.floor, await checkout.read(erased_through, None)
            )


def plan_purge(
    dropped: Dropped, rounds: Mapping[str, int], copy: Head | None, held_round: int, last_round: int, first_round: int
) -> Purge | None:
    """For a recovery from `held_round`, at a place with those objects, that last `head`, and its `last_round`."""
    older = {key: round for key, round in rounds.items() if first_round <= round <= held_round}
    if dropped.is_held_by(older, copy) and not dropped.spares(max([last_round, *older.values()])):
        return Purge(first_round)
    unfinished = Purge(held_round + RECOVERY_GAP // 2)  # an earlier try may be from before the erasure
    return unfinished if dropped.erased and any(map(unfinished.takes, rounds.values())) else None


async def kept_by_move(client: BucketClient, forward: Forward, rounds: Mapping[str, int]) -> Head | None:
    """The last `head` of a place that the store has moved from. A recovery that closes a place keeps no such copy."""
    for key, round in rounds.items():
        if "/heads/" in key and round == forward.round:
            with suppress(Missing, Corrupt):
                body = await client.read(key, lambda data: data if data.startswith(STOP_NOTICE) else sound_head(data))
                if forward_in(body) == forward and (head := handover_in(body).head):
                    return HeadBytes(head).whole()
    return None


async def delete_left_behind(checkout: Checkout, client: BucketClient, ours: Head) -> None:
    """For a move back, by a store that has been recovered since, and so refers to nothing that it left there.

    Unless it has been erased since, that stays: it may be the last copy of commits that a recovery left out. So does
    a history that is not known to be this one's, which a rollback may have cut off.
    """
    forward, at = (found := await examine(client)).forward, ours.position
    if not (
        forward and forward.round < recovered_at(ours) and (rounds := await rounds_below(client, forward.round + 1))
    ):
        return
    collected = [round for round in await read_collected_rounds(checkout.client, at.store_id) if round <= at.round]
    erased, kept_since = await checkout.read(erased_through, None), at.time - ours.index.history_s
    dropped = Dropped(erased, max([0, *collected]), kept_since, ours.index.lineages)
    last = found.last_head or await kept_by_move(client, forward, rounds)
    is_ours = await checkout.read(lambda view: has_left(view, client.bucket.url, forward, last), None)
    if is_ours and not dropped.spares(forward.round) and dropped.is_held_by(rounds, last):
        await delete_dead_files(client, checkout.client, ours, lambda round: round <= forward.round)
        await client.delete([key for key in rounds if "/heads/" not in key])
        await client.delete([key for key in rounds if "/heads/" in key])  # last, since a rerun needs it
    else:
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
    for key, round in (await rounds_below(client, floor)).items():
        if round > opened_at or (round == opened_at and "/segments/" not in key):
            raise JoinRefused(
                f"{client.bucket.url} holds an unfinished copy from before the store was recovered, which may have "
                "erased values, so nothing was changed",
                advice=f"Choose a new prefix. Or, if you need nothing that is there, delete {names.LINEAGES} there.",
            )


async def rounds_below(client: BucketClient, floor: float, prefix: str = names.LINEAGES) -> dict[str, int]:
    """The objects that are named by such a round, with it."""
    keys = [entry.key for entry in await client.whole_listing(prefix)]
    return {key: round for key in keys if (round := names.round_of(key)) is not None and round < floor}


def recovered_at(head: Head) -> int:
    """The round of the recovery with which its history begins, or 0."""
    recoveries = [lineage.commit for lineage in head.index.lineages if lineage.cause == "recover"]
    return head.index.history_round if head.index.snapshots[0].reset_commit in recoveries else 0
