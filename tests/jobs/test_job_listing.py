"""A listing with a limit searches the stored bytes. It must agree with one that decodes every job."""

import random

import msgspec
import pytest

from bucketlog import Attempt
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import JobClaim, JobRecord
from bucketlog.protocol.proposals import Request
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

NAMES = "build", "test", 'say "é"'
STATES = "pending", "running", "done", "failed", "lost", "cancelled"
MISLEADING_ARGS = b'{"name":"build","submitted_at":99999999999,"state":"failed"}'


def some_changes(rng, id):
    """A job in any state, at a time that may have fewer or more digits, or be another's too; or its pruning."""
    changes = dict.fromkeys([keys.job_key(id), keys.running_key(id), keys.grant_key(id)])
    at = rng.choice((1_799_999_990, 1_799_999_990, 1_800_000_000, 999_999_990, 9_999_999_990, 0)) + rng.randrange(20)
    args = msgspec.Raw(rng.choice((b"null", MISLEADING_ARGS)))
    job = JobRecord(rng.choice(NAMES), at + rng.choice((0, 0.5)), args)
    match state := rng.choice((*STATES, "orphaned", "pruned", "pruned")):
        case "pruned":
            return changes
        case "running" | "orphaned":
            changes[keys.running_key(id)] = ledger.encode(JobClaim("r", "s", at, rng.choice((1, 3)), 7))
            changes[keys.grant_key(id)] = b"{}" if state == "running" else None
        case "done" | "failed" | "lost" | "cancelled":
            job = job.with_attempt(Attempt("r", 1, at, at, "failed")).ended(state, at)
    return changes | {keys.job_key(id): ledger.encode(job)}


@pytest.mark.parametrize("seed", range(4))
@virtual
async def test_the_newest_are_the_last_of_the_whole_listing(seed):
    rng = random.Random(seed)
    with World(seed, Tuning(tail_changes=600, fold_min_tails=5)) as world:
        db = (await world.start("a")).db
        for number in range(60):
            changes = {}
            for id in rng.sample(range(1500), 100):
                changes |= some_changes(rng, str(id))
            await db._checkout.commit(Request(ledger.writes_of(changes)))
            if number >= 41 and db._checkout.local.view().tables.runs:  # when runs are folded is drawn at random
                break
            db._checkout.local.compact()
        view = db._checkout.local.view()
        assert view.tables.parts and view.tables.runs and view.layers
        everything = await db.jobs.list()
        assert {job.state for job in everything} == set(STATES)
        for state in None, *STATES:
            for name in None, *NAMES, "unknown":
                ids = [job.id for job in everything if state in (None, job.state) and name in (None, job.name)]
                for limit in 1, 10, 250:
                    assert [job.id for job in await db.jobs.list(state, name, limit)] == ids[-limit:]
                assert [job.id for job in await db.jobs.list(state, name)] == ids
