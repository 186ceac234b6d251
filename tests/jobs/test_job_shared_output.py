"""A job's shared output is read exactly, or not at all, and goes with its job."""

import asyncio
import json

import pytest
from support.job_world import start_runner
from support.upkeep import cut_off_after_a_swap

from bucketlog import Corrupt, InvalidInput, Unavailable, Unfinished
from bucketlog.bucket.checksums import with_checksum
from bucketlog.history.outputs import check_end, unwrap_chunk, wrap_chunk
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual


async def shared(world, size):
    """Another checkout, and the output of the job "a"."""

    async def fails(job):
        raise ValueError("0123456789" * size)

    db = (await world.start("user")).db
    await start_runner(world, "r", {"fails": JobDefinition(function=fails, share_output=True)})
    await db.jobs.submit("fails", "a")
    await db.jobs.wait("a")
    return db, await logs(db)


async def logs(db):
    return "".join([part.text async for part in db.jobs.logs("a")])


def as_first_released(world):
    [key] = [key for key in world.bucket.keys("output/") if key.endswith("end")]
    fields = {name: json.loads(world.bucket.read(key))[name] for name in ("id", "output", "exception", "chunks")}
    world.bucket.write(key, json.dumps(fields, separators=(",", ":")).encode())


def flips(data):
    return (data[:at] + bytes([data[at] ^ 1 << bit]) + data[at + 1 :] for at in range(len(data)) for bit in range(8))


def test_no_flipped_bit_passes():
    end = with_checksum(b'{"id":"a","output":"text","exception":"","chunks":0}')
    assert check_end(end)
    for flipped in flips(end):
        with pytest.raises(Corrupt):
            check_end(flipped)
    for flipped in flips(wrap_chunk(b"some text")):
        try:
            text = unwrap_chunk(flipped)
        except Corrupt:
            continue
        assert text == b"some text"


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("size", [50, 1000])
@virtual
async def test_a_garbled_read_changes_no_text(world, size, is_old):
    db, text = await shared(world, size)
    [attempt] = (await db.jobs.show("a")).attempts
    assert "0123456789" * size in text
    if is_old:
        as_first_released(world)
    for skip in [0, 1] * 5:
        world.bucket.heal()
        world.bucket.inject("corrupt_body", "GET", "output/", count=1, skip=skip)
        assert await logs(db) == text
        world.bucket.inject("corrupt_body", "GET", "output/", count=1)
        assert (await db.jobs.show("a")).attempts == [attempt]


@virtual
async def test_damage_in_the_bucket_is_reported(world):
    db, _ = await shared(world, 50)
    [key] = world.bucket.keys("output/")
    world.bucket.write(key, world.bucket.read(key).replace(b"012", b"013", 1))
    with pytest.raises((Corrupt, Unavailable)):
        await logs(db)
    [attempt] = (await db.jobs.show("a")).attempts
    assert attempt.output == "" and "Its output is unknown" in attempt.error


@pytest.mark.parametrize("id", [5, "", "\udc80"], ids=ascii)
@virtual
async def test_a_dry_run_refuses_the_ids_that_a_deletion_does(world, id):
    db = (await world.start("a")).db
    for dry_run in False, True:
        with pytest.raises(InvalidInput, match="job id"):
            await db.jobs.delete(id, dry_run=dry_run)


@virtual
async def test_a_deletion_that_fails_at_the_output_is_finished_by_another(world):
    db, _ = await shared(world, 1000)
    world.bucket.inject("internal", "DELETE")
    with pytest.raises(Unfinished, match="Delete it again"):
        await db.jobs.delete("a")
    world.bucket.heal()
    assert world.bucket.keys("output/") and await db.jobs.show("a") is None
    assert await db.jobs.delete("a") is False
    assert world.bucket.keys("output/") == []


@virtual
async def test_a_commit_in_doubt_is_not_taken_for_the_whole_deletion(world):
    db, _ = await shared(world, 1000)
    with cut_off_after_a_swap(world), pytest.raises(Unfinished, match="Delete it again"):
        await db.jobs.delete("a")
    assert await db.jobs.delete("a") is False
    assert world.bucket.keys("output/") == []


@virtual
async def test_a_runner_erases_a_deleted_jobs_output_though_another_job_has_taken_its_id(world):
    db, _ = await shared(world, 50)
    kept = world.machine("r").path / ".bucketlog" / "output"
    [old] = kept.iterdir()
    assert await db.jobs.delete("a") and (await db.jobs.submit("fails", "a")).created
    [attempt] = (await db.jobs.wait("a")).attempts
    await asyncio.sleep(Tuning().job_prune_interval_s + 10)
    assert [path.name for path in kept.iterdir()] == [str(attempt.generation)] != [old.name]
    assert "0123456789" in await logs(db)
