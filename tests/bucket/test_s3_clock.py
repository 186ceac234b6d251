import math
import random
from email.utils import formatdate
from types import SimpleNamespace

import pytest

from bucketlog.bucket.timekeeping import BucketClock, Timekeeper

OFFSET_S = 1_800_000_000.437


def observe(clock, now, offset_s=OFFSET_S, latency_s=0.02):
    date = formatdate(int(now + offset_s), usegmt=True).encode()
    clock.observe(date, now - latency_s, now + latency_s)


def test_replies_narrow_the_clock_and_it_never_runs_ahead():
    clock, chance, now = BucketClock(), random.Random(1), 0.0
    for _ in range(100):
        now += chance.uniform(0, 3)
        observe(clock, now, latency_s=chance.choice([0.02, 0.02, 8]))
        assert clock.read(now) <= now + OFFSET_S
    assert clock.read(now) > now + OFFSET_S - 0.1


def test_jumps_are_followed_at_once():
    clock = BucketClock()
    for now, jump_s in enumerate([0, 3600, -3600, 5, 0]):
        observe(clock, now, OFFSET_S + jump_s)
        assert abs(clock.read(now) - (now + OFFSET_S + jump_s)) < 1.1


def test_a_malformed_date_teaches_nothing():
    clock = BucketClock()
    for header in (b"", b"today", b"Mon, 41 Jan 2027 00:00:00 GMT", b"Mon, 01 Xyz 2027 00:00:00 GMT"):
        clock.observe(header, 0, 0)
    assert clock.read(0) is None


@pytest.mark.parametrize("rounded", [math.floor, math.ceil])
@pytest.mark.parametrize("machine_error_s", [0, 0.8, -0.8, 600])
def test_nothing_falls_due_early_whichever_way_dates_are_rounded(rounded, machine_error_s):
    clock, chance, now = BucketClock(), random.Random(1), 0.0
    machine = SimpleNamespace(now=lambda: now, wall_time=lambda: now + OFFSET_S + machine_error_s)
    keeper = Timekeeper(SimpleNamespace(time=lambda: clock.read(now)), machine)
    for _ in range(100):
        now += chance.uniform(0, 3)
        clock.observe(formatdate(rounded(now + OFFSET_S), usegmt=True).encode(), now - 0.02, now + 0.02)
        keeper.note_reply()
        assert max(keeper.earliest(), keeper.present(), keeper.proven_bounds()[0]) <= now + OFFSET_S
    assert keeper.earliest() > now + OFFSET_S - 1.1


@pytest.mark.parametrize("stamp_error_s", [-0.05, 86_400])
def test_an_exact_stamp_spares_the_second_for_a_while_unless_it_is_wrong(stamp_error_s):
    now = 0.0
    machine = SimpleNamespace(now=lambda: now, wall_time=lambda: now + OFFSET_S)
    keeper = Timekeeper(SimpleNamespace(time=lambda: now + OFFSET_S), machine)
    keeper.note_reply()
    keeper.note_stamp(OFFSET_S + stamp_error_s)
    now = 10.0
    assert now + OFFSET_S - keeper.earliest() == pytest.approx(0.05 if stamp_error_s < 0 else 1)
    now = 100.0
    assert now + OFFSET_S - keeper.earliest() == pytest.approx(1)


@pytest.mark.parametrize("stall_s", [0, 10])
def test_neither_slow_replies_nor_stalls_of_the_process_pass_for_a_step_of_the_dates(stall_s):
    clock, chance, now = BucketClock(), random.Random(1), 0.0

    def date_before_a_stall():
        nonlocal now
        date, now = clock.read(now), now + chance.choice([0, 0, stall_s])
        return date

    machine = SimpleNamespace(now=lambda: now, wall_time=lambda: now + OFFSET_S)
    keeper = Timekeeper(SimpleNamespace(time=date_before_a_stall), machine)
    for _ in range(100):
        latency_s = chance.choice([0.02, 8])
        observe(clock, now + latency_s, latency_s=latency_s)
        now += 2 * latency_s
        keeper.note_reply()
        assert keeper.is_proven
