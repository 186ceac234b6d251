"""How a write waits to hear that a release found its lease still held, which lets the write go.

An async release needs its event loop, which may be blocked on that very write. So the holder notes the ids under
which it sends the release, and the write asks the log what became of them.
"""

import asyncio
import math
from contextlib import suppress
from typing import Final

from msgspec import Struct

from bucketlog.checkout import Checkout
from bucketlog.environment import Environment
from bucketlog.errors import Error
from bucketlog.leases.grants import read_grant
from bucketlog.leases.notes import Stamp
from bucketlog.local.view import LocalView
from bucketlog.protocol.frames import Verdict
from bucketlog.protocol.records import version_of

_LOOK_S: Final = 0.01  # a write may wait on any loop, or in another process
_ASK_EVERY_S: Final = 1.0
_LONGEST_WAIT_S: Final = 120.0


class Release(Struct, frozen=True):
    """The closing of a grant by its holder, which will let its block's work go."""

    name: str
    token: str
    stamp: Stamp
    write_ids: tuple[bytes, ...] = ()

    def is_in_time(self, env: Environment) -> bool:
        return self.stamp.boot_id == env.boot_id() and self.stamp.has_time(env.now(), env.wall_time())


class ReleaseWait:
    """The wait of a refused write. `key` and `generation` are its fence for the lease that is being released."""

    def __init__(self, checkout: Checkout, key: bytes, generation: int) -> None:
        self._checkout, self._key, self._generation = checkout, key, generation
        self._began_at, self._asked_at = checkout.env.now(), -math.inf
        self._is_broken = False  # so the release will fail
        self.is_still_granted = False  # so the log refused the write for some other lease

    @property
    def is_over(self) -> bool:
        return self._is_broken or self._checkout.env.now() > self._began_at + _LONGEST_WAIT_S

    async def finds(self, release: Release | None) -> bool:
        """Whether the log shows it saved. If not, it pauses: call again with what the holder then says."""
        await asyncio.sleep(_LOOK_S)
        if (now := self._checkout.env.now()) > self._asked_at + _ASK_EVERY_S:
            self._asked_at = now
            with suppress(Error):
                # Asking about an id cancels it if it is undecided, which does no harm once the grant is gone.
                if await self._checkout.read(lambda view: self._is_gone(view, release), 0) and release:
                    return any([await self._is_saved(id) for id in release.write_ids])
        return False

    def _is_gone(self, view: LocalView, release: Release | None) -> bool:
        self.is_still_granted = version_of(view, self._key) == self._generation
        if release and (grant := read_grant(view, release.name)) and grant.token == release.token:
            self._is_broken = grant.broken_by is not None
            return False
        return True

    async def _is_saved(self, id: bytes) -> bool:
        decision = await self._checkout.outcome(id)
        return decision is not None and decision.verdict is Verdict.COMMITTED
