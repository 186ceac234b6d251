"""The moves of older releases left no record. The messages of their commits say where to look for them."""

import re
from contextlib import aclosing

from msgspec import json

from bucketlog.bucket.client import Missing, logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, HistoryGone, Unavailable
from bucketlog.history.commits import CommitLog, Query
from bucketlog.places.departures import OLDER_MOVES, recorded_places
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.places import Home
from bucketlog.protocol.records import State, Writes, prefix_end
from bucketlog.resets.head_status import examine

_MESSAGE = re.compile(r"move from (s3://.+?) to (s3://.+?)(?:: |$)")  # the mover's own message may follow
_OPENING_S = 3600.0  # a move opens its place this soon after it has made the home


class DroppedMoves:
    """Keeps what a collection would drop of them. It asks no former place, so none can hold it up."""

    def __init__(self) -> None:
        self._by_commit: dict[int, tuple[str, str]] = {}

    def add(self, frame: Frame) -> None:
        if frame.decision_count == 1 and not (frame.change_count or frame.is_reset or frame.has_attachments):
            for commit, note in frame.commit_notes():
                if move := _MESSAGE.match(note.message):
                    self._by_commit[commit] = move[1], move[2]

    def noting(self, state: State) -> list[Writes]:
        recorded = recorded_places(state) if self._by_commit else set()
        return [
            Writes([OLDER_MOVES + b"%020d" % commit], [json.encode(step)])
            for commit, step in self._by_commit.items()
            if step[0] not in recorded
        ]


def _named_in_dropped(state: State) -> dict[str, str]:
    records = state.scan(OLDER_MOVES, prefix_end(OLDER_MOVES))
    return dict(json.decode(value, type=tuple[str, str]) for _, value, _ in records)


async def unrecorded_moves(checkout: Checkout, home: Home) -> dict[str, str]:
    """Where the store went from each place on this server that the history names, or did."""
    steps, named = {}, await _named_in_history(checkout, home)
    named = await checkout.read(_named_in_dropped, None) | named  # afterwards, since a collection may come between
    for url in sorted(named.keys() - await checkout.read(recorded_places, None)):
        async with aclosing(checkout.client.at(url)) as left:
            left.patience_s /= 3
            try:
                found = await examine(left)
            except Unavailable:  # it may be another server's
                logger.warning("%s, which the store has left, did not answer. A recovery may not check it.", url)
                continue
        if found.store_id == checkout.store_id and found.forward and found.forward.endpoint is None:
            steps[url] = found.forward.url
        elif found.store_id is None:  # a rollback can fill an emptied place again
            steps[url] = named[url]
    return steps


async def _named_in_history(checkout: Checkout, home: Home) -> dict[str, str]:
    steps, log = dict[str, str](), CommitLog(checkout, Query(until=abs(home.id) + _OPENING_S, brief=True))
    try:
        while commits := await log.next_batch():
            moves = (_MESSAGE.match(each.message) for each in commits if not each.count)
            steps = {move[1]: move[2] for move in moves if move} | steps  # a place's last move leads on to here
    except HistoryGone:
        pass
    except (Missing, Corrupt, Unavailable) as error:  # damage to the history must not stop an upgrade
        logger.warning(
            "If an older release ever moved this store, run `bucketlog upgrade` again once its history can be read. %s",
            error,
        )
    return steps
