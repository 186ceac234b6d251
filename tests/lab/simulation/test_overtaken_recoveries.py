"""A recovery that lands and never counts is no part of the simulation's log."""

import pytest

from bucketlog.protocol import names
from bucketlog.recovery.head_swap import HeadSwap
from bucketlog_lab.simulation.scenario import simulate


@pytest.mark.parametrize("seed", range(3))
def test_the_simulation_judges_a_recovery_that_was_overtaken(seed, monkeypatch):
    run = HeadSwap.run

    async def losing_the_first_claim(swap, *arguments):
        if swap._survey.number == 1:
            await swap._client.overwrite(names.recovery_claim(1), b"another's")
        return await run(swap, *arguments)

    monkeypatch.setattr(HeadSwap, "run", losing_the_first_claim)
    result = simulate(seed, only=["put"], loses_bucket=True, fault_phase_s=8)
    assert result.violations == [] and result.reached["recovery overtaken"]
