"""A second snapshot of one commit takes an empty round first."""

import pytest
from support.upkeep import ON_REQUEST

from bucketlog import Conflict, OutcomeUnknown, Unavailable
from bucketlog.protocol.index import Configure
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_the_outcome_of_the_empty_round_does_not_pass_for_the_snapshots(monkeypatch):
    async def commit(request, fences):
        raise OutcomeUnknown("unknown", "id") if request.edit == Configure() else Conflict("overtaken")

    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        await db.put("k", 1)
        monkeypatch.setattr(db._checkout, "commit", commit)
        with pytest.raises(Unavailable, match="not published"):
            await db.snapshot(full=True)
