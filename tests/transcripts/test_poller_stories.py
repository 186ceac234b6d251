"""When a process polls: `replica/schedule.py`, one story at a time."""

import math
from itertools import pairwise

from msgspec.structs import replace
from poller_story import PollerStory
from pytest import approx
from transcripts import position, transcribed

from bucketlog.tuning import Tuning

story = transcribed("poller")

QUICKEST_S = Tuning().quickest_poll_s


def gaps(times):
    assert len(times) > 2
    return [later - earlier for earlier, later in pairwise(times)]


def keeps_pace(times, pace_s):
    return all(gap == approx(pace_s, rel=0.05) for gap in gaps(times))


@story
def test_the_pace():
    """A small fleet polls at the quickest. A counted one polls as `head` says, from a random moment."""
    s = PollerStory("a")
    s.run(5)
    assert keeps_pace(s.polls(), QUICKEST_S)
    s.tell("head sets a pace of 900 ms")
    s.head = replace(s.head, position=position(1, s.now), pace_ms=900)
    s.run(10)
    assert keeps_pace(s.polls(since=6.5), 0.9)
    return s


@story
def test_a_caller_that_waits():
    """Its poll leaves at once, and takes the place of the next."""
    s = PollerStory("a", pace_ms=900)
    s.run(3)
    s.tell("a caller wants a current read")
    s.processes["a"].schedule.is_asked = True
    s.run(3)
    assert s.polls(since=3)[0] == 3 and keeps_pace(s.polls(since=3), 0.9)
    return s


@story
def test_a_peak():
    """Polls quicken when commits suddenly become frequent, and slow again when they stop."""
    s = PollerStory("a", pace_ms=500)
    s.commit(2, for_s=5)
    s.run(5)
    assert keeps_pace(s.polls(since=1), 0.5)
    s.commit(50, for_s=3)
    s.run(3)
    assert keeps_pace(s.polls(since=6), 0.5 / Tuning().hot_factor)
    s.run(5)
    assert keeps_pace(s.polls(since=9.5), 0.5)
    return s


@story
def test_a_load_that_lasts():
    """It soon counts as usual, so that it does not double the bill."""
    s = PollerStory("a", pace_ms=500)
    s.run(2)
    s.commit(50, for_s=60)
    s.run(60)
    assert keeps_pace(s.polls(since=35), 0.5)
    return s


@story
def test_a_burst():
    """A crowd of writers needs the bucket's reads, so followers slow down."""
    s = PollerStory("a", pace_ms=500)
    s.run(2)
    s.commit(1000, for_s=5, crowd=1400)
    s.run(5)
    assert min(gaps(s.polls(since=3))) > 0.55
    s.run(5)
    assert keeps_pace(s.polls(since=9), 0.5)
    return s


@story
def test_one_failure():
    """It is tried again at once, and does not slow the pace."""
    s = PollerStory("a", pace_ms=900)
    s.run(3)
    s.failures = 1
    s.run(4)
    failed_at, *later = s.polls(since=3)
    assert later[0] - failed_at < 0.1 and keeps_pace(later, 0.9)
    return s


@story
def test_failures():
    """An outage slows polls to a few a minute but never stops them, and a few replies end the slowdown."""
    s = PollerStory("a")
    s.run(2)
    s.tell("the bucket fails")
    s.failures = math.inf
    s.run(60)
    assert all(3 < gap < 12 for gap in gaps(s.polls(since=30)))
    assert s.processes["a"].schedule.was_troubled(s.now)
    s.tell("the bucket is back")
    s.failures = 0
    s.run(40)
    assert keeps_pace(s.polls(since=92), QUICKEST_S) and not s.processes["a"].schedule.was_troubled(s.now)
    return s


@story
def test_slow_replies():
    """Polls overlap to keep the pace, but only a few at a time."""
    s = PollerStory("a")
    s.run(2)
    s.tell("replies take 0.5 s")
    s.reply_s = 0.5
    s.run(3)
    assert keeps_pace(s.polls(), QUICKEST_S)
    s.tell("replies take 10 s")
    s.reply_s = 10
    s.run(9)
    assert len(s.polls(since=5)) <= 3
    return s


@story
def test_idle():
    """A checkout that nobody reads polls rarely. The next read brings the pace back at once."""
    s = PollerStory("a")
    s.run(2)
    s.tell("nobody has read it for a minute")
    s.processes["a"].is_awake = False
    s.run(50)
    assert keeps_pace(s.polls(since=2), Tuning().idle_poll_s)
    s.tell("it is read")
    s.processes["a"].is_awake = True
    s.run(2)
    assert s.polls(since=52)[0] == 52 and keeps_pace(s.polls(since=52), QUICKEST_S)
    return s


@story
def test_the_deputy():
    """One process polls for the machine. When it dies, one other steps in just after the answer was due."""
    s = PollerStory("a", "b", "c", "d")
    s.run(6)
    [poller] = s.pollers(since=2)
    assert keeps_pace(s.polls(since=2), QUICKEST_S)
    s.tell(f"{poller} is killed")
    deputy = s.rota.deputy
    del s.processes[poller]
    s.run(4)
    assert s.pollers(since=6) == {deputy} and max(gaps(s.polls(since=2))) < QUICKEST_S + 0.15
    return s


@story
def test_a_look_that_a_neighbour_has_made():
    """A writer that wants a fresh poll sends none if the machine has just sent one, and never becomes its poller."""
    s = PollerStory("a", "b", pace_ms=900)
    s.run(5)
    [poller] = s.pollers(since=2.5)
    [writer] = [process for process in s.processes.values() if process.name != poller]
    s.run(until=lambda: s.polls(since=5))
    for pause_s, is_sent in (0.01, False), (0.2, True):
        s.run(pause_s)
        s.tell(f"{writer.name} wants a poll no older than 50 ms")
        writer.schedule.look(s.now - 0.05)
        s.run(0.005)
        assert (writer.name in s.pollers(since=5)) == is_sent
    s.run(3)
    assert s.rota.poller == poller
    return s
