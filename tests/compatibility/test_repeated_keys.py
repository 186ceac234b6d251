"""Release 0.2.0 let a very large commit repeat a key. Its digest counts the last value."""

import pytest
from msgspec.structs import replace
from support.upkeep import head_of

from bucketlog import Conflict
from bucketlog.api.database import checkout_of
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.encoding import pack
from bucketlog.protocol.outlines import AttachmentOutline
from bucketlog.protocol.pages import Pages
from bucketlog.protocol.records import Writes
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def older_pages(writes, is_read_by_page, of=Pages.of):
    return replace(of(writes, is_read_by_page), filter=b"", index=b"")


async def with_repeated_key(world, monkeypatch):
    world.tuning = Tuning(large_keys=10**6)  # that release judged no commit ahead
    monkeypatch.setattr(Pages, "of", older_pages)
    monkeypatch.setattr(AttachmentOutline, "of", lambda *_: None)
    db = (await world.start("a", follow=False)).db
    request = build_request({f"k{number:05}": "old" for number in range(50_000)})
    request.writes.keys.append(b"k00007")
    request.writes.values.append(b'"new"')
    await checkout_of(db).commit(request)
    return db


@virtual
async def test_such_a_store_has_one_value_for_the_key_and_takes_a_snapshot(monkeypatch):
    with World() as world:
        db = await with_repeated_key(world, monkeypatch)
        assert [(await db.get("k00007")).value, *[it.value async for it in db.scan("k00007")]] == ["new", "new"]
        await db.put("k00007", "later")
        await db.snapshot(full=True)
        assert not (await db.verify(bucket=True)).repaired


@pytest.mark.parametrize("is_damaged_too", [False, True])
@virtual
async def test_the_upgrade_corrects_just_what_an_older_release_spoilt_by_writing_that_key(monkeypatch, is_damaged_too):
    with World() as world:
        with monkeypatch.context() as older_release:
            older_release.setattr(Pages, "_repeats_a_key", lambda _: False)
            async with await with_repeated_key(world, older_release) as db:
                await db.put("k00007", "later")
                if is_damaged_too:
                    older_release.setattr("bucketlog.protocol.judge.record_hash", lambda *_: 1)
                await db.put("other", 1)
        world.bucket.write("head", replace(spoilt := head_of(world), format=3).encode())
        db = (await world.start("b", follow=False)).db
        await db.upgrade()
        assert (db.position.digest == spoilt.position.digest.hex()) == is_damaged_too
        if is_damaged_too:
            with pytest.raises(Conflict, match="kept spoiling the snapshot"):
                await db.snapshot(full=True)
        else:
            await db.snapshot(full=True)
            assert not (await db.verify()).repaired and (await db.get("k00007")).value == "later"
            await db.gc(keep_history=0)
            await (await world.start("c")).db.verify(bucket=True)


@pytest.mark.parametrize("repeats", [1, 2, 7])
@pytest.mark.parametrize("repeated", range(8))
def test_the_last_value_counts_wherever_the_pages_end(repeated, repeats):
    keys = [b"%d" % number for number in [*range(8), *[repeated] * repeats]]
    values = [b"%d" % number for number in range(len(keys))]
    last = dict(zip(keys, values, strict=True))
    pages = Pages.read_by_page(pack(older_pages(Writes(keys, values), True)))
    assert pages.whole() == Writes(list(last), list(last.values()))
