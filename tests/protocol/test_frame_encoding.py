"""A large round is small on the wire, and still says exactly what was decided."""

from random import Random

import pytest

from bucketlog.protocol.frames import Draft, Note, Verdict, decode_frame, key_mark
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import new_id
from bucketlog.protocol.receipts import Receipt
from bucketlog.protocol.round_filter import round_filter
from bucketlog_lab.bench import dataset

START = genesis(b"s" * 16, b"l" * 8, 100.0)


def typical_round(commits, first_halves=6):
    random, draft = Random(commits), Draft(START.lineage, 100_000, bytes(16))
    for number in range(commits):
        id = new_id(number % first_halves, 512, random)
        if number % 25 == 24:
            draft.decide(id, Verdict.CONFLICT, Note(key=b"k%d" % number))
            continue
        draft.decide(id, Verdict.COMMITTED, Note(f"ann@host{random.randrange(20)}"))
        keys = [dataset.run_key("run", dataset.zipf_rank(random)).encode() for _ in range(3)]
        values = [str(dataset.written_value(random, f"{number}-{n}")).encode() for n in range(3)]
        draft.changes.extend(keys, values, [draft.commit] * 3)
    return draft, decode_frame(draft.frame(START, 101.0).data)


@pytest.mark.parametrize("first_halves", [1, 6, 255, 256, 10_000])
@pytest.mark.parametrize("commits", [0, 1, 2, 30, 600, 3000])
def test_a_round_gives_back_its_decisions_and_changes(commits, first_halves):
    draft, frame = typical_round(commits, first_halves)
    assert (frame.ids(), frame.notes(), frame.changes({})) == (draft.ids, draft.notes, draft.changes)
    assert all(frame.may_change(key_mark(key)) for key in draft.changes.keys)
    for id, verdict, note in list(zip(draft.ids, draft.verdicts, draft.notes, strict=True))[:: 1 + commits // 99]:
        decision = frame.decision_on(id)
        assert (decision.verdict, decision.key) == (verdict, note.key)
        assert Receipt.of(frame).decisions_on({id})[0].commit == decision.commit and id[8:] in frame.id_bytes()


def test_half_of_an_id_is_not_taken_for_it():
    draft, frame = typical_round(30)
    one, other = draft.ids[:2]
    for id in other[:8] + one[8:], one[:8] + one[12:] + other[8:12], one[8:] + other[8:]:
        assert frame.decision_on(id) is None


def test_a_commit_of_a_burst_takes_under_70_bytes():
    assert typical_round(200)[1].size < 70 * 200


@pytest.mark.parametrize("commits", [50, 300, 1500])
def test_a_large_round_rules_out_most_keys_that_it_leaves_alone(commits):
    _, frame = typical_round(commits)
    assert sum(frame.may_change(key_mark(b"other/%d" % number)) for number in range(2000)) < 2000 / 6


def test_a_round_with_too_many_keys_for_a_filter_rules_out_none():
    _, frame = typical_round(6000)
    assert not frame.filter_units and frame.may_change(key_mark(b"other"))


@pytest.mark.parametrize("count", [1, 15, 16, 400, 70_000])  # an array's header has three sizes
def test_one_change_is_found_as_if_all_were_decoded(count):
    random, draft = Random(count), Draft(START.lineage, 0, bytes(16))
    keys = [b"k%d" % random.randrange(count) for _ in range(count)]
    values = [random.choice([None, b"\xc4\x02k0", random.randbytes(random.randrange(300))]) for _ in keys]
    draft.changes.extend(keys, values, (number**3 for number in range(count)))
    frame = draft.frame(START, 101.0)
    for key in keys[0], keys[-1], *random.choices(keys, k=20), b"k", b"absent":
        assert frame.last_inline_change(key) == draft.changes.last_of(key)


def test_a_filters_bits_are_part_of_the_format():
    assert round_filter([b"\x00\x01", b"\xab\xcd"]).hex() == "010008000000000000a4000000004000"
