"""How a write waits to hear that a release found its lease still held, which lets the write go.

An async release needs its event loop, which may be blocked on that very write. The write then asks the log.
"""

import asyncio
from contextlib import suppress
from typing import Final

from msgspec import Struct

from bucketlog.checkout import Checkout
from bucketlog.environment import Environment
from bucketlog.errors import Error
from bucketlog.leases.grants import read_grant
from bucketlog.leases.notes import Stamp

_LOOK_S: Final = 0.01  # a write may wait on any loop, or in another process
_OVERDUE_S: Final = 1.0
_LONGEST_WAIT_S: Final = 120.0


class Release(Struct, frozen=True):
    """A `db.lease` as it was when its block ended."""

    name: str
    token: str
    lineage: str
    stamp: Stamp

    def is_in_time(self, env: Environment) -> bool:
        return self.stamp.boot_id == env.boot_id() and self.stamp.has_time(env.now(), env.wall_time())


class ReleaseWait:
    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._began_at = self._asked_at = checkout.env.now()
        self._is_broken = False  # so the release will fail

    @property
    def is_over(self) -> bool:
        return self._is_broken or self._checkout.env.now() > self._began_at + _LONGEST_WAIT_S

    async def finds(self, release: Release | None) -> bool:
        """Pauses, and says whether the log shows it done. If not, look again at what the holder says."""
        await asyncio.sleep(_LOOK_S)
        if release and (now := self._checkout.env.now()) > self._asked_at + _OVERDUE_S:
            self._asked_at = now
            with suppress(Error):
                return await self._is_in_log(release)
        return False

    async def _is_in_log(self, release: Release) -> bool:
        """In one lineage, nobody but the holder removes a grant before its deadline: a break only marks it."""
        grant, at = await self._checkout.read(lambda view: (read_grant(view, release.name), view.position), 0)
        is_gone = grant is None or grant.token != release.token
        self._is_broken = grant is not None and not is_gone and grant.broken_by is not None
        return is_gone and at.lineage.hex() == release.lineage and release.is_in_time(self._checkout.env)
