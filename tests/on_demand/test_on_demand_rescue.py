"""A checkout on demand gives up what it holds, though the bucket has lost the rest."""

import io
import json

import pytest
from support.on_demand_stores import TUNING, on_demand, rows, varied_store

from bucketlog import Diverged, InvalidInput, NotRestored
from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def exported(db, *arguments, **options):
    await db.export(file := io.BytesIO(), *arguments, **options)
    return {line["key"]: line["value"] for line in map(json.loads, file.getvalue().splitlines())}


@pytest.mark.parametrize("has_moved_on", [False, True])
@pytest.mark.parametrize("loss", ["rollback", "everything"])
@virtual
async def test_an_export_gives_the_kept_prefixes_and_the_newest_commits(loss, has_moved_on):
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        last_night = dict(world.bucket.objects)
        laptop = await on_demand(world, "laptop", keep=["notes/"], follow=False, max_staleness=None)
        await full.db.put("notes/0", 0)
        await full.db.snapshot()
        if has_moved_on:
            await checkout_of(laptop.db).fetching.move_on()
        await laptop.db.commit(put={"notes/1": 1, "k/0100": "mine", "undone": 1})
        await full.db.commit(put=rows("k/", range(3000, 3900), 9))  # an attachment, which it does not fetch
        await laptop.db.delete("undone")
        world.bucket.objects = last_night if loss == "rollback" else {}
        if loss == "rollback":
            with pytest.raises(Diverged):
                await laptop.db.sync()

        assert await exported(laptop.db, "notes/") == (notes := {"notes/0": 0, "notes/1": 1})
        with pytest.raises(NotRestored, match="export --held"):
            await exported(laptop.db)
        held = await exported(laptop.db, held=True)
        assert held.items() >= (notes | {"k/0100": "mine"}).items()
        assert not held.keys() & {"undone", "k/0004", "k/3000"}
        assert await exported(laptop.db, "notes/1", held=True) == {"notes/1": 1}
        with pytest.raises(InvalidInput):
            await exported(laptop.db, held=True, at=1)


@virtual
async def test_an_export_gives_no_record_that_an_unfetched_commit_may_have_changed(caplog):
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        laptop = await on_demand(world, "laptop", follow=False)
        before = (await laptop.db.commit(put=(mine := {"price": "old", "user/ann": 1, "safe": 1}))).commit
        await full.db.commit(put=rows("k/", range(900), 9) | {"price": "new"}, delete=["user/ann"])
        await laptop.db.put("later", 1)
        world.bucket.objects = {}

        held = await exported(laptop.db, held=True)
        assert held.keys() & {*mine, "later"} == {"safe", "later"}
        assert f"--held --at {before}" in caplog.text
        earlier = await exported(laptop.db, held=True, at=before)
        assert earlier.items() >= mine.items() and "later" not in earlier
