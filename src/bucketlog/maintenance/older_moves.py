"""The moves of older releases left no record. The messages of their commits say where to look for them."""

import re
from contextlib import aclosing
from pathlib import Path
from typing import NamedTuple

from msgspec import json

from bucketlog.bucket.client import Missing, logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, HistoryGone, Unavailable
from bucketlog.history.commits import CommitLog, Query
from bucketlog.places.departures import NOTED_PLACES, OLDER_MOVES, recorded_places, recording_noted
from bucketlog.protocol.places import Home
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import State, prefix_end
from bucketlog.recovery.head_status import examine

_MESSAGE = re.compile(r"move from (s3://.+?) to (s3://.+?)(?:: |$)")  # the mover's own message may follow
_OPENING_S = 3600.0  # a move opens its place this soon after it has made the home


def _named_in_records(state: State) -> dict[str, str]:
    records = state.scan(OLDER_MOVES, prefix_end(OLDER_MOVES))
    return dict(json.decode(value, type=tuple[str, str]) for _, value, _ in records)


class Moves(NamedTuple):
    """Where the store went from each place that the history names, or did."""

    found: dict[str, str]  # on this server
    unanswered: dict[str, str]

    def noting(self, state: State, folder: Path) -> Request | None:
        """Those that did not answer are kept for another try, since a collection may drop their commits."""
        request, kept = recording_noted(state, folder, self.found), _named_in_records(state)
        for step in sorted(self.unanswered.items()):
            if step[0] not in kept:
                request = request or Request(message=NOTED_PLACES)
                request.writes.keys.append(OLDER_MOVES + step[0].encode())
                request.writes.values.append(json.encode(step))
        return request


async def unrecorded_moves(checkout: Checkout, home: Home) -> Moves:
    steps, unanswered, named = {}, {}, await _named_in_history(checkout, home)
    named = await checkout.read(_named_in_records, None) | named  # afterwards, since a collection may come between
    for url in sorted(named.keys() - await checkout.read(recorded_places, None)):
        async with aclosing(checkout.client.at(url)) as left:
            left.patience_s /= 3
            try:
                found = await examine(left)
            except Unavailable:  # it may be another server's
                logger.warning("%s, which the store has left, did not answer. A recovery may not check it.", url)
                unanswered[url] = named[url]
                continue
        if found.store_id == checkout.store_id and found.forward and found.forward.endpoint is None:
            steps[url] = found.forward.url
        elif found.store_id is None:  # a rollback can fill an emptied place again
            steps[url] = named[url]
    return Moves(steps, unanswered)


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
