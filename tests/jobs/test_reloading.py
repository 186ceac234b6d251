"""`runner reload` has runners read their files again. Times here are virtual."""

import asyncio

import pytest
from support.job_world import start_runner, until

from bucketlog import InvalidInput, JobDefinition
from bucketlog.jobs.definitions import read_config
from bucketlog_lab.simulation import virtual


@virtual
async def test_a_reload_adds_changes_and_removes_names_and_spares_what_is_running(world, starts):
    async def first(job):
        await asyncio.sleep(20)
        return {"put": {job.id: "first"}}

    async def second(job):
        return {"put": {job.id: "second"}}

    db, functions = (await world.start("director", max_staleness=0)).db, {"changed": first, "removed": first}
    runner = await start_runner(world, "runner", functions, concurrency=3)
    await db.commit(submit=[{"name": name, "id": f"{name} 1"} for name in ("changed", "removed", "added")])
    await asyncio.sleep(5)
    functions.clear()
    functions |= {"changed": second, "added": JobDefinition(function=second, limit=1)}
    assert not await db.runners.reload("nobody") and await db.runners.reload()
    await db.commit(submit=[{"name": name, "id": f"{name} 2"} for name in ("changed", "removed")])
    await asyncio.sleep(40)
    assert {it.key: it.value async for it in await db.scan()} == {
        "added 1": "second",
        "changed 1": "first",
        "changed 2": "second",
        "removed 1": "first",
    }
    assert (await db.runners.list())[0].definitions == ["added", "changed"] and not runner.working.done()


@virtual
async def test_a_bad_file_changes_nothing_and_an_order_waits_out_an_outage(world, starts, caplog):
    db = (await world.start("director", max_staleness=0)).db
    runner = await start_runner(world, "runner", {"job": starts.run})
    await asyncio.sleep(3)
    (file := runner.machine.path / "bucketlog.toml").write_text("[jobs.job\n")
    assert await db.runners.reload("runner")
    await db.jobs.submit("job", "a")
    await until(lambda: starts.ids == ["a"], 10)
    assert "keeps the definitions that it had" in caplog.text
    file.write_text('[jobs.job]\ncommand = ["true"]\ntimeout = "1m"\n')
    world.bucket.inject("outage", client="runner")
    await db.runners.reload()
    await db.jobs.submit("job", "b", {"seconds": 1000})
    await asyncio.sleep(100)
    world.bucket.heal()
    assert (await db.jobs.wait("b", 200)).attempts[0].outcome == "timeout"


def test_durations_take_units(tmp_path):
    (file := tmp_path / "toml").write_text(
        '[jobs.a]\ncommand = ["a"]\ntimeout = "30m"\nbackoff = "1.5s"\nkeep_days = "12h"'
    )
    assert read_config(file) == {"a": JobDefinition(command=["a"], timeout=1800, backoff=1.5, keep_days=0.5)}


@pytest.mark.parametrize(
    "settings",
    [
        {"timeout": "30"},
        {"timeout": "6M"},
        {"timeout": "0s"},
        {"backoff": "soon"},
        {"env": ["A=1"]},
        {"env": {"A": 1}},
        {"env": {"A=B": "1"}},
        {"env": {"A": "\0"}},
        {"env": {"BUCKETLOG_FENCES": ""}},
        {"fresh_folder": "yes"},
        {"command": None, "function": print, "env": {"A": "1"}},
    ],
    ids=str,
)
def test_bad_settings_are_refused(settings):
    with pytest.raises(InvalidInput, match=list(settings)[-1]):
        JobDefinition(**{"command": ["true"]} | settings)
