"""An open bug of servers that accept a swap of a `head` that was deleted."""

from open_bugs import expect, open_bug

from bucketlog_lab.simulation import records
from bucketlog_lab.simulation.scenario import simulate


@open_bug("spares-14")
def test_a_write_whose_checkout_reads_a_rival_round_is_not_called_refused():
    result = simulate(
        460,
        only=list(records.ACTIVITIES),
        is_like_minio=True,
        loses_bucket=True,
        relocates=False,
        waits_for_spares=True,
        fault_phase_s=6,
    )
    expect(not any("refused write applied" in str(each) for each in result.violations), result.violations)
