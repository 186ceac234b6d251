"""Checks the output that the ledger says is in the bucket."""

from bucketlog.checkout import Checkout
from bucketlog.checkout.long_reads import read_off_the_loop
from bucketlog.history.outputs import END, read_output
from bucketlog.jobs.ledger.listing import entries
from bucketlog.jobs.model import Attempt
from bucketlog.jobs.output.output import chunk_key, prefix_of, read_shared
from bucketlog.local.view import LocalView
from bucketlog.recovery.outputs import list_outputs
from bucketlog.snapshots.verification import Inspection
from bucketlog.tasks import run_each


def sharing_attempts(view: LocalView) -> list[tuple[str, Attempt]]:
    """Each attempt whose output was shared or is late, with its job's id. Of late output, any part may have come."""
    attempts = ((job.id, attempt) for job in entries(view, "") for attempt in job.stored.attempts)
    return [(id, attempt) for id, attempt in attempts if attempt.is_output_shared or attempt.is_output_late]


async def inspect_outputs(checkout: Checkout, inspection: Inspection) -> None:
    async def check(id: str, attempt: Attempt) -> None:
        prefix = prefix_of(id, generation := attempt.generation)
        keys = [] if attempt.is_output_shared else list(await list_outputs(checkout.client, [prefix]))
        if attempt.is_output_shared or prefix + END in keys:
            end = await read_shared(checkout.client, id, generation)
            keys = [chunk_key(id, generation, number) for number in range(end.chunks)]
        for key in keys:
            if key not in inspection.sizes:
                inspection.sizes[key] = len(await read_output(checkout.client, key))

    async def inspect(attempt: tuple[str, Attempt]) -> None:
        advice = "A job's output cannot be made again: copy it from a backup, or run `bucketlog job delete ID`."
        await inspection.noting(f"the output of job {attempt[0]!r}", lambda: check(*attempt), advice)

    await run_each(await read_off_the_loop(checkout, sharing_attempts, None), inspect)
