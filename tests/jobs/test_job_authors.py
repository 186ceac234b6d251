"""A job says who submitted it and who cancelled it."""

from bucketlog_lab.simulation import virtual


@virtual
async def test_a_job_names_its_submitter_and_whoever_cancelled_it(world):
    ann, bob = (await world.start("ann", max_staleness=0)).db, (await world.start("bob", max_staleness=0)).db
    assert (await ann.jobs.submit("job", "a")).submitted_by == "ann"
    await ann.commit(submit=[{"name": "job", "id": "b", "after": ["a"]}, {"name": "other", "id": "c"}])
    assert (await bob.jobs.submit("job", "a")).submitted_by == "ann"
    await bob.jobs.cancel("a")
    await bob.jobs.cancel_many(name="other")
    await ann.jobs.cancel("a")
    assert {job.id: job.cancelled_by for job in await ann.jobs.list()} == {"a": "bob", "b": None, "c": "bob"}
    retried = await bob.jobs.retry("a")
    assert (retried.submitted_by, retried.cancelled_by) == ("ann", None)


@virtual
async def test_a_result_passes_its_jobs_submitter_on(world):
    async def plan(job):
        return {"submit": [{"name": "shard", "id": "shard"}]}

    ann, runner = (await world.start("ann", max_staleness=0)).db, (await world.start("runner")).db
    await ann.jobs.submit("plan")
    await runner.work({"plan": plan}, until_idle=True)
    assert (await ann.jobs.show("shard")).submitted_by == "ann"
