"""The n-th recovery of a place counts only once it owns the create-only `lineages/recoveries/n`.

Its swap cannot tell that another recovery has landed meanwhile, if `head` was then lost again. But both found the same
number free before they looked at `head`, and only one can have it. The claim follows the swap, so that a recovery which
never lands takes no number.
"""

from bucketlog.bucket.client import BucketClient, DamagedObject
from bucketlog.bucket.interface import CREATE
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, unwrap_first, wrap
from bucketlog.protocol.places import forward_in
from bucketlog.protocol.position import Position

_ROTTED = b"rotted"


def claim_of(recovered: Position) -> bytes:
    """Of a recovery at that place. One that goes elsewhere claims its number with the forwarding address."""
    return wrap(Kind.CENSUS, recovered.store_id, recovered.lineage, b"")


async def claim(client: BucketClient, number: int, body: bytes) -> bytes:
    """The claim that has the number from now on."""
    is_taken = await client.swap(names.recovery_claim(number), body, CREATE)
    return await _read(client, number) if is_taken else body


async def find_claim(client: BucketClient, number: int) -> bytes | None:
    return await _read(client, number) if number and await client.listed(names.recovery_claim(number)) else None


async def _read(client: BucketClient, number: int) -> bytes:
    def checked(data: bytes) -> bytes:
        if not forward_in(data):
            unwrap_first(Kind.CENSUS, data)
        return data

    try:
        return await client.read(names.recovery_claim(number), checked)
    except DamagedObject:
        return _ROTTED
