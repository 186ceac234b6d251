"""The reference fleet's shape, and who writes in it."""

from collections import Counter
from itertools import pairwise

import pytest

from bucketlog_lab.bench.layout import Layout, evenly
from bucketlog_lab.bench.workloads import burst, everyday
from bucketlog_lab.fleet import FleetError

FULL = Layout.reference(2000)


def machine_sizes(layout):
    return {site: Counter(map(len, layout.machines(site))) for site in layout.sites}


def test_the_fleet_keeps_its_proportions():
    assert machine_sizes(FULL) == {"cloud": {20: 70}, "office": {1: 400}, "far": {1: 200}}
    assert machine_sizes(Layout.reference(100)) == {"cloud": {20: 3, 10: 1}, "office": {1: 20}, "far": {1: 10}}
    assert machine_sizes(Layout.reference(1)) == {"cloud": {1: 1}}
    assert machine_sizes(Layout(FULL.sizes, shares_machines=False))["cloud"] == {1: 1400}


@pytest.mark.parametrize("by_site", [False, True])
def test_hosts_get_even_shares_and_whole_machines(by_site):
    shares = FULL.among(20, by_site=by_site)
    assert sorted(member for share in shares for member in share) == list(range(2000))
    assert {len(share) for share in shares} == {100}
    assert sum(len(set(map(FULL.machine_of, share))) for share in shares) == 670


def test_on_a_real_network_each_host_is_at_one_site():
    sites = [set(map(FULL.site_of, share)) for share in FULL.among(20, by_site=True)]
    assert sites == [{"cloud"}] * 14 + [{"office"}] * 4 + [{"far"}] * 2
    with pytest.raises(FleetError, match="a host for each"):
        FULL.among(2, by_site=True)


def test_a_bursts_writers_and_commits_are_in_proportion_at_each_site():
    shares = burst.plan({"checkouts": 2000, "writers": None, "commits": None})
    assert Counter(map(FULL.site_of, shares)) == {"cloud": 980, "office": 280, "far": 140}
    commits = Counter(map(FULL.site_of, Counter(shares).elements()))
    assert commits == {"cloud": 3500, "office": 1000, "far": 500}


@pytest.mark.parametrize("seed", range(5))
def test_an_everyday_run_has_a_thousand_commits_from_any_checkout_alike(seed):
    options = {"seed": seed, "checkouts": 2000, "awake": None, "runners": None, "rate": 2, "peak_rate": 50, "peak_s": 2}
    options |= {"fault": None, "fault_every_s": 15}
    commits = everyday.plan(options | {"seconds": everyday.seconds_for_enough_commits(options)})
    sites = Counter(FULL.site_of(call.member) for call in commits)
    assert len(commits) >= 1000
    assert [sites[site] / len(commits) for site in FULL.sites] == pytest.approx([0.7, 0.2, 0.1], abs=0.05)
    assert everyday.runners(options) == list(range(1400))


def test_peaks_come_at_random_times_and_carry_their_rate():
    options = {"seed": 1, "checkouts": 10, "awake": None, "rate": 2, "peak_rate": 50, "peak_s": 2, "seconds": 6000}
    options |= {"fault": None, "fault_every_s": 15}
    gaps = [later - earlier for earlier, later in pairwise(sorted(everyday.peaks(options)))]
    assert len(gaps) == 99 and min(gaps) < 10 and max(gaps) > 120
    assert sum(call.in_peak_s is not None for call in everyday.plan(options)) == pytest.approx(100 * 2 * 50, rel=0.05)


def test_the_awake_are_in_proportion_too():
    assert Counter(map(FULL.site_of, evenly(300, 2000))) == {"cloud": 210, "office": 60, "far": 30}
