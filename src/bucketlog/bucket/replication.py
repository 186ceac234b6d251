"""Refuses a bucket that has a twin. Each site judges conditions by its own copy, so two writers could both win."""

from collections.abc import Mapping
from typing import Final

from bucketlog.bucket.connection import Reply
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.errors import InvalidInput

REPLICATED: Final = "Replicated"  # the code of a refusal
_VARIABLE: Final = "BUCKETLOG_REPLICATION"
_JUDGED_KEYS: Final = "head", "probe/"  # every commit needs the first; others keep their mark after replication ends


class ReplicationGuard:
    def __init__(self, environ: Mapping[str, str]) -> None:
        self._vouched = environ.get(_VARIABLE, "")
        if self._vouched not in ("", "one-way", "ended"):
            raise InvalidInput(f"{_VARIABLE} must be one-way or ended, not {self._vouched[:40]!r}.")

    def refusal(self, key: str, reply: Reply) -> Unknown | None:
        status = reply.headers.get(b"x-amz-replication-status")
        if not status or not key.startswith(_JUDGED_KEYS) or self._vouched == "ended":
            return None
        if status == b"REPLICA":
            finding = "the bucket is a replica of another site's, and may be behind it"
        elif self._vouched or reply.headers.get(b"server") == b"AmazonS3":  # where one name is never two buckets
            return None
        else:
            finding = "the bucket is replicated to another site, and writers at the two would overwrite one another"
        return Unknown(Hint.DENIED, f"{finding}; see Replication in docs/storage.md", reply.status, REPLICATED)
