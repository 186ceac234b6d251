"""Jobs that leave shared output in the bucket."""

from support.places import contents

from bucketlog import JobDefinition

TEXT = "said" * 100


async def failing(job):
    raise RuntimeError(TEXT)


async def run_job(world, id):
    """On a machine of its own, since a runner keeps a copy."""
    db = (await world.start("runner")).db
    await db.jobs.submit("job", id=id)
    await db.work({"job": JobDefinition(function=failing, share_output=True, attempts=1)}, ttl=3, until_idle=True)
    await db.close()


def outputs(place):
    return {key: body for key, body in contents(place).items() if key.startswith("output/")}


OUTPUT = f"output/{'0' * 32}/{10**14}/end"
