"""Deletes the posts that a combiner has finished with, so that listings stay short. Collection takes the rest.

A post that is deleted too soon costs only time, since its writer posts again.
"""

import asyncio
from collections import deque
from collections.abc import Callable

from bucketlog.bucket.interface import Unknown
from bucketlog.protocol import names
from bucketlog.writer.inbox.place import Inbox

_MOST_KEPT = 10_000
_GAPS_AFTER_FAILURE = 8
_PROMPT_GAP_S, _PROMPT_KEYS = 0.025, 1000  # where each listing has all that is left
_GAP_S, _MOST_KEYS = 0.25, 250  # elsewhere each key counts as one of S3's 3,500 writes a second,
_WRITES_A_GAP = 600  # so deletes get only what posts leave of this
_MOST_DELETES = 4  # under way at once


class Cleaner:
    def __init__(self, inbox: Inbox, is_finished: Callable[[str], bool], round: Callable[[], int]) -> None:
        self._inbox = inbox
        self._is_finished, self._round = is_finished, round
        self._keys: deque[str] = deque(maxlen=_MOST_KEPT)
        self._unfinished: list[str] = []  # taken out of those, until the log has passed this round
        self._unfinished_round = self._arrivals = self._deletes = 0
        self._has_failed = False
        self.is_combiners = False  # a deputy's only forgets them

    def note(self, key: str) -> None:
        """A post that has been read, or need not be."""
        self._keys.append(key)
        self._arrivals += 1

    async def run(self) -> None:
        async with asyncio.TaskGroup() as deletes:
            while True:
                gap_s = _GAP_S if self._inbox.can_skip else _PROMPT_GAP_S
                if self._has_failed:
                    await asyncio.sleep(_GAPS_AFTER_FAILURE * gap_s)
                self._arrivals, self._has_failed = 0, False
                await asyncio.sleep(gap_s)
                most = min(_MOST_KEYS, _WRITES_A_GAP - self._arrivals) if self._inbox.can_skip else _PROMPT_KEYS
                if self._deletes < _MOST_DELETES and (keys := self._take(most)) and self.is_combiners:
                    self._deletes += 1
                    deletes.create_task(self._delete(keys))

    def _take(self, most: int) -> list[str]:
        taken: list[str] = []
        if self._unfinished_round != self._round():
            self._keys += self._unfinished
            self._unfinished, self._unfinished_round = [], self._round()
        while self._keys and len(taken) < most:
            if not self._is_finished(key := self._keys.popleft()):
                self._unfinished.append(key)
            elif names.round_of(key) is not None:  # or it is not ours to delete
                taken.append(key)
        return taken

    async def _delete(self, keys: list[str]) -> None:
        if isinstance(await self._inbox.delete(keys), Unknown):
            self._has_failed = True
            self._keys += keys
        self._deletes -= 1
