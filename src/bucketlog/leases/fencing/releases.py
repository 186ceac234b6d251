"""How the log shows that a block's lease was still held as the block ended, which lets its work go.

The answer to the release usually tells. But that answer may be lost, and an async release needs its event loop, which
may be blocked on the very write that waits for it. So the holder notes what it is releasing, and anyone asks the log.
"""

import asyncio
import math
from contextlib import aclosing, suppress
from typing import Final

from msgspec import Struct

from bucketlog.bucket.timekeeping import SURE_SHARE
from bucketlog.checkout import Checkout
from bucketlog.environment import Environment
from bucketlog.errors import Error, HistoryGone, Unavailable
from bucketlog.leases.grants import JOB_LEASES, Grant, ends_by_break, read_grant
from bucketlog.leases.notes import Stamp
from bucketlog.local.view import LocalView
from bucketlog.protocol.frames import Frame, Verdict
from bucketlog.protocol.records import version_of

_LOOK_S: Final = 0.01  # a write may wait on any loop, or in another process
_ASK_EVERY_S: Final = 1.0
_LONGEST_WAIT_S: Final = 120.0
_DATES_ERROR_S: Final = 2.0  # two readings of the bucket's date, which is in whole seconds


class Release(Struct, frozen=True):
    """The closing of a grant by its holder, whose block has ended ahead of its deadline."""

    grant: Grant
    open_at_round: int  # no break of it is in that round or before
    stamp: Stamp
    ended_at: float = 0.0  # the block, on the stamp's clock
    write_ids: tuple[bytes, ...] = ()

    @property
    def ends_job(self) -> bool:
        """Then nothing but that commit lets the work go, since without it the job is to run again."""
        return self.grant.name.startswith(JOB_LEASES)

    def is_in_time(self, env: Environment) -> bool:
        return self.stamp.boot_id == env.boot_id() and self.stamp.has_time(env.now(), env.wall_time())

    async def was_held(self, checkout: Checkout, view: LocalView) -> bool | None:
        """None if only the holder can yet tell. The view must have been current after the block ended."""
        if (found := read_grant(view, self.grant.name)) and found.token == self.grant.token:
            return False if found.generation != self.grant.generation else None if self.ends_job else True
        if self.ends_job or self.is_in_time(checkout.env):
            # Asking about an id cancels it if it is undecided, which does no harm once the grant is gone.
            decisions = [await checkout.outcome(id) for id in self.write_ids]
            return any(it and it.verdict is Verdict.COMMITTED for it in decisions) or None
        with suppress(HistoryGone):
            is_broken, frame = await find_ending(checkout, view, self.grant, self.open_at_round)
            if frame and not is_broken:
                own = frame.decisions_on(set(self.write_ids))
                # The holder's clock may have stood still, so only the dates can put a takeover after the block.
                return any(it.verdict is Verdict.COMMITTED for it in own) or self._came_before(frame.time, checkout)
        return False

    def _came_before(self, date: float, checkout: Checkout) -> bool:
        """It goes by the bucket's newest date, since a machine whose clocks have stood still doubts that one."""
        env, present = checkout.env, checkout.client.bucket.time() or checkout.client.time()
        ended_by = present - (env.now() - self.ended_at) * SURE_SHARE
        return self.stamp.boot_id != env.boot_id() or ended_by + _DATES_ERROR_S < date


async def find_ending(
    checkout: Checkout, view: LocalView, grant: Grant, open_at_round: int
) -> tuple[bool, Frame | None]:
    """Whether a grant that the view no longer shows was broken, and the round that ended it, if any says so."""
    async with aclosing(checkout.rounds(open_at_round, view.position.round)) as batches:
        async for frames in batches:  # a takeover may have followed the break
            for frame in frames:
                if (is_broken := ends_by_break(await checkout.changes_in(frame), grant)) is not None:
                    return is_broken, frame
    return False, None


class ReleaseWait:
    """The wait of a refused write. `key` and `generation` are its fence for the lease that is being released."""

    def __init__(self, checkout: Checkout, key: bytes, generation: int) -> None:
        self._checkout, self._key, self._generation = checkout, key, generation
        self._began_at, self._asked_at = checkout.env.now(), -math.inf
        self.is_still_granted = False  # so the log refused the write for some other lease

    @property
    def is_over(self) -> bool:
        return self._checkout.env.now() > self._began_at + _LONGEST_WAIT_S

    async def was_held(self, release: Release | None) -> bool | None:
        """It pauses first. After None, call again with what the holder then says."""
        await asyncio.sleep(_LOOK_S)
        if (now := self._checkout.env.now()) > self._asked_at + _ASK_EVERY_S:
            self._asked_at = now
            try:
                view, version = await self._checkout.read(lambda view: (view, version_of(view, self._key)), 0)
                self.is_still_granted = version == self._generation
                return await release.was_held(self._checkout, view) if release else None
            except Error as error:
                if isinstance(error, Unavailable) and release and not release.ends_job:  # an outage is no loss
                    raise self._checkout.client.nothing_written() from error
        return None
