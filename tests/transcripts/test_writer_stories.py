"""How a write gets its turn: `writer/policy/machine.py`, one story at a time."""

from itertools import pairwise

from transcripts import transcribed
from writer_story import GET_S, NOBODY, PUT_S, WriterStory

from bucketlog.protocol.head import CombinerInfo
from bucketlog.tuning import Tuning
from bucketlog.writer.policy import timing
from bucketlog.writer.policy.machine import State
from bucketlog.writer.policy.vocabulary import RequestResult

story = transcribed("writer")

ANN = CombinerInfo(b"ann", 25, 2)


def as_combiner():
    """It has won a race with another's post in hand."""
    s = WriterStory(quiet_s=0.5)
    s.hear("a ring is heard", others=1, crowd=1)
    s.save()
    assert s.has_role
    return s


@story
def test_a_lone_writer():
    """In a quiet store a write is one read and one swap, and the next is only a swap. Nobody is named."""
    s = WriterStory(follows=False)
    assert s.save() < GET_S + PUT_S + 0.005
    assert s.save() < PUT_S + 0.005
    s.run(5)
    assert len(s.times("reads all")) == 1 and len(s.times("swaps")) == 2 and not s.times("posts")
    assert (s.info, s.machine.state) == (NOBODY, State.IDLE)
    return s


@story
def test_a_lost_race():
    """The loser posts at once. The winner takes its write along, so it never has to win."""
    s = WriterStory(link_s=0.04)
    s.later(0.08, s.round_of_another)
    s.serve_posts(0.06, ANN)
    assert s.save() < 0.7
    [swapped_at, *_], [posted_at] = s.times("swaps"), s.times("posts")
    assert posted_at - swapped_at < PUT_S + 0.04 + 0.005
    assert s.info == ANN and not s.known.swapped_round
    return s


@story
def test_a_race_that_is_lost_once():
    """A near writer that loses and then wins has seen that the log is shared, so it stays on as the combiner."""
    s = WriterStory()
    s.later(0.04, s.round_of_another)
    assert s.save() < 0.4
    assert len(s.times("swaps")) == 2 and s.has_role
    return s


@story
def test_posting_to_a_standing_combiner():
    """One post, and no look until a verdict could be there. The writer never swaps, however quiet the log was."""
    s = WriterStory(ANN, link_s=0.04, quiet_s=5)
    s.serve_posts(0.13)
    assert s.save() < 0.4
    [posted_at], looks = s.times("posts"), s.times("looks")
    assert looks[0] - posted_at > PUT_S and len(looks) <= 4
    assert not s.times("swaps") and s.info == ANN
    return s


@story
def test_a_post_that_is_missed():
    """While the combiner makes rounds, a post with no verdict is sent again, and nobody is deposed."""
    s = WriterStory(ANN, quiet_s=0)
    s.keep_another_busy()
    s.later(0.1, lambda: s.serve_posts(0.13))
    assert s.save() < 1
    assert len(s.times("posts")) == 2 and not s.times("swaps")
    return s


@story
def test_a_dead_combiner():
    """`head` stands still after a post, so the writer takes the role, having first looked for others' posts."""
    s = WriterStory(ANN, quiet_s=1)
    assert s.save() < 1
    [swapped_at] = s.times("swaps")
    assert s.times("posts")[0] + timing.KEEP_ALIVE_S < s.times("glances")[0] < swapped_at
    assert s.has_role
    return s


@story
def test_a_deputy():
    """It reads a crowd's posts and watches `head` closely, so it is the first to replace a dead combiner."""
    s = WriterStory(quiet_s=0)
    s.round_of_another(CombinerInfo(b"ann", 25, 1400, deputy=s.machine.id))
    s.hear("a crowd is waiting", others=1400, crowd=1400)
    assert s.save() < 0.8
    assert s.has_role and not s.times("glances") and not s.times("stops listening")
    return s


@story
def test_a_combiner_that_died_long_ago():
    """It would have retired by now, so the writer does not wait for it."""
    s = WriterStory(ANN, quiet_s=60)
    assert s.save() < GET_S + PUT_S + 0.005
    assert not s.times("posts") and s.info == NOBODY
    return s


@story
def test_a_deaf_combiner():
    """It makes rounds but takes no post. The writer posts ever more rarely, and in the end takes the role."""
    s = WriterStory(ANN, quiet_s=0)
    s.keep_another_busy()
    assert 2 < s.save() < 8
    assert s.has_role and len(s.times("posts")) < 10 and len(s.times("looks")) < 100
    return s


@story
def test_a_combiner_that_finds_itself_deaf():
    """It cannot read the inbox, and its own writes keep others out. So it stops swapping until one has taken over."""
    s = as_combiner()
    s.hear("reads of the inbox keep failing", is_deaf=True)
    since = s.elapsed_s
    while not s.writes:
        assert s.elapsed_s - since < 2.5
        s.run(0.3)
        s.write()
        s.run(until=lambda: not s.writes or s.machine.state is State.POSTING)
    since, s.heard = s.elapsed_s, s.heard._replace(is_deaf=False)
    s.later(1.2, lambda: s.round_of_another(ANN, s.writes))
    s.run(until=lambda: not s.writes)
    assert not s.times("swaps", since) and s.info == ANN
    return s


@story
def test_a_nearer_writer():
    """A far combiner slows everyone, so a near writer takes the role without waiting for it to fail."""
    s = WriterStory(CombinerInfo(b"ann", 225, 2), quiet_s=0)
    assert s.save() < 0.6
    assert s.has_role and s.info.distance_ms == 25
    return s


@story
def test_a_writer_that_is_only_a_little_nearer():
    """The role stays where it is."""
    s = WriterStory(CombinerInfo(b"ann", 40, 2), quiet_s=0)
    s.serve_posts(0.15)
    s.save()
    assert not s.times("swaps")
    return s


@story
def test_a_guests_turn():
    """A large write asks for a round, makes it, and hands the role back."""
    s = WriterStory(ANN, quiet_s=0)
    s.on_post = lambda _: s.later(0.13, lambda: s.round_of_another(CombinerInfo(b"ann", 25, 2, 600, s.machine.id)))
    assert s.save(is_large=True) < 0.5
    assert s.states() == ["RACING", "POSTING", "GUEST"] and len(s.times("swaps")) == 1 and s.info == ANN
    return s


@story
def test_a_guest_that_never_comes():
    """The combiner leaves `head` alone for the time that it promised, though a post waits, and then goes on."""
    s = as_combiner()
    s.hear("bob asks for a turn of 500 ms", turn=(b"bob", 500))
    s.run(until=lambda: s.info.guest == b"bob")
    since = s.elapsed_s
    s.hear("a post is heard", others=1)
    s.run(until=lambda: not s.heard.others)
    [swapped_at] = s.times("swaps", since)
    assert 0.5 <= swapped_at - since < 0.7
    assert s.has_role and not s.info.guest
    return s


@story
def test_a_crowd():
    """After a short head start, each of 1,400 writers keeps a pace at which all fit under the bucket's limit."""
    s = WriterStory(CombinerInfo(b"ann", 25, 1400), quiet_s=0)
    s.keep_another_busy()
    s.serve_posts(0.15)
    for _ in range(7):
        s.save()
    posts = s.times("posts")
    assert len(posts) == 7 and all(1400 / (later - earlier) < 3500 for earlier, later in pairwise(posts[3:]))
    assert len(s.times("looks")) <= 14 and not s.times("swaps")
    return s


@story
def test_overload():
    """In a crowd a writer posts only its oldest few writes, and the rest wait in line behind them."""
    s = WriterStory(CombinerInfo(b"ann", 25, 1400), quiet_s=0)
    s.keep_another_busy()
    s.serve_posts(0.15)
    posted, serve = [], s.on_post
    s.on_post = lambda writes: (posted.append(list(writes)), serve(writes))
    for _ in range(8):
        s.write()
    called = list(s.writes)
    s.run(until=lambda: not s.writes)
    assert posted == [called[:3], called[3:6], called[6:]]
    return s


@story
def test_a_log_that_stands_still():
    """Writes keep coming, but posts grow rarer: a crowd's would use up the bucket's limit, and keep out every swap."""
    s = WriterStory(CombinerInfo(b"ann", 25, 2, 3000), quiet_s=0)
    for _ in range(20):
        s.write()
        s.run(0.1)
    assert len(s.times("posts")) == 5
    return s


@story
def test_a_throttled_post():
    """It waits for longer than after another failure, since whoever throttled it needs a swap to get through."""
    s = WriterStory(CombinerInfo(b"ann", 25, 2, 3000), quiet_s=0)
    s.post_endings = [RequestResult.CONTENDED]
    s.write()
    s.run(0.5)
    first, second = s.times("posts")
    assert second - first > 0.2
    assert len(s.times("looks")) > 2  # that wait is no sign of an overloaded host
    return s


@story
def test_combining_for_a_crowd():
    """While a crowd waits, rounds go on even with nothing to decide, so that none of it takes over."""
    s = as_combiner()
    s.hear("300 posts are heard", others=300, crowd=300)
    since = s.elapsed_s
    s.run(1.5)
    swaps = s.times("swaps", since)
    soonest_claim_s = timing.patience_s(s.info, 0, 0, 0)
    assert s.info.crowd == 300 and len(swaps) > 3
    assert all(later - earlier < soonest_claim_s for earlier, later in pairwise([*swaps, s.elapsed_s]))
    return s


@story
def test_retiring():
    """A combiner that nobody needs makes no rounds, and after a while takes its name out of `head`."""
    s = as_combiner()
    since = s.elapsed_s
    s.run(30)
    [swapped_at] = s.times("swaps", since)
    assert abs(swapped_at - since - Tuning().standing_s) < 0.2
    assert s.info == NOBODY and s.times("stops listening", swapped_at)
    return s


@story
def test_closing():
    """A combiner that serves few gives up the role at once, with the posts that it holds."""
    s = as_combiner()
    s.hear("a post is heard", others=1)
    s.close()
    since = s.elapsed_s
    s.run(5)
    assert s.times("swaps", since) == [since]
    assert (s.info, s.heard.others, s.machine.state) == (NOBODY, 0, State.IDLE)
    return s


@story
def test_closing_beside_busy_writers():
    """It serves them for a little longer, and then leaves whatever they go on to post."""
    s = as_combiner()
    s.hear("five writers keep posting", others=1, crowd=5)
    s.every(0.25, lambda: s.hear("", others=1))
    s.close()
    since = s.elapsed_s
    s.run(5)
    assert timing.LINGER_S <= s.times("swaps")[-1] - since < timing.LINGER_S + 0.2
    assert (s.info, s.machine.state) == (NOBODY, State.IDLE)
    return s


def test_pauses_grow_once_swaps_have_failed_for_long():
    s = WriterStory()
    s.endings = [RequestResult.FAILED] * 45
    s.save()
    times = s.times("swaps")
    assert all(later - earlier < 0.5 for earlier, later in pairwise(times) if later < 6)
    assert 1 < times[-1] - times[-2] < 2.2


@story
def test_swaps_that_fail():
    """The first is tried again at once, and later ones after short pauses. Each follows a fresh read."""
    s = WriterStory()
    s.endings = [RequestResult.FAILED] * 9
    s.save()
    gaps = [later - earlier for earlier, later in pairwise(s.times("swaps"))]
    assert gaps[0] < GET_S + PUT_S + 0.005 and 0.2 < gaps[-1] < 0.5
    assert len(s.times("reads all")) == len(s.times("swaps")) == 10
    return s


@story
def test_a_far_writer_replaces_a_dead_combiner():
    """The read that shows it to be dead is the one that the swap needs, so the takeover costs two trips."""
    s = WriterStory(ANN, link_s=0.2, quiet_s=0)
    s.known = s.known.seeing(s.head, None, "1", s.now).confirming(s.now, 1)
    s.save()
    [read_at], [swapped_at] = s.times("reads all of head"), s.times("swaps")
    assert swapped_at - read_at < 0.25 and s.has_role
    return s


@story
def test_a_link_that_cannot_carry_the_log():
    """Its polls now take 20 s. It posts at the position in the header, and is saved by an answer, time after time."""
    s = WriterStory(CombinerInfo(b"ann", 25, 500), link_s=0.2, quiet_s=0)
    s.keep_another_busy()
    s.serve_posts(0.3)
    s.save()
    s.tell("the link is full")
    s.download_s, held = 20, s.known.round
    assert max(s.save() for _ in range(5)) < 1.3
    assert s.known.round <= held + 1 and len(s.times("posts, wanting")) == 5
    return s
