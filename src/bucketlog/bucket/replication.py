"""Each site of a replicated bucket judges conditions by its own copy, so two writers could both win.

Only a reply with an object's bytes is sure to bear the mark of replication: MinIO's 304s and answers to PUTs lack it.
"""

import math
from typing import Final

from bucketlog.bucket.http.connections import Reply
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.errors import InvalidInput
from bucketlog.protocol.names import HEAD

REPLICATED: Final = "Replicated"  # the code of a refusal
_JUDGED_KEYS: Final = HEAD, "probe/"  # every commit needs the first; others keep their mark after replication ends
_ONE_SITE_SERVERS: Final = b"AmazonS3", b"bucketlog-lab"  # where one name is never two buckets
_UNMARKED_FOR_S = 1.0


class ReplicationGuard:
    """Refuses what is marked, and knows which version of `head` was last seen not to be."""

    def __init__(self, vouched: str) -> None:
        if vouched not in ("", "one-way", "ended"):
            raise InvalidInput(f"BUCKETLOG_REPLICATION must be one-way or ended, not {vouched[:40]!r}.")
        self._vouched = vouched
        self._may_have_twin = False
        self._unmarked = "", -math.inf  # its ETag, and when

    def refusal_of(self, key: str, reply: Reply) -> Unknown | None:
        status = reply.headers.get(b"x-amz-replication-status")
        if not status or not key.startswith(_JUDGED_KEYS) or self._vouched == "ended":
            return None
        if status == b"REPLICA":
            finding = "the bucket is a replica of another site's, and may be behind it"
        elif self._is_one_site(reply):
            return None
        else:
            finding = "the bucket is replicated to another site, and writers at the two would overwrite one another"
        return Unknown(Hint.DENIED, f"{finding}; see Replication in docs/storage.md", reply.status, REPLICATED)

    def note_read(self, key: str, etag: str, reply: Reply) -> None:
        """Its bytes came, and were not refused."""
        if key == HEAD:
            self._may_have_twin, self._unmarked = not self._is_one_site(reply), (etag, reply.sent_at)

    def note_written(self, key: str, etag: str, reply: Reply) -> None:
        """Only a bucket that keeps versions can be replicated."""
        if key == HEAD:
            self._may_have_twin = not self._is_one_site(reply)
            if b"x-amz-version-id" not in reply.headers:
                self._unmarked = etag, reply.received_at

    def doubts(self, key: str, etag: str, now: float) -> bool:
        """Whether it takes a read to tell that this version is not replicated."""
        unmarked, seen_at = self._unmarked
        return key == HEAD and self._may_have_twin and (etag != unmarked or now - seen_at > _UNMARKED_FOR_S)

    def _is_one_site(self, reply: Reply) -> bool:
        return bool(self._vouched) or reply.headers.get(b"server") in _ONE_SITE_SERVERS
