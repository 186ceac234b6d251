"""What a narrow checkout does while it fills a gap that its sections no longer cover. It changes nothing on disk."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Final

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Unknown
from bucketlog.protocol.head import Head, HeadHeader
from bucketlog.protocol.position import Position
from bucketlog.replica.narrow_reader import Heard, SectionReader

IndexBy = Callable[[HeadHeader], Awaitable[Head | None]]

_LAYERS_WAITED: Final = 2  # then nobody is making them


class Aside:
    """It goes on reading the sections meanwhile. On a slow link, each filling would otherwise leave a new gap."""

    def __init__(self, client: BucketClient, reader: SectionReader, index_by: IndexBy, header: HeadHeader) -> None:
        self._client, self._tuning = client, client.env.tuning
        self._reader, self._index_by = reader, index_by
        self._start = self._newest = header
        self._beat_s = max(self._tuning.quickest_poll_s, self._tuning.section_keep_s / 3)
        self.heard: list[Heard] = []  # consecutive, from `_start`
        self._is_broken = False

    async def keep_reading(self) -> None:
        while not self._is_broken:
            await asyncio.sleep(self._beat_s)
            if isinstance(heard := await self._reader.read(self._newest.position), Heard):
                self._newest = heard.header
                if heard.rounds is None:
                    self._start, self.heard = heard.header, []
                else:
                    self.heard.append(heard)
            else:
                self._is_broken = not isinstance(heard, Unknown)

    async def is_layer_worth_a_wait(self) -> bool:
        """Whether the log since the newest snapshot is too long to chase."""
        if self._is_broken or (head := await self._index_by(self._newest)) is None:
            return False
        log_bytes = head.position.log_bytes - head.index.snapshots[-1].position.log_bytes
        return head.index.takes_layers(self._tuning) and log_bytes > 2 * self._tuning.layer_log_bytes

    async def next_layer(self, shown: Position) -> Head | None:
        """An index whose newest snapshot lies among the rounds that it holds, and whose segments go on from `shown`."""
        env, every_s = self._client.env, self._tuning.layer_every_s
        give_up_at = env.now() + _LAYERS_WAITED * every_s
        while env.now() < give_up_at and not self._is_broken:
            due_s = 0.0
            if head := await self._index_by(self._newest):
                newest, segments = head.index.snapshots[-1], head.index.segments
                is_sealed = any(ref.first_round <= shown.round + 1 <= ref.last_round for ref in segments)
                if is_sealed and newest.position.round >= self._start.position.round:
                    return head
                due_s = min(every_s, newest.time + every_s - head.position.time)
            for _ in range(max(1, int(due_s / self._beat_s))):
                await asyncio.sleep(self._beat_s)
                self._client.note_progress(f"sections {self._newest.position.round}")  # a read waits while they come
        return None
