"""A job that is known to have finished waits for its runner."""

import asyncio
from random import Random

import pytest
from support.job_world import outcomes, start_runner, until

from bucketlog import DiskError, JobDefinition
from bucketlog.api.database import checkout_of
from bucketlog.protocol.names import HEARTBEATS
from bucketlog_lab.simulation import true_time, virtual

TTL = 10
LARGE = Random(0).randbytes(100_000).hex()


def is_attachment(key):
    return "/attachments/" in key


def with_large_result(starts, **settings):
    async def run(job):
        return await starts.run(job) | {"put": {"large": LARGE}}

    return {"job": JobDefinition(function=run, **settings)}


async def upload_begins(world, starts, *more_jobs, **settings):
    """Gives a checkout to steer from, and the runner whose upload of the result of "one" is held."""
    db = (await world.start("director", max_staleness=0)).db
    await db.commit(submit=[{"name": "job", "id": "one", "args": {"seconds": 1}}, *more_jobs])
    upload = world.bucket.inject("hang", "PUT", client="holder", when=is_attachment)
    holder = await start_runner(world, "holder", with_large_result(starts, **settings), ttl=TTL, concurrency=2)
    await upload.reached()
    return db, holder


def start_heir(world, starts, name="heir", **options):
    return start_runner(world, name, starts.definition(), ttl=TTL, **options)


@pytest.mark.parametrize("attempts", [1, 3])
@virtual
async def test_a_runner_that_is_cut_off_during_a_large_upload_saves_its_result_later(world, starts, attempts):
    db, _ = await upload_begins(world, starts, attempts=attempts)
    world.bucket.inject("outage", client="holder")
    await start_heir(world, starts)
    await asyncio.sleep(9 * TTL)
    assert (await db.jobs.show("one")).state == "running"
    world.bucket.heal()
    assert outcomes(await db.jobs.wait("one", timeout=60)) == ["done"]
    assert starts.ids == ["one"] and (await db.get("large")).value == LARGE


@pytest.mark.parametrize("fails", [False, True])
@virtual
async def test_a_job_that_has_ended_on_a_full_disk_is_not_started_again(world, starts, monkeypatch, fails):
    def refuse(*_, **__):
        raise DiskError("The disk is full.")

    async def run(job):
        return await starts.run(job) | ({"fail": "a test failed"} if fails else {})

    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "one", {"seconds": 10})
    holder = await start_runner(world, "holder", {"job": run}, ttl=TTL)
    await until(lambda: starts)
    await start_heir(world, starts)
    with monkeypatch.context() as patch:
        patch.setattr(checkout_of(holder.db)._local, "append", refuse)
        await db.put("k", 1)
        await asyncio.sleep(120)
    assert outcomes(await db.jobs.wait("one", timeout=60)) == ["failed" if fails else "done"]
    assert len(starts) == 1


@pytest.mark.parametrize("dies_after_s", [0, 5 * TTL])
@pytest.mark.parametrize(("attempts", "expected"), [(1, ["lost"]), (3, ["lost", "done"])])
@virtual
async def test_if_its_runner_dies_it_starts_again_after_the_wait(world, starts, dies_after_s, attempts, expected):
    db, holder = await upload_begins(world, starts, attempts=attempts)
    world.bucket.inject("outage", client="holder")
    silent_at = true_time()
    await start_heir(world, starts)
    await asyncio.sleep(dies_after_s)
    holder.crash()
    assert outcomes(await db.jobs.wait("one", timeout=20 * TTL)) == expected
    assert 11 * TTL - 1 <= true_time() - silent_at <= 13 * TTL


@pytest.mark.parametrize("is_like_minio", [False, True])
@virtual
async def test_only_the_finished_job_of_a_heartbeat_waits_and_a_later_watcher_knows_it(world, starts, is_like_minio):
    world.bucket.is_like_minio = is_like_minio
    db, _ = await upload_begins(world, starts, {"name": "job", "id": "busy", "args": {"seconds": 15}})
    world.bucket.inject("outage", client="holder")
    heir = await start_heir(world, starts)
    assert outcomes(await db.jobs.wait("busy", timeout=15 + 3 * TTL)) == ["lost", "done"]
    assert any(b"revoked" in stored.body for key, stored in world.bucket.objects.items() if key.startswith("leases/"))
    heir.crash()
    await start_heir(world, starts, "later")
    await asyncio.sleep(5 * TTL)
    world.bucket.heal()
    assert outcomes(await db.jobs.wait("one", timeout=60)) == ["done"]


@virtual
async def test_a_cancelled_job_waits_for_nobody(world, starts):
    db, holder = await upload_begins(world, starts)
    holder.crash()
    await start_heir(world, starts)
    await asyncio.sleep(3 * TTL)
    await db.jobs.cancel("one")
    await asyncio.sleep(TTL)
    await db.jobs.retry("one")
    assert (await db.jobs.wait("one", timeout=TTL)).state == "done"


@virtual
async def test_watchers_that_each_stay_for_less_than_the_wait_see_it_out(world, starts):
    db, holder = await upload_begins(world, starts)
    holder.crash()
    for number in range(5):
        heir = await start_heir(world, starts, f"heir{number}")
        await asyncio.sleep(4 * TTL)
        heir.crash()
        assert number > 1 or len(starts) == 1
    assert outcomes(await db.jobs.show("one")) == ["lost", "done"]


@virtual
async def test_a_runner_that_loses_each_lease_to_its_upload_does_not_keep_the_job(world, starts):
    async def choke_at_each_upload():
        while True:
            await world.bucket.inject("hang", "PUT", client="holder", when=is_attachment).reached()
            choked = world.bucket.inject("outage", client="holder")
            await asyncio.sleep(4 * TTL)
            world.bucket.heal(choked, *world.bucket.faults)

    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "one")
    choking = asyncio.create_task(choke_at_each_upload())
    await start_runner(world, "holder", with_large_result(starts), ttl=TTL)
    await until(lambda: starts)
    await start_heir(world, starts)
    assert outcomes(await db.jobs.wait("one", timeout=25 * TTL)) == ["lost", "done"]
    assert starts[1][2] - starts[0][2] > 10 * TTL
    choking.cancel()


@virtual
async def test_a_small_result_that_is_saved_at_once_costs_no_request(world, starts):
    db = (await start_runner(world, "holder", starts.definition())).db
    await db.jobs.submit("job", "one")
    await db.jobs.wait("one", timeout=60)
    assert not world.bucket.count("PUT", HEARTBEATS)
