import random
from email.utils import formatdate

from bucketlog.bucket.timekeeping import BucketClock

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
