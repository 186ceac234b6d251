"""Calls whose natural reading must be the right one."""

import io

import pytest

from bucketlog import InvalidInput
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_records_and_scans_are_true_only_if_they_found_something():
    with World() as world:
        db = (await world.start("a")).db
        saved = await db.commit(put={"false": False, "null": None})
        assert await db.get("false") and await db.get("null") and await db.get_at("null", saved.commit)
        assert not (await db.get("absent") or await db.get_at("null", 0))
        assert not (await db.scan("absent") or await db.scan(limit=0) or await db.scan(at=0))
        assert (scan := await db.scan()) and [record.key for record in scan] == ["false", "null"]
        with pytest.raises(TypeError, match="await"):
            bool(db.scan("absent"))

        def look(tx):
            tx.put("new", 0)
            tx.delete("null")
            return list(map(bool, [tx.get("new"), tx.scan("new"), tx.get("null"), tx.scan("null"), tx.scan(limit=0)]))

        assert (await db.transact(look)).value == [True, True, False, False, False]


@pytest.mark.parametrize("fields", [None, False, 0, "text", [], [{"a": 2}]])
@virtual
async def test_a_patch_that_is_no_object_is_refused(fields):
    with World() as world:
        db = (await world.start("a")).db
        saved = await db.put("k", {"a": 1})
        for patching in (
            db.patch("k", fields),
            db.commit(patch={"k": fields}),
            db.transact(lambda tx: tx.patch("k", fields)),
        ):
            with pytest.raises(InvalidInput, match="must be a JSON object"):
                await patching
        assert (await db.sync()).commit == saved.commit


@virtual
async def test_an_export_and_the_absence_of_a_job_are_current():
    with World() as world:
        a, b = (await world.start("a")).db, (await world.start("b", follow=False)).db
        await b.sync()
        saved = await a.put("k", 1)
        exported = await b.export(io.BytesIO())
        assert (exported.commit, exported.records) == (saved.commit, 1)
        await a.jobs.submit("job", "j")
        assert (await b.jobs.show("j")).state == "pending"


@virtual
async def test_a_database_that_never_asks_the_bucket_still_exports_and_shows_jobs():
    with World() as world:
        await (await world.start("a")).db.put("k", 1)
        db = (await world.start("a", follow=False, max_staleness=None)).db
        world.bucket.inject("outage")
        assert (await db.export(io.BytesIO())).records == 1
        assert await db.jobs.show("j") is None
