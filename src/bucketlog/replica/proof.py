"""Which of a checkout's claims are in the log that a restore follows. `local/claims.py` has the rule."""

from collections.abc import Awaitable, Callable, Iterable

from bucketlog.local.claims import Claim


class Proof:
    def __init__(self, require: Callable[[Claim], Awaitable[None]], proved: Iterable[Claim | None] = ()) -> None:
        """`require` raises unless the restore may pass that claim."""
        self._require = require
        self.proved = {claim for claim in proved if claim}

    async def extend(self, claims: Iterable[Claim]) -> None:
        for claim in claims:
            await self._require(claim)
            self.proved.add(claim)
