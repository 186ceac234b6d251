"""Which moment a run's requests are counted from."""

from types import SimpleNamespace

import pytest

from bucketlog_lab.bench.harness import BenchHarness


class SlowingStore:
    """The store and the hosts' clock. Counts take a second to come if they are asked for from `slow_from` on."""

    leads = True

    def __init__(self, slow_from):
        self.time, self.slow_from = 0.0, slow_from

    def now(self):
        return self.time

    def sleep_until(self, moment):
        self.time = max(self.time, moment)

    def stats(self):
        self.time += 1.0 if self.time >= self.slow_from else 0.001
        return SimpleNamespace(rows=[self.time])

    def lag_s(self):
        return 0.0

    def read(self, key):
        return None


@pytest.mark.parametrize("slow_from", [99.8, 200.0])
def test_counts_that_come_late_do_not_put_the_warm_up_in_the_bill(slow_from):
    harness = object.__new__(BenchHarness)
    harness.store = harness.hosts = SlowingStore(slow_from)
    harness.url, harness.record = "s3://bucket/log", SimpleNamespace(marks={})
    harness.mark("start")
    harness.mark_again_before("start", 100.0)
    mark = harness.record.marks["start"]
    assert 99.5 < mark.time <= mark.counts[0] < 100.0
