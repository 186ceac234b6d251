"""Opens the mirror that `head` names, and closes it once `head` names another."""

import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TYPE_CHECKING, Final

from bucketlog.bucket.client import BucketClient
from bucketlog.errors import Error
from bucketlog.local.copy import LocalCopy
from bucketlog.places.whereabouts import is_at, recall_whereabouts
from bucketlog.protocol.head import Head, MirrorInfo
from bucketlog.replica.replica import Replica
from bucketlog.tasks import Children, to_the_end

if TYPE_CHECKING:
    from bucketlog.replica.mirror.mirror import Mirror, PollHead
    from bucketlog.replica.narrow_follower import SectionFollower

_REOPEN_S: Final = 1.0


class MirrorChoice:
    def __init__(
        self,
        client: BucketClient,
        local: LocalCopy,
        replica: Replica,
        poll_head: "PollHead",
        confirm: Callable[[Head], Awaitable[None]],
        follower: "Callable[[], SectionFollower | None]",
    ) -> None:
        self._client = client
        self._local = local
        self._replica = replica
        self._poll_head, self._confirm, self._follower = poll_head, confirm, follower
        self._mirror: Mirror | None = None
        self._refused = b"", -math.inf  # a token for which none could be opened, and when to try again
        self._closing = Children()
        self._is_closed = False

    def current(self) -> "Mirror | None":
        header, mirror = self._replica.newest_header, self._mirror
        info = header.mirror if header and not self._is_closed else None
        if mirror and info and mirror.info.token == info.token:
            mirror.info = info
            return mirror
        if mirror:
            self._mirror = None
            self._closing.start(to_the_end(mirror.close()))
        if header and info and (info.token != self._refused[0] or self._client.env.now() >= self._refused[1]):
            self._refused = info.token, self._client.env.now() + _REOPEN_S
            with suppress(Error, OSError):  # whoever reads the copy next will meet it too
                self._mirror = self._open(info, header.position.lineage)
        return self._mirror

    def _open(self, info: MirrorInfo, lineage: bytes) -> "Mirror | None":
        """None at a backup or a copy. Its `head` names the original's mirror, whose rounds are not its own."""
        from bucketlog.protocol.mirroring import Mirroring, folder_in  # most stores have no mirror
        from bucketlog.replica.mirror.mirror import Mirror

        store, folder = self._client, self._local.folder
        home = known.home if (known := recall_whereabouts(folder)) else None
        if not (home and is_at(store.bucket, home, folder)):
            return None
        setting = Mirroring.of(self._local.shown_view() or self._local.view())
        if not setting.url or setting.token(lineage, home) != info.token:
            return None
        client = store.at(folder_in(setting.url, self._replica.store_id))
        return Mirror(
            store, client, setting.copies, info, self._replica, self._poll_head, self._confirm, self._follower
        )

    async def close(self) -> None:
        mirror, self._mirror, self._is_closed = self._mirror, None, True
        try:
            if mirror:
                await mirror.close()
        finally:
            await self._closing.close()
