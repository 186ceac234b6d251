"""An import is one commit by either route, whatever interrupts it."""

import asyncio
import io
import os
from http.client import HTTPResponse
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from transfer.transfer_helpers import TINY, contents, leftovers, lines_of, numbered

from bucketlog import DiskError, InvalidInput, LeaseLost, Unavailable
from bucketlog.transfer import sorting
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

CHUNKED = replace(TINY, import_chunk_lines=10, import_merged_runs=100, max_ttl_s=5)
ROUTES = pytest.mark.parametrize(
    "tuning", [CHUNKED, replace(CHUNKED, import_commit_bytes=1 << 20)], ids=["reset", "commit"]
)
RECORDS = numbered(100)


def source(records=RECORDS):
    return io.BytesIO(lines_of(records))


@pytest.fixture
def sorted_chunks(monkeypatch):
    """The first line of each chunk that is sorted."""
    firsts, sort = [], sorting.Sort.do

    def noting(job, *arguments):
        firsts.append(job.chunk.first_line)
        return sort(job, *arguments)

    monkeypatch.setattr(sorting.Sort, "do", noting)
    return firsts


def downloaded_parts(world, client):
    return sum(
        (who, method) == (client, "GET") and "/parts/" in key for _, who, method, key, _ in world.bucket.requests
    )


async def interrupt_at_the_swap(world, node, records=RECORDS):
    """Every part is uploaded, and nothing is committed."""
    outage = world.bucket.inject("unsent", "PUT", "head")
    with pytest.raises(Unavailable):
        await node.db.import_file(source(records))
    world.bucket.heal(outage)


@ROUTES
@virtual
async def test_an_import_is_one_commit_over_the_records_there(tuning):
    with World(tuning=tuning) as world:
        a, b = await world.start("a"), await world.start("b", max_staleness=0)
        await b.db.commit(put={"k000003": "old", "other": 1})
        steps = []
        done = await a.db.import_file(source(), message="load", progress=lambda *step: steps.append(step))
        assert (done.commit, done.records) == (2, 100) and a.db.position.commit == 2
        assert await contents(b.db) == RECORDS | {"other": 1}
        assert [(await b.db.get(key)).version for key in ("k000003", "other")] == [2, 1]
        (logged,) = await b.db.log(limit=1)
        assert (logged.message, logged.kind) == ("load", "commit" if tuning.import_commit_bytes else "import")
        assert downloaded_parts(world, "a") == 0
        assert ("reading", len(lines_of(RECORDS)), 0) in steps
        assert tuning.import_commit_bytes or (steps[-1][0] == "uploading" and steps[-1][1] == steps[-1][2])
        assert leftovers(a.machine.path) == []


@virtual
async def test_what_is_small_beside_the_store_is_an_ordinary_commit():
    with World(tuning=Tuning(import_commit_bytes=100)) as world:
        a = await world.start("a")
        for records in numbered(5000), numbered(100, "new"), numbered(800, "more"), numbered(4000, "newer"):
            await a.db.import_file(source(records))
        assert [commit.kind for commit in await a.db.log()] == ["import", "commit", "commit", "import"]


@ROUTES
@virtual
async def test_an_import_under_a_lost_lease_writes_nothing(tuning):
    with World(tuning=tuning) as world:
        a, b = await world.start("a"), await world.start("b")

        async def load():
            async with a.db.lease("load", ttl=3):
                a.env.offload_s = 1
                paused.set()
                await a.db.import_file(source())

        paused = asyncio.Event()
        loading = a.spawn(load())
        await paused.wait()
        a.machine.freeze()  # its own clock will not tell it that the lease has run out
        async with b.db.lease("load", ttl=3, wait=None):
            a.machine.thaw()
            with pytest.raises(LeaseLost):
                await loading
        assert await contents(b.db) == {}


@ROUTES
@virtual
async def test_an_interrupted_import_shows_nothing_and_a_rerun_sorts_nothing(tuning, sorted_chunks):
    with World(tuning=tuning) as world:
        a, b = await world.start("a", timeout=3), await world.start("b")
        await interrupt_at_the_swap(world, a)
        assert await contents(b.db) == {} and len(sorted_chunks) == 10
        await a.db.import_file(source())
        assert await contents(b.db) == RECORDS and len(sorted_chunks) == 10
        assert leftovers(a.machine.path) == []


@pytest.mark.parametrize("meanwhile", ["nothing", "writes", "an import", "a rewind", "a collection", "parts lost"])
@virtual
async def test_a_rerun_uploads_only_what_the_bucket_lacks(meanwhile):
    def uploads():
        return sum(method == "PUT" and "/parts/" in key for _, _, method, key, _ in world.bucket.requests)

    with World(tuning=CHUNKED) as world:
        a, b = await world.start("a", timeout=3), await world.start("b")
        await b.db.put("other", 1)
        await interrupt_at_the_swap(world, a)
        expected = RECORDS | {"other": 1}
        if meanwhile == "writes":
            await b.db.commit(put={"k000003": "overwritten", "later": 2}, delete=["other"])
            expected = RECORDS | {"later": 2}
        elif meanwhile == "an import":
            await b.db.import_file(source({"k000003": "overwritten", "later": 2}))
            expected["later"] = 2
        elif meanwhile == "a rewind":
            await b.db.rewind(0)
            expected = RECORDS
        elif meanwhile == "a collection":
            await b.db.put("other", 1)
            assert (await b.db.gc(keep_history=0)).objects >= 5
        elif meanwhile == "parts lost":
            for key in [key for key in world.bucket.keys("") if "/parts/" in key][:2]:
                world.bucket.delete(key)
        before = uploads()
        await a.db.import_file(source())
        if (lacking := {"nothing": 0, "writes": 0, "parts lost": 2}.get(meanwhile)) is not None:
            assert uploads() - before == lacking and downloaded_parts(world, "a") == 0
        assert await contents((await world.start("c")).db) == expected
        await b.db.verify(bucket=True)


@virtual
async def test_a_rerun_sorts_again_what_has_changed_or_is_damaged(sorted_chunks):
    with World(tuning=CHUNKED) as world:
        a = await world.start("a", timeout=3)
        await interrupt_at_the_swap(world, a)
        changed = RECORDS | {list(RECORDS)[55]: "changed"}
        await interrupt_at_the_swap(world, a, changed)
        assert sorted_chunks[10:] == [51]
        for path in a.machine.path.glob(".bucketlog/imports/*/*"):
            if not path.suffix:
                data = path.read_bytes()
                path.unlink()
                path.write_bytes(data[:20] + b"?" + data[21:])
        await a.db.import_file(source(changed))
        assert await contents((await world.start("b")).db) == changed and len(sorted_chunks) == 21


@virtual
async def test_abandoned_work_goes_with_the_next_large_import_or_after_a_day():
    with World(tuning=CHUNKED) as world:
        a = await world.start("a", timeout=3)
        await interrupt_at_the_swap(world, a)
        await a.db.import_file(source(numbered(50, "other")))
        assert leftovers(a.machine.path) == []
        await interrupt_at_the_swap(world, a)
        (kept,) = leftovers(a.machine.path)
        os.utime(kept, (a.env.wall_time() - 3600,) * 2)
        await a.db.import_file(source({"small": 1}))
        assert leftovers(a.machine.path) == [kept]
        os.utime(kept, (a.env.wall_time() - 25 * 3600,) * 2)
        await a.db.import_file(source({"small": 2}))
        assert leftovers(a.machine.path) == []


@virtual
async def test_the_same_import_twice_at_once():
    with World(tuning=CHUNKED) as world:
        a, twin = await world.start("a"), await world.start("a")
        done = await asyncio.gather(*(node.run(node.db.import_file(source())) for node in (a, twin)))
        assert sorted(result.commit for result in done) == [1, 2]
        assert await contents(a.db) == RECORDS and leftovers(a.machine.path) == []


@virtual
async def test_too_little_disk_is_found_after_the_first_chunk(tmp_path, sorted_chunks):
    (path := tmp_path / "records.jsonl").write_bytes(lines_of(numbered(60_000, "v" * 100)))
    with World(tuning=Tuning(import_chunk_lines=5000)) as world:
        a = await world.start("a")
        await a.db.put("kept", 1)
        a.machine.set_free_bytes(200_000)
        with pytest.raises(DiskError, match="is full"):
            await a.db.import_file(path)
        assert sorted_chunks == [1] and leftovers(a.machine.path) == []
        assert await contents(a.db) == {"kept": 1}


@virtual
async def test_runs_are_merged_in_passes_on_a_tight_disk():
    with World(tuning=TINY) as world:
        a, records = await world.start("a"), numbered(3000)
        a.machine.set_free_bytes(300_000)
        await a.db.import_file(io.BytesIO(lines_of(numbered(3000, "old")) + lines_of(records)), duplicates="last")
        assert await contents(a.db) == records


@virtual
async def test_gc_removes_abandoned_work_at_once():
    with World(tuning=CHUNKED) as world:
        await interrupt_at_the_swap(world, a := await world.start("a", timeout=3))
        (kept,) = leftovers(a.machine.path)
        os.utime(kept, (a.env.wall_time(),) * 2)
        await a.db.gc()
        assert leftovers(a.machine.path) == []


@virtual
async def test_a_download_that_breaks_off_imports_nothing():
    def download(body):
        reply = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(table), body)
        (response := HTTPResponse(SimpleNamespace(makefile=lambda _: io.BufferedReader(io.BytesIO(reply))))).begin()
        return response

    with World() as world:
        db, table = (await world.start("a")).db, b"id,n\na,1234567\n"
        with pytest.raises(InvalidInput, match="broke off 5 bytes early"):
            await db.import_file(download(table[:-5]), format="csv", key="id")
        assert await contents(db) == {}
        assert (await db.import_file(download(table), format="csv", key="id")).records == 1
