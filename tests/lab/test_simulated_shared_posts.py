"""Few seeds draw both a crowd and one machine for it, so these are given both."""

import pytest

from bucketlog.writer.inbox.outbox import Outbox
from bucketlog_lab.simulation.scenario import simulate

ACTIVITIES = ["burst", "change of mind", "transfer", "hold lock"]
FAULTS = ["pause", "crash", "stall the combiner", "doubtful writes"]


@pytest.mark.parametrize("seed", range(3))
def test_promises_hold_while_a_machines_writers_share_posts(seed, monkeypatch):
    left, leave = [], Outbox.leave

    def counted(outbox, post):
        left.append(leave(outbox, post))
        return left[-1]

    monkeypatch.setattr(Outbox, "leave", counted)
    result = simulate(seed, only=ACTIVITIES + FAULTS, neighbours=6, ringing_crowd=2, processes=[2] * 6)
    assert not result.violations and any(left)
