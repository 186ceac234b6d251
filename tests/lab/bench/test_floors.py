"""The models against arithmetic, and against the figures of the larger models that they replace."""

import pytest

from bucketlog_lab.bench.floors import crowd, everyday
from bucketlog_lab.bench.floors.setting import Setting
from bucketlog_lab.bench.layout import LINKS, Layout, evenly
from bucketlog_lab.bench.workloads import burst
from bucketlog_lab.bench.workloads.everyday import plan
from bucketlog_lab.store.settings import EXPRESS_PROFILES, PROFILES

S3, FULL = PROFILES["s3"], Layout.reference(2000)


@pytest.mark.parametrize(
    ("mirror", "dollars", "p99_s"),
    [(None, 100, None), (None, 2000, 0.70), (None, 2750, 0.56), (EXPRESS_PROFILES["s3"], 1500, 0.37)],
)
def test_what_a_bill_buys(mirror, dollars, p99_s):
    options = {"seed": 1, "checkouts": 2000, "awake": None, "rate": 2, "peak_rate": 50, "peak_s": 2, "seconds": 300}
    calls = [call[:3] for call in plan(options | {"fault": None, "fault_every_s": 15})]
    load = everyday.Load(list(range(2000)), calls, 300, 1 / 30, 0.01)
    floor_s = everyday.visible_p99_s(Setting(S3, FULL, LINKS, mirror), load, dollars)
    assert floor_s == pytest.approx(p99_s, abs=0.02)


@pytest.mark.parametrize(("links", "all_saved_s"), [({}, 2.3), (LINKS, 4.2)])
def test_a_burst(links, all_saved_s):
    owed = burst.plan({"checkouts": 2000, "writers": None, "commits": None})
    assert crowd.burst_s(Setting(S3, FULL, links), owed, 1)[0] == pytest.approx(all_saved_s, abs=0.2)


def test_with_a_post_each_the_buckets_write_limit_binds():
    rate = crowd.commits_per_s(Setting(S3, Layout(FULL.sizes, shares_machines=False), {}), evenly(1400, 2000), 1)
    assert rate == pytest.approx(S3.writes_per_s * (1 - crowd.REFUSED_SHARE), rel=0.03)


def test_the_far_link_limits_what_can_be_followed():
    assert Setting(S3, FULL, LINKS).most_commits_followed_per_s() == pytest.approx(300e6 / 8 / 200 / 66)
