"""Keeps a reader that outlives its local copy, as after `join --set-aside`, from going on in another history."""

from bucketlog.checkout import Checkout
from bucketlog.errors import Diverged, HistoryGone
from bucketlog.protocol.position import Position

_ADVICE = "Read the records afresh."


class Footing:
    """One copy only ever holds one history. So a reader needs proof only once the folder holds another copy."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._copy, self._position = checkout.local.identity()

    @property
    def is_firm(self) -> bool:
        return self._checkout.local.identity()[0] == self._copy

    async def require(self, reached: Position | None = None) -> None:
        """Raises unless the log still has all that the reader rests on, which from now on includes `reached`."""
        positions = [position for position in (self._position, reached) if position]
        while (copy := self._checkout.local.identity()[0]) != self._copy:
            for position in positions:
                await self._require_in_log(position)
            self._copy = copy
        self._position = max(positions, key=lambda position: position.round, default=None)

    async def _require_in_log(self, position: Position) -> None:
        head, problem = await self._checkout.head(), "The local copy was replaced during this read, and the bucket"
        try:
            is_proven = await self._checkout.is_proven_prefix(position, head)
        except Diverged as error:
            raise Diverged(f"{problem} has another history up to commit {position.commit}", advice=_ADVICE) from error
        if not is_proven:
            raise HistoryGone(f"{problem} no longer keeps the history at commit {position.commit}", advice=_ADVICE)
