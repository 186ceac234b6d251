"""A reader that holds only a commit's note can find one key in its attachment, by ranges that are all checked."""

from bisect import bisect_left

import pytest
from support.upkeep import head_of
from xxhash import xxh3_64_intdigest

from bucketlog.protocol.encoding import expand, unpack
from bucketlog.protocol.pages import Pages
from bucketlog.protocol.records import Writes
from bucketlog.protocol.tables import POINTER, IndexPage, passing
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def follow(data, pointers, number=0):
    offset, size, checksum = POINTER.unpack_from(pointers, number * POINTER.size)
    piece = data[offset : offset + size]
    assert xxh3_64_intdigest(piece) == checksum
    return piece


@pytest.mark.parametrize("count", [501, 2500, 40_000], ids=["judged in its round", "judged ahead", "very large"])
@virtual
async def test_the_note_leads_to_the_filter_and_to_each_page(count):
    with World() as world:
        db = (await world.start("a", follow=False)).db
        await db.commit(put={f"k{n * 7 % count}": "x" * 140 for n in range(count)})
        [(_, note)] = head_of(world).frames[-1].commit_notes()
        index = unpack(follow(data := world.bucket.read(note.attachment), note.outline.index), IndexPage)
        filter = memoryview(follow(data, index.filter)).cast("I")
        for key in (b"k%d" % n for n in range(0, count, count // 100)):
            page = unpack(expand(follow(data, index.pointers, bisect_left(index.last_keys, key))), Writes)
            assert key in page.keys and passing([filter], key)
        assert sum(bool(passing([filter], b"k%d." % n)) for n in range(1000)) < 40


@virtual
async def test_a_checkout_decodes_a_middling_attachment_once_and_not_at_each_read(monkeypatch):
    with World() as world:
        db = (await world.start("a", follow=False)).db
        await db.commit(put={f"k{n}": "x" * 140 for n in range(1000)})
        for has_read in False, True:
            if has_read:
                monkeypatch.setattr(Pages, "page", None)
            assert all([await db.get(f"k{n}") for n in range(0, 1000, 7)])
