"""Listens at the store's inbox and at its mirror's, as if they were one.

Writers post to the mirror only while `head` says that the combiner hears it, and post to the store's if that fails.
So trouble with the mirror's inbox never makes a process unfit for the role.
"""

import asyncio
from collections.abc import Callable, Container

from bucketlog.bucket.client import BucketClient
from bucketlog.protocol.head import CombinerInfo
from bucketlog.tasks import Children, Flag
from bucketlog.writer.inbox.listener import Listener
from bucketlog.writer.inbox.place import Inbox
from bucketlog.writer.policy.vocabulary import Heard, InboxMode


class MirroredListener(Listener):
    def __init__(
        self,
        client: BucketClient,
        inbox: Inbox,
        mirror: Callable[[], BucketClient | None],
        store_id: bytes,
        own_posts: Container[str],
        children: Children,
        arrived: Flag,
    ) -> None:
        super().__init__(client, inbox, store_id, own_posts, children, arrived)
        self._mirror = mirror
        self._heard_mirror: BucketClient | None = None
        self._second: Listener | None = None
        self._second_lasts: asyncio.Task[None] | None = None

    def listen(self, inbox_mode: InboxMode, info: CombinerInfo) -> None:
        self.is_fallback = info.hears_mirror and self.hears_mirror
        super().listen(inbox_mode, info)
        if self.is_serving and (mirror := self._mirror()) is not self._heard_mirror:
            self._turn_to(mirror)
        if second := self._kept_up():
            second.listen(inbox_mode, info)

    @property
    def hears_mirror(self) -> bool:
        return self._second is not None and self._second.hears

    @property
    def is_deaf_to_mirror(self) -> bool:
        return self._second is not None and self._second._is_deaf(self._env.now())

    def heard(self, now: float, extra_s: float) -> Heard:
        heard = super().heard(now, extra_s)
        if not (second := self._kept_up()):
            return heard
        also = second.heard(now, extra_s)
        return heard._replace(
            crowd=max(heard.crowd, also.crowd),
            is_unread=heard.is_unread or also.is_fetching,
            is_fetching=heard.is_fetching or also.is_fetching,
        )

    def _kept_up(self) -> Listener | None:
        if second := self._second:
            second.recent, second.first_round = self.recent, self.first_round
        return second

    def _turn_to(self, mirror: BucketClient | None) -> None:
        if self._second_lasts:
            self._second_lasts.cancel()
        self._heard_mirror, self._second = mirror, None
        if mirror:
            children = Children()
            self._second_lasts = self._children.start(_until_cancelled(children))
            self._second_lasts.add_done_callback(lambda _: children.cancel())  # it may never have begun
            self._second = Listener(
                self._client,
                Inbox.of_mirror(mirror, self._client),
                self._store_id,
                self._own_posts,
                children,
                self._arrived,
            )
            self._second.room, self._second.on_post = self.room, self.on_post


async def _until_cancelled(children: Children) -> None:
    try:
        await asyncio.Event().wait()
    finally:
        await children.close()
