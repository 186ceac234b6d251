"""The mirror's rules by themselves, with no bucket."""

import pytest

from bucketlog.environment import Moment
from bucketlog.protocol.mirror_versions import Offer, Version, label_for, split_label, with_label
from bucketlog.protocol.polling import Polling
from bucketlog.replica.mirror_trust import NEVER, MirrorTrust, is_recent
from bucketlog.tuning import Tuning

EMPTY = Version("empty", None)


def copied(round, replaced, seen, id):
    label = label_for(Offer(b"", round, "etag", 1000.0, seen), replaced, id)
    return label and Version(f"version {id}", label)


def versions(count):
    """Each copier had seen the one before."""
    made = [EMPTY]
    for id in range(count):
        made.append(copied(id, made[-1], made[-1], id))
    return made[1:]


def after_polls(*found):
    trust = MirrorTrust()
    for second, version in enumerate(found):
        dated = trust.dated(trust.vouched_at(version.label))
        trust = dated.reaching(version.label, version.etag, b"", Moment(second, second))
    return trust


def test_only_a_later_round_or_a_later_read_replaces_a_version():
    *_, before, last = versions(6)
    assert copied(6, last, None, 9)
    assert copied(2, last, last, 9)
    assert not copied(5, last, before, 9)
    assert not copied(4, last, None, 9)


def test_an_empty_or_damaged_version_takes_only_a_later_read():
    assert copied(7, EMPTY, EMPTY, 1)
    assert not copied(7, EMPTY, None, 1)
    assert not copied(7, EMPTY, Version("another empty one", None), 1)


def test_a_copier_vouches_only_against_what_it_knew_to_be_replaced():
    _, second, third, fourth = versions(4)
    for seen, against in (fourth, [0, 1, 2]), (third, [0, 1]), (second, [0]), (None, []):
        label = copied(9, fourth, seen, 9).label
        assert list(filter(label.vouches_against, range(10))) == against


def test_a_copy_is_dated_by_the_last_poll_that_a_version_vouches_against():
    first, second, third = versions(3)
    assert after_polls(first, second).current_at == NEVER
    assert after_polls(first, first, second, third).current_at == Moment(1, 1)


def test_versions_that_are_put_back_date_nothing_again():
    first, _, third = versions(3)
    assert after_polls(first, third, first, third).current_at == Moment(0, 0)
    many = versions(30)
    assert after_polls(many[0], many[-1]).current_at == NEVER


def test_an_old_label_is_refused_by_the_buckets_clock():
    label = versions(1)[0].label
    assert is_recent(label, 1002) and is_recent(label, 900) and not is_recent(label, 1005)


def test_a_label_counts_only_whole_and_with_its_own_head_and_token():
    head, label = b"the bytes of a head", versions(3)[-1].label
    data = with_label(head, label, b"token")
    assert split_label(data[4:], b"token") == (head[4:], label)
    assert split_label(data, b"other")[1] is None
    for at in range(len(head) - 9, len(data)):
        assert split_label(data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :], b"token")[1] is None
        assert split_label(data[:at], b"token")[1] is None
        assert split_label(data[at + 1 :], b"token")[1] is None


@pytest.mark.parametrize(
    ("polling", "polls_per_s", "checks_per_s"),
    [
        (Polling(None, 670, 2000, 0, 750), 6000, 20),
        (Polling(None, 3350, 10_000, 0, 3750), 20_000, 20),
        (Polling(30, 670, 2000, 0, 750), 90, 10),
    ],
)
def test_a_fleet_keeps_to_its_budget(polling, polls_per_s, checks_per_s):
    assert 1000 * polling.shares / polling.mirror_pace_ms(Tuning()) == pytest.approx(polls_per_s, rel=0.01)
    assert 1000 * polling.shares / polling.check_ms(Tuning()) == pytest.approx(checks_per_s, rel=0.01)
