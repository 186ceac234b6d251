"""Lets a transaction that other writes keep beating have them held back. It is only advice: preconditions decide.

A claim is a record that names a range of keys and a time, and its transaction's commit deletes it. Whoever builds
a round leaves out the writes to that range until then. Each write gives way only once, so none starves in its turn.
"""

from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress

import msgspec
from xxhash import xxh3_64_digest

from bucketlog.protocol.proposals import Proposal, Request
from bucketlog.protocol.records import SYSTEM, State, prefix_end

LONGEST_CLAIM_S = 10.0

_CLAIMS = SYSTEM + b"right-of-way/"


class Claimed(msgspec.Struct, frozen=True, array_like=True):
    start: bytes
    end: bytes
    until: float  # by the bucket's clock

    @property
    def key(self) -> bytes:
        return _CLAIMS + xxh3_64_digest(self.start).hex().encode()

    def stands_before(self, request: Request, attached: Collection[bytes]) -> bool:
        keys = [*request.changes(), *attached]
        # Two claimants could otherwise wait for each other.
        return not is_claimant(keys) and any(self.start <= key < self.end for key in keys)


def is_claimant(written_keys: Collection[bytes]) -> bool:
    return any(key.startswith(_CLAIMS) for key in written_keys)


def _claims_in(state: State) -> Iterator[Claimed]:
    for _, value, _ in state.scan(_CLAIMS, prefix_end(_CLAIMS)):
        with suppress(ValueError):  # or one bad record would stop every round, its own deletion included
            yield msgspec.json.decode(value, type=Claimed)


class RightOfWay:
    def __init__(self) -> None:
        self._gave_way_to: dict[bytes, Claimed] = {}  # by proposal

    def passing(
        self,
        proposals: Sequence[Proposal],
        state: State,
        now: float,
        attached_keys: Callable[[Proposal], Collection[bytes]] = lambda _: (),
    ) -> Sequence[Proposal]:
        if not (claims := [claim for claim in _claims_in(state) if 0 < claim.until - now < 2 * LONGEST_CLAIM_S]):
            self._gave_way_to.clear()
            return proposals
        before, self._gave_way_to = self._gave_way_to, {}
        for proposal in proposals:
            request, attached = proposal.request, attached_keys(proposal)
            ahead = (claim for claim in claims if request and claim.stands_before(request, attached))
            if claim := before.get(proposal.id) or next(ahead, None):
                self._gave_way_to[proposal.id] = claim
        return [proposal for proposal in proposals if self._gave_way_to.get(proposal.id) not in claims]
