"""A large round is small on the wire, and still says exactly what was decided."""

from random import Random

import pytest

from bucketlog.protocol.frames import Draft, Note, Verdict, decode_frame, key_mark
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import new_id
from bucketlog.protocol.receipts import Receipt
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
        assert Receipt.of(frame).decision_on(id).commit == decision.commit and id[8:] in frame.id_bytes()


def test_half_of_an_id_is_not_taken_for_it():
    draft, frame = typical_round(30)
    one, other = draft.ids[:2]
    for id in other[:8] + one[8:], one[:8] + one[12:] + other[8:12], one[8:] + other[8:]:
        assert frame.decision_on(id) is None


def test_a_commit_of_a_burst_takes_under_70_bytes():
    assert typical_round(200)[1].size < 70 * 200
