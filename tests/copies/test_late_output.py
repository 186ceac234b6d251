"""Output that the ledger does not call shared, since it came late or its runner died, goes with the store too."""

import asyncio

import pytest
from support.job_outputs import failing, outputs
from support.places import BACKUP, NEW, open_places, recover_to
from support.upkeep import ON_REQUEST

from bucketlog import Corrupt, JobDefinition, Unavailable
from bucketlog.history.outputs import wrap_chunk
from bucketlog.jobs.output.output import chunk_key
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


async def end_unshared(world):
    """Gives a checkout, the runner, and the fault that keeps its output back."""
    a, runner = await world.start("a", follow=False, max_staleness=0), await world.start("runner")
    refusal = world.bucket.inject("slow_down", "PUT", "output/", client="runner")
    await a.db.jobs.submit("job", id="one")
    runner.spawn(runner.db.work({"job": JobDefinition(function=failing, share_output=True, attempts=1)}, ttl=3))
    await refusal.reached()
    assert (await a.db.jobs.wait("one", 300)).attempts[0].is_output_late
    return a, runner, refusal


async def with_late_output(world, is_whole=True):
    a, runner, refusal = await end_unshared(world)
    if is_whole:
        world.bucket.heal(refusal)
        await asyncio.sleep(70)
    else:
        generation = (await a.db.jobs.show("one")).attempts[0].generation
        world.bucket.write(chunk_key("one", generation, 0), wrap_chunk(b"said"))
    runner.crash()
    await a.db.sync()
    assert outputs(world.bucket)
    return a, outputs(world.bucket)


@pytest.mark.parametrize("is_whole", [True, False])
@virtual
async def test_a_recovery_counts_it_or_takes_it_from_a_backup(world, is_whole):
    a, sent = await with_late_output(world, is_whole)
    await a.db.backup(BACKUP)
    for generation in 1, 10**6:  # of another history
        world.bucket.place(BACKUP).write(chunk_key("one", generation, 0), wrap_chunk(b"other"))
    world.bucket.objects.clear()
    unaided = (await recover_to(a, NEW, dry_run=True)).finding
    assert "output" not in (await recover_to(a, NEW, output_from=BACKUP)).finding
    assert outputs(world.bucket.place(NEW)) == sent and "output of 1 of" in unaided


@pytest.mark.parametrize("is_whole", [True, False])
@virtual
async def test_verify_finds_damage_to_it(world, is_whole):
    a, sent = await with_late_output(world, is_whole)
    await a.db.verify(bucket=True)
    world.bucket.write(min(sent), sent[min(sent)][:-1])
    with pytest.raises(Corrupt, match="output of job 'one'"):
        await a.db.verify(bucket=True)


@virtual
async def test_what_never_came_stops_no_verify_backup_or_move(world):
    a, runner, _ = await end_unshared(world)
    runner.crash()
    await a.db.verify(bucket=True)
    await a.db.backup(BACKUP)
    await a.db.move(NEW)
    assert open_places(world) == [NEW]


@virtual
async def test_no_backup_is_called_whole_while_every_listing_hides_it(world):
    a, _ = await with_late_output(world)
    world.bucket.inject("false_end", "LIST", "output/")
    with pytest.raises(Unavailable, match="leaves out"):
        await a.db.backup(BACKUP)


@virtual
async def test_a_move_has_taken_it_by_the_time_that_the_new_place_opens(world):
    (a, _, refusal), new = await end_unshared(world), world.bucket.place(NEW)
    mover = await world.start("mover", follow=False, timeout=300)
    copied = world.bucket.inject("hold", "PUT", "lineages/anchor", client="mover")
    mover.spawn(mover.db.move(NEW))
    await copied.reached()
    world.bucket.heal(refusal)
    await asyncio.sleep(70)
    new.on_write = lambda *_: NEW in open_places(world) and mover.crash()
    world.bucket.heal()
    await asyncio.sleep(30)
    new.on_write = None
    assert open_places(world) == [NEW] and outputs(new) == outputs(world.bucket) != {}
    await a.db.verify(bucket=True)


@virtual
async def test_a_backup_goes_on_if_it_comes_just_after_the_listing(world):
    a, _, refusal = await end_unshared(world)
    generation = (await a.db.jobs.show("one")).attempts[0].generation
    looking = world.bucket.inject("hold", "GET", "output/", client="a")
    backup = a.spawn(a.db.backup(BACKUP))
    await looking.reached()
    world.bucket.write(chunk_key("one", generation, 0), wrap_chunk(b"said"))
    world.bucket.heal(looking)
    await backup
    world.bucket.heal(refusal)
    await asyncio.sleep(70)
    await a.db.backup(BACKUP)
    assert outputs(world.bucket.place(BACKUP)) == outputs(world.bucket) != {}
