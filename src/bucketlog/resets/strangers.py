"""A copy of the store is never begun among objects that bucketlog did not write."""

import re

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.traits import TRAITS
from bucketlog.protocol import names
from bucketlog.resets.head_status import occupied

_FIXED_KEYS = names.HEAD, TRAITS, names.TRAIL, names.ANCHOR, names.BELL, names.SPOT_CHECK, *names.GUARDS
# Nothing is deleted by this pattern, so it need not be exact.
_PASSING_KEYS = re.compile(r"([a-z]+/)?probe/[0-9a-f]{24}.*|leases/watchers|census/[0-9]{12}-.*|runners/[0-9]{15}/.*")


async def require_no_strangers(client: BucketClient) -> None:
    async for entries in client.pages(""):
        if strangers := [entry.key for entry in entries if not _is_ours(entry.key)]:
            raise occupied(client.bucket, f"objects that bucketlog did not write, such as {strangers[0]!r}")


def _is_ours(key: str) -> bool:
    is_named = names.round_of(key) is not None or names.SHARED_OUTPUT.fullmatch(key) or _PASSING_KEYS.fullmatch(key)
    return key in _FIXED_KEYS or bool(
        is_named or names.LINEAGE_NOTE.fullmatch(key) or names.EARLIER_HEAD.fullmatch(key)
    )
