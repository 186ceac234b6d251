"""Open bugs in which some of a job's output is lost."""

import asyncio

from cli.shell import PATIENCE_S
from jobs.job_world import start_runner
from open_bugs import expect, open_bug

import bucketlog
from bucketlog import JobDefinition
from bucketlog_lab.simulation import virtual


async def start_failing_job(world):
    async def fails(_):
        raise ValueError("the reason")

    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "one")
    return db, await start_runner(world, "holder", {"job": JobDefinition(function=fails, share_output=True)})


@open_bug("runners-03")
@virtual
async def test_a_runner_that_is_stopped_shares_output_that_takes_over_five_seconds(world):
    upload = world.bucket.inject("slow_down", "PUT", "output/")
    db, holder = await start_failing_job(world)
    await upload.reached()
    holder.control.stop()
    await asyncio.sleep(6)
    world.bucket.heal()
    await asyncio.wait([holder.working])
    assert (await db.jobs.show("one")).state == "failed"
    expect(world.bucket.keys("output/"), "the output was given up")


@open_bug("loss-47")
@virtual
async def test_output_is_shared_once_the_bucket_takes_it_again(world):
    world.bucket.inject("slow_down", "PUT", "output/")
    db, _ = await start_failing_job(world)
    await asyncio.sleep(120)
    world.bucket.heal()
    await asyncio.sleep(120)
    assert (await db.jobs.show("one")).state == "failed"
    expect(world.bucket.keys("output/"), "the output was given up")


@open_bug("loss-48")
def test_output_that_a_slow_filter_still_holds_is_kept_or_its_loss_is_marked(cli):
    script = "echo first; exec > >(sleep 60; cat); echo last"
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("job", "one")
        db.work({"job": JobDefinition(command=["bash", "-c", script], share_output=True)}, until_idle=True)
        text = "".join(part.text for part in db.jobs.logs("one"))
    assert text.startswith("first\n")
    expect(text != "first\n", "the last line is missing, with no mark")


@open_bug("hang-18")
def test_a_reader_of_the_runners_standard_error_misses_nothing_by_stalling(cli):
    size = 20 << 20
    (cli.folder / "bucketlog.toml").write_text(f'[jobs.task]\ncommand = ["sh", "-c", "yes @@@@@@@ | head -c {size}"]\n')
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("task", "one")
        runner = cli.start("work", "--quiet")
        assert db.jobs.wait("one", PATIENCE_S).state == "done"
    runner.terminate()
    lines = runner.communicate(timeout=PATIENCE_S)[1].count(b"@@@@@@@\n")
    assert lines
    expect(8 * lines == size, f"it got {8 * lines} of {size} bytes")
