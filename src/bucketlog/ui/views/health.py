"""Health: the last hour's load on each queue, submitter and runner. The problems come with the status."""

from bucketlog.ui.job_counts import Selection
from bucketlog.ui.look import Context, Look
from bucketlog.ui.views.jobs import WINDOWS, summary


async def health(look: Look) -> Context:
    jobs = await look.jobs()
    every = jobs.columns["is_current"]
    return await look.offload(
        lambda: summary(Selection(jobs, every, look.now, WINDOWS["1h"]), "queue", "submitter", "runner")
    )
