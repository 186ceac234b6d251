"""A copy of the store is never begun among objects that bucketlog did not write."""

import re

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.traits import TRAITS
from bucketlog.protocol import names
from bucketlog.protocol.files import stem_in
from bucketlog.recovery.head_status import occupied

_FIXED_KEYS = names.HEAD, TRAITS, names.TRAIL, names.ANCHOR, names.BELL, names.SPOT_CHECK, *names.GUARDS
# Nothing is deleted by this pattern, so it need not be exact.
_PASSING_KEYS = re.compile(r"([a-z]+/)?probe/[0-9a-f]{24}.*|leases/watchers|census/[0-9]{12}-.*|runners/[0-9]{15}/.*")


async def require_no_strangers(client: BucketClient) -> None:
    async for entries in client.pages(""):
        if strangers := [entry.key for entry in entries if not _is_ours(entry.key)]:
            raise occupied(client.bucket, f"objects that bucketlog did not write, such as {strangers[0]!r}")


def _is_ours(key: str) -> bool:
    patterns = names.SHARED_OUTPUT, names.LINEAGE_NOTE, names.EARLIER_HEAD, names.RECOVERY_CLAIM, _PASSING_KEYS
    is_named_by_round = names.round_of(key) is not None or stem_in(key) is not None
    return key in _FIXED_KEYS or is_named_by_round or any(each.fullmatch(key) for each in patterns)
