"""For tests of spares, and of older stores that did not wait for them."""

from msgspec.structs import replace

from bucketlog.protocol import names
from bucketlog.protocol.frames import Note
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.places import FIRST_ANCHOR
from bucketlog.protocol.proposals import new_id
from bucketlog.protocol.records import Writes
from bucketlog.protocol.segments import encode_segment


async def older_store(world, *machines):
    """Gives checkouts, in step, of a store of format 3 that has the record "first", and does not wait for spares."""
    founder = world.machine("founder").new_node()
    await founder.run(founder.init())
    older_put(world, "first")
    return [await world.start(name, follow=False) for name in machines]


def older_put(world, key, has_spare=True):
    """Saves a new record, as such a store's writer did."""
    bucket = world.bucket
    head, writes = HeadBytes(bucket.read(names.HEAD)).whole(), Writes([key.encode()], [b"1"])
    id, tuning = new_id(head.position.round, 1, bucket.random), world.machine("founder").nodes[0].env.tuning
    new = head.then_noting(id, Note(), head.index, bucket.time(), tuning, added=writes)
    bucket.write(names.HEAD, replace(new, format=3, index=replace(head.index, waits_for_spares=False)).encode())
    if has_spare:
        spare = names.spare((at := new.position).lineage, at.round, at.chain)
        bucket.write(spare, encode_segment(spare, at.store_id, new.unsealed())[1])


def roll_back_unnoticed(bucket, head):
    """Put that `head` back, and remove what would show it up, so that a writer which knows no better goes on."""
    bucket.write(names.HEAD, head)
    bucket.write(names.ANCHOR, FIRST_ANCHOR)
    bucket.delete(names.spare_after(HeadBytes(head).header.position))
