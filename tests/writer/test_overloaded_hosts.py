"""A waiting writer asks less of an overloaded fleet."""

import math
from random import Random
from types import SimpleNamespace

from msgspec.structs import replace

from bucketlog.protocol.head import CombinerInfo, first_head
from bucketlog.protocol.position import genesis
from bucketlog.replica.state import Known
from bucketlog.writer.policy.posting import Posting
from bucketlog.writer.policy.timing import ROUND_S, round_gap_s
from bucketlog.writer.policy.vocabulary import Facts, Look, Send, WaitingWrite


def wait_in_vain(posting, crowd, now, seconds, late_s=0.0, is_missed=False, carried=0, **load):
    """When it posts and looks, and when it would claim the role, while `head` stands still or misses it."""
    header = replace(first_head(genesis(bytes(16), bytes(8), 0)).header(), combining=CombinerInfo(b"other", 0, crowd))
    began, write, posts, looks, claims_at = now, WaitingWrite(), [], [], math.inf
    while now < began + seconds:
        facts = Facts(Known(header, advanced_at=began, confirmed_at=now), [write], **load)
        posting.note_wake(now)
        *actions, wait = posting.send(facts, now) + posting.watch(facts, now)
        if any(isinstance(action, Send) for action in actions):
            posts.append(now - began)
            write.sent_at = now
            posting.note_gathered(carried)
            header = replace(header, position=replace(header.position, round=header.position.round + is_missed))
        looks += [now - began for action in actions if isinstance(action, Look)]
        if posting.is_let_down(facts, now):
            claims_at = min(claims_at, now - began)
        now = wait.until + late_s
    return posts, looks, claims_at


def test_one_whose_timers_run_late_looks_posts_and_claims_later_but_not_without_bound():
    posts, looks, claims_at = wait_in_vain(Posting(Random(0), 60), 1, 0, 2)
    late_posts, late_looks, late_claims_at = wait_in_vain(Posting(Random(0), 60), 1, 0, 2, late_s=0.06)
    assert len(late_looks) < len(looks) / 2 and late_posts[1] > posts[1] + 0.5 and late_claims_at > claims_at + 0.5
    assert wait_in_vain(Posting(Random(0), 60), 1, 0, 5, late_s=0.5)[2] < claims_at + 2


def test_one_that_a_calm_round_has_missed_posts_again_however_late_its_timers_run():
    usual_s = wait_in_vain(Posting(Random(0), 60), 1, 0, 2, is_missed=True)[0][1]
    assert wait_in_vain(Posting(Random(0), 60), 1, 0, 2, late_s=0.06, is_missed=True)[0][1] < usual_s + 0.07


def test_one_in_a_slow_crowd_puts_off_its_first_look_until_verdicts_are_quick_again():
    posting = Posting(Random(0), 60)
    usual_s = wait_in_vain(posting, 200, 0, 0.8)[1][0]
    assert wait_in_vain(posting, 200, 10, 0.8)[1][0] > 2 * usual_s
    for began in range(20, 120, 10):
        wait_in_vain(posting, 200, began, 0.1)
    assert wait_in_vain(posting, 200, 200, 0.8)[1][0] < 1.01 * usual_s


def test_one_whose_combiner_has_counted_nobody_looks_and_posts_less_but_claims_as_soon():
    posts, looks, claims_at = wait_in_vain(Posting(Random(0), 60), 1, 0, 1.2)
    new_posts, new_looks, new_claims_at = wait_in_vain(Posting(Random(0), 60), 0, 0, 1.2)
    assert len(new_posts) == 1 < len(posts) and len(new_looks) < len(looks) / 2 and new_claims_at <= claims_at + 0.01


def test_a_crowd_goes_by_the_pace_of_its_rounds_but_not_by_a_pause_before_them():
    def gap_s(crowd, *times):
        return round_gap_s(crowd, [SimpleNamespace(time=time) for time in times])

    assert gap_s(1400, 0, 60, 60.5, 61.25) == 0.5
    assert gap_s(1400, 0) == gap_s(1400, 0, 0.001) == gap_s(2, 0, 1, 2) == ROUND_S


def test_a_carrier_looks_more_often_unless_its_host_or_the_bucket_is_overloaded():
    def looks(**terms):
        return len(wait_in_vain(Posting(Random(0), 60), 1400, 0, 0.8, **terms)[1])

    assert 2 * looks() < looks(carried=15) <= 4 * looks()
    for load in {"advance_gap_s": 0.3}, {"slowdown": 1.5}:
        assert looks(carried=15, **load) == looks(**load)
