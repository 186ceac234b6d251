"""The least p99 from call to visible that a month's bill can buy.

A writer rings a bell that the combiner keeps reading, the combiner swaps, and each machine polls at a steady pace.
In a peak rings hide each other, so the combiner lists the posts, and machines poll faster once they have noticed.
Whatever the writes and the upkeep leave of the bill goes to polls, shared between the sites in the best way.
With a mirror, every request but the swap goes there, and so does a copy of each round once its swap has returned.
"""

import random
from bisect import bisect_right
from collections import Counter
from typing import NamedTuple

from bucketlog_lab.bench.floors.setting import Setting, draw
from bucketlog_lab.bench.layout import MONTH_S, TRANSFER_DOLLARS_A_GB
from bucketlog_lab.store.settings import Latency
from bucketlog_lab.store.stats import DOLLARS_PER_MILLION, EXPRESS_DOLLARS_PER_MILLION

GET_DOLLARS, PUT_DOLLARS = (DOLLARS_PER_MILLION[kind] / 1e6 for kind in ("GET", "PUT"))
MIRRORS_DOLLARS = tuple(EXPRESS_DOLLARS_PER_MILLION[kind] / 1e6 for kind in ("GET", "PUT"))
BELL_GAP_S, LISTING_GAP_S = 0.02, 0.03
PEAK_SPEED_UP = 2
DOLLARS_A_CHECKOUT = 0.055  # a month, for heartbeats, the census and upkeep
POLL_BYTES, LONE_COMMIT_BYTES = 310, 320  # with their headers
SAMPLES = 40_000


class Load(NamedTuple):
    awake: list[int]
    calls: list[tuple[float, int, float | None]]  # when, by whom, and how far into a peak if it is in one
    seconds: float
    peak_share: float  # of the time
    failing: float  # the share of requests


class Sighting(NamedTuple):
    site: str
    fixed_s: float  # all but the wait for a poll,
    phase: float  # which is this share of the interval
    in_peak_s: float  # how long the peak could have been known there


def visible_p99_s(setting: Setting, load: Load, dollars: float) -> float | None:
    """None if polls would get under half of the bill: so small a fleet does better without a standing combiner."""
    layout = setting.layout
    checkouts = Counter(map(layout.site_of, load.awake))
    machines = Counter({layout.machine_of(member): layout.site_of(member) for member in load.awake}.values())
    byte_dollars = {site: TRANSFER_DOLLARS_A_GB / 1e9 * (site in setting.links) for site in machines}
    get_dollars, put_dollars = MIRRORS_DOLLARS if setting.mirror else (GET_DOLLARS, PUT_DOLLARS)
    poll_dollars = {site: machines[site] * (get_dollars + POLL_BYTES * byte_dollars[site]) for site in machines}
    sightings, rounds_a_commit = sightings_of(setting, load)

    commit_dollars = 2 * put_dollars + rounds_a_commit * (PUT_DOLLARS + put_dollars * bool(setting.mirror))
    commit_dollars += LONE_COMMIT_BYTES * sum(machines[site] * byte_dollars[site] for site in machines)
    combiner_dollars = get_dollars / BELL_GAP_S + load.peak_share * put_dollars / LISTING_GAP_S
    left = (dollars - DOLLARS_A_CHECKOUT * len(load.awake)) / MONTH_S  # a second
    left -= combiner_dollars + commit_dollars * len(load.calls) / load.seconds
    left /= 1 + load.peak_share * (PEAK_SPEED_UP - 1)

    def p99_s(power: float) -> float:
        """The dearer a site is for each checkout, the slower it polls."""
        weights = {site: (poll_dollars[site] / checkouts[site]) ** power for site in machines}
        scale = sum(poll_dollars[site] / weights[site] for site in machines) / left
        waits = list[float]()
        for site, fixed_s, phase, in_peak_s in sightings:
            interval_s = scale * weights[site]
            waits.append(fixed_s + phase * interval_s / (PEAK_SPEED_UP if in_peak_s > interval_s else 1))
        return sorted(waits)[int(0.99 * len(waits))]

    return min(p99_s(power / 20) for power in range(8)) if left * MONTH_S > dollars / 2 else None


def sightings_of(setting: Setting, load: Load) -> tuple[list[Sighting], float]:
    """Of commits by checkouts drawn at random, and the rounds that there are for each commit."""
    rng, layout, calls = random.Random(0), setting.layout, load.calls
    profile = setting.mirror or setting.profile

    def request_s(latency: Latency, site: str | None = None) -> tuple[float, float]:
        """Until it takes effect, with one retry, and from then to its reply."""
        trip_s = setting.link(site).round_trip_s if site else 0.0
        half_s = (trip_s + draw(rng, latency)) / 2
        return half_s + (trip_s + draw(rng, latency) if rng.random() < load.failing else 0.0), half_s

    def heard_s(member: int, in_peak: bool) -> float:
        """The combiner's reads overlap, so the first to come back counts."""
        site = layout.site_of(member)
        gap_s, latency = (LISTING_GAP_S, profile.listing) if in_peak else (BELL_GAP_S, profile.read)
        first_s = request_s(profile.write, site)[0] + rng.uniform(0, gap_s)
        found_s = first_s + min(number * gap_s + draw(rng, latency) / 2 for number in range(4))
        return found_s + draw(rng, profile.read) * in_peak

    sightings, rounds = list[Sighting](), 0
    while len(sightings) < SAMPLES:
        heard = sorted((at + heard_s(member, peak_s is not None), at, peak_s or 0.0) for at, member, peak_s in calls)
        free_at, first = 0.0, 0
        while first < len(heard):
            began = max(free_at, heard[first][0])
            there_s, back_s = request_s(setting.profile.write)
            shown_s = there_s + (
                back_s + request_s(profile.conditional_write or profile.write)[0] if setting.mirror else 0
            )
            end = bisect_right(heard, began, key=lambda call: call[0])
            for _, called, peak_s in heard[first:end]:
                site = layout.site_of(rng.choice(load.awake))
                to_poll_s, reply_s = request_s(profile.read, site)
                fixed_s = began + shown_s - called + to_poll_s  # as long as the way back, with any retry
                sightings.append(Sighting(site, fixed_s, rng.random(), peak_s - 2 * reply_s))
            free_at, first, rounds = began + there_s + back_s, end, rounds + 1
    return sightings, rounds / len(sightings)
