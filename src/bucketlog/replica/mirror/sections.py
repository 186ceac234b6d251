"""Reads a section from a mirror's copy of `head`, together with the short label that lies before it."""

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Fetched
from bucketlog.protocol.mirror_versions import KEPT_IDS, Label, short_label_in
from bucketlog.protocol.sections import LABEL_BYTES
from bucketlog.replica.mirror.copier import Copier
from bucketlog.replica.reader import Reply, Sent


class MirroredSections:
    """It stands in for `HeadRequests`. Its requests have no number, since none of them confirms anything."""

    def __init__(self, store: BucketClient, copier: Copier, token: bytes) -> None:
        self._store, self._copier, self._token = store, copier, token
        self.labels: dict[str, Label] = {}  # by the mirror's ETag, of the last few versions
        self.timeout_s = 0.0

    async def get(self, etag: str | None, start: int, length: int) -> tuple[Sent, Reply]:
        sent = Sent(0, *self._store.env.moment(), self._store.bucket)
        etag = etag if etag in self.labels else None
        reply = await self._copier.get(etag, start - LABEL_BYTES, self.timeout_s, LABEL_BYTES + length)
        if not isinstance(reply, Fetched):
            return sent, reply
        if label := short_label_in(reply.body, self._token):
            self.labels = dict([*self.labels.items(), (reply.etag, label)][-KEPT_IDS:])
        return sent, replace(reply, body=reply.body[LABEL_BYTES:])
