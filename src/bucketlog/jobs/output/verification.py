"""Checks the output that the ledger says is in the bucket."""

from bucketlog.checkout import Checkout
from bucketlog.checkout.long_reads import read_off_the_loop
from bucketlog.history.outputs import read_output
from bucketlog.jobs.ledger.listing import entries
from bucketlog.jobs.output.output import chunk_key, read_shared
from bucketlog.local.view import LocalView
from bucketlog.snapshots.verification import Inspection
from bucketlog.tasks import run_each


def sharing_attempts(view: LocalView) -> list[tuple[str, int]]:
    """The job's id and the generation of each attempt whose output was shared."""
    attempts = ((job.id, attempt) for job in entries(view, "") for attempt in job.stored.attempts)
    return [(id, attempt.generation) for id, attempt in attempts if attempt.is_output_shared]


async def inspect_outputs(checkout: Checkout, inspection: Inspection) -> None:
    async def check(id: str, generation: int) -> None:
        for number in range((await read_shared(checkout.client, id, generation)).chunks):
            if (key := chunk_key(id, generation, number)) not in inspection.sizes:
                inspection.sizes[key] = len(await read_output(checkout.client, key))

    async def inspect(attempt: tuple[str, int]) -> None:
        advice = "A job's output cannot be made again: copy it from a backup, or run `bucketlog job delete ID`."
        await inspection.noting(f"the output of job {attempt[0]!r}", lambda: check(*attempt), advice)

    await run_each(await read_off_the_loop(checkout, sharing_attempts, None), inspect)
