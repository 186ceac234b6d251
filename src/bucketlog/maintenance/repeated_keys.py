"""Release 0.2.0 let a very large commit repeat a key, and its digest counts the last value.

An older release that wrote such a key again took an earlier value out of the digest, which is then wrong. The upgrade
puts it right, but only if those values explain the error exactly. Any other error may be damage.
"""

from collections import defaultdict
from contextlib import aclosing, suppress
from functools import partial
from typing import Final

from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, HistoryGone
from bucketlog.local.view import digest_of
from bucketlog.protocol.frames import attachment_payload
from bucketlog.protocol.head import Head
from bucketlog.protocol.pages import Pages
from bucketlog.protocol.records import DIGEST_MODULUS, record_hash
from bucketlog.stored_log.rounds import read_rounds

_MOST_SUMS: Final = 1 << 18


async def digest_error(checkout: Checkout, head: Head) -> int:
    """What must be added to the digest. No base can be made while it is wrong, so the log still has the cause."""
    if head.index.base.checksum or not checkout.is_whole:  # format 3 made that base
        return 0
    errors = {0}
    with suppress(Corrupt, HistoryGone):  # damage to the history must not stop an upgrade
        for of_one_key in await _possible_errors(checkout, head):
            if len(errors) < _MOST_SUMS:
                errors |= {(total + error) % DIGEST_MODULUS for total in errors for error in of_one_key}
    if len(errors) == 1:
        return 0
    view = checkout.local.view()
    recounted = await checkout.env.offload(partial(digest_of, view))
    error = (int.from_bytes(recounted) - int.from_bytes(view.position.digest)) % DIGEST_MODULUS
    return error if error in errors else 0


async def _possible_errors(checkout: Checkout, head: Head) -> list[list[int]]:
    found, client = [], checkout.client
    async with aclosing(read_rounds(client, head, head.index.base.position.round, head.position.round)) as batches:
        async for frames in batches:
            for commit, note in (each for frame in frames if frame.has_attachments for each in frame.commit_notes()):
                if note.attachment and not (note.outline and note.outline.index):
                    payload = await client.read(note.attachment, partial(attachment_payload, checkout.store_id))
                    found += await checkout.env.offload(partial(_errors_in, payload, commit))
    return found


def _errors_in(payload: bytes, commit: int) -> list[list[int]]:
    terms = defaultdict(list)
    if pages := Pages.decode(payload):
        for key, value in zip((writes := pages.whole()).keys, writes.values, strict=True):
            terms[key].append(record_hash(key, value, commit) if value else 0)
    return [[term - last for term in earlier] for *earlier, last in terms.values() if earlier]
