"""A file comes back as it was stored, or not at all."""

import asyncio
import hashlib
import io
import json

import pytest
from msgspec.structs import replace
from support.file_stage import OTHER, SECRET, TUNING, erase, fetched, on_disk, put
from support.upkeep import fill

from bucketlog import Conflict, Corrupt, Error, InvalidInput, LeaseLost, Unavailable
from bucketlog.protocol.names import FILES
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("size", [0, 1, 100, 101, 2500])
@virtual
async def test_a_checkout_on_demand_gets_the_bytes_that_another_stored(size):
    with World(tuning=TUNING) as world:
        a, data = await world.start("a"), (OTHER * 10)[:size]
        await a.db.put_file("f", on_disk(world, data))
        await (b := world.machine("b").new_node()).join(on_demand=True)
        record = await (await b.open()).get_file("f", path := world.folder / "out.gz")
        assert path.read_bytes() == data
        assert (record.value["$file"]["size"], record.value["$file"]["sha256"]) == (
            size,
            hashlib.sha256(data).hexdigest(),
        )


@virtual
async def test_nobody_downloads_a_file_unasked():
    with World(tuning=TUNING) as world:
        a, b = await world.start("a"), await world.start("b")
        await put(a.db, "f", SECRET)
        await a.db.snapshot()
        await a.db.gc()
        await b.db.sync()
        assert await b.db.get("f") and await (await world.start("c")).db.get("f")
        assert not [sent for sent in world.bucket.requests if sent.method == "GET" and sent.key.startswith(FILES)]


@virtual
async def test_a_store_with_no_files_never_asks_for_them():
    with World(tuning=TUNING) as world:
        db = (await world.start("a")).db
        await fill(db, 30)
        await erase(db)
        await db.backup("s3://virtual/backup")
        await db.verify(bucket=True)
        await db.move("s3://virtual/new")
        assert not [sent for sent in world.bucket.requests if FILES in sent.key]


@virtual
async def test_files_are_saved_with_the_rest_of_their_commit_or_not_at_all():
    with World(tuning=TUNING) as world:
        db = (await world.start("a")).db
        terms = {"files": {"f": on_disk(world, SECRET), "g": on_disk(world, OTHER)}, "put": {"k": 1}}
        with pytest.raises(Conflict):
            await db.commit(**terms, expect={"k": 7})
        assert await fetched(db, "f") is None
        saved = await db.commit(**terms, submit=[{"name": "test", "id": "one"}])
        assert {record.version for record in await db.get_many(["f", "g", "k"])} == {saved.commit}
        assert (await fetched(db, "f"), await fetched(db, "g")) == (SECRET, OTHER)
        assert await db.jobs.show("one")
        with pytest.raises(Conflict):
            await put(db, "f", OTHER, if_absent=True)
        await put(db, "f", OTHER, if_version=saved.commit)
        assert (await fetched(db, "f"), await fetched(db, "f", at=saved.commit)) == (OTHER, SECRET)


@virtual
async def test_a_file_is_fenced_with_its_commit():
    with World(tuning=TUNING) as world:
        a, b = await world.start("a"), await world.start("b")
        hold = world.bucket.inject("hold", "PUT", FILES, count=1)

        async def under_a_lease():
            async with a.db.lease("build", ttl=6) as lease:
                await put(lease, "f", SECRET)

        writing = a.spawn(under_a_lease())
        await hold.reached()
        await b.run(b.db.break_lease("build"))
        hold.release()
        with pytest.raises(LeaseLost):
            await writing
        assert not await b.run(b.db.get("f"))


@virtual
async def test_a_later_write_waits_for_an_upload_that_outlasts_its_timeout():
    with World(tuning=TUNING) as world:
        db = (await world.start("a", timeout=5)).db
        world.bucket.inject("latency", "PUT", FILES, seconds=0.9)
        first, second = await asyncio.gather(put(db, "f", OTHER * 60), db.put("k", 1))
        assert second.commit == first + 1


@pytest.mark.parametrize("harm", ["deleted", "cut short", "emptied", "swapped"])
@virtual
async def test_a_lost_piece_is_an_error_and_leaves_the_old_file(harm):
    with World(tuning=TUNING) as world:
        db, bucket = (await world.start("a")).db, world.bucket
        await put(db, "f", OTHER)
        first, second, _ = bucket.keys(FILES)
        bodies = {"cut short": bucket.read(second)[:-20], "emptied": b"", "swapped": bucket.read(first)}
        bucket.delete(second) if harm == "deleted" else bucket.write(second, bodies[harm])
        (folder := world.folder / "out").mkdir()
        (folder / "f").write_text("old")
        with pytest.raises(Unavailable if harm == "deleted" else Corrupt):
            await db.get_file("f", folder / "f")
        assert {path.name: path.read_text() for path in folder.iterdir()} == {"f": "old"}
        with pytest.raises(Corrupt, match="A file cannot be made again"):
            await db.verify(bucket=True)


@pytest.mark.parametrize("fault", ["missing", "corrupt_body", "short_body", "html_200", "lost_reply", "hang"])
@virtual
async def test_passing_faults_cost_only_time(fault):
    with World(tuning=TUNING) as world:
        db = (await world.start("a")).db
        world.bucket.inject(fault, "GET,PUT", FILES, count=2, skip=1)
        await put(db, "f", SECRET)
        world.bucket.inject(fault, "GET", FILES, count=2)
        assert await fetched(db, "f") == SECRET


@virtual
async def test_what_is_no_file_is_refused():
    with World(tuning=TUNING) as world:
        db, path = (await world.start("a")).db, on_disk(world, OTHER)
        for source in world.folder / "absent", world.folder, "/dev/null", "a\0b", 3, b"bytes", io.StringIO("text"):
            with pytest.raises(InvalidInput):
                await db.put_file("f", source)
        for terms in {"files": [path]}, {"files": {"": path}}, {"files": {"f": path}, "delete": ["f"]}:
            with pytest.raises(InvalidInput):
                await db.commit(**terms)
        assert not world.bucket.keys(FILES)
        await db.put("k", {"$file": "dist.tgz"})
        for target in path, 3, "":
            with pytest.raises(InvalidInput):
                await db.get_file("k", target)
        with pytest.raises(InvalidInput, match="no file"):
            await db.get_file("absent", path)
        assert not await db.get_file("absent", path, missing_ok=True)
        assert path.read_bytes() == OTHER


@virtual
async def test_a_file_that_changes_as_it_is_read_is_refused():
    with World(tuning=TUNING) as world:
        db, path = (await world.start("a")).db, on_disk(world, OTHER * 10)
        with pytest.raises(InvalidInput, match="changed while"):
            await db.put_file("f", path, progress=lambda *_: path.write_bytes(OTHER))


@pytest.mark.parametrize("is_large", [False, True])
@virtual
async def test_only_an_upload_makes_a_record_name_a_file(is_large):
    large = {
        "large_bytes": 10,
        "large_keys": 1,
        "attachment_bytes": 64,
        "import_commit_bytes": 0,
        "import_commit_share": 0,
    }
    with World(tuning=replace(TUNING, **large) if is_large else TUNING) as world:
        db = (await world.start("a")).db
        await put(db, "f", SECRET)
        value = (await db.get("f")).value
        await db.export(exported := io.BytesIO())
        for attempt in (
            db.put("copy", value),
            db.put("f", {"label": 1} | value),
            db.transact(lambda it: it.put("copy", it.get("f").value)),
            db.patch("copy", value),
            db.patch("f", {"$file": {"size": 1}}),
            db.patch("f", {"$file": None}),
            db.import_file(io.BytesIO(exported.getvalue())),
            db.import_file(io.BytesIO(json.dumps({"key": "copy", "value": value}).encode())),
        ):
            with pytest.raises(InvalidInput, match="file"):
                await attempt
        assert (await db.export(io.BytesIO(), where=[("$file", "missing")])).records == 0
        await db.put("about", {"artifact": value})
        await db.patch("f", {"!first": 1}, append={"labels": "good"})
        await erase(db)
        assert await fetched(db, "f") == SECRET


@virtual
async def test_another_spelling_of_a_record_never_passes_for_a_file():
    with World(tuning=TUNING) as world:
        db = (await world.start("a")).db
        await put(db, "f", SECRET)
        line = json.dumps({"key": "copy", "value": (await db.get("f")).value}).replace("$", "\\u0024")
        with pytest.raises(Error, match="file"):
            await db.import_file(io.BytesIO(line.encode()))
            await fetched(db, "copy")


@virtual
async def test_a_stream_that_is_used_up_is_not_saved_as_an_empty_file():
    with World(tuning=TUNING) as world:
        db, stream = (await world.start("a")).db, io.BytesIO(OTHER)
        with pytest.raises(InvalidInput, match="one stream"):
            await db.commit(files={"f": stream, "g": stream})
        await db.put_file("f", stream)
        with pytest.raises(InvalidInput, match="no bytes"):
            await db.put_file("f", stream)
        assert await fetched(db, "f") == OTHER
