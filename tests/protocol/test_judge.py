from random import Random

import pytest
from msgspec.structs import astuple

from bucketlog.errors import Corrupt
from bucketlog.protocol import names
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.frames import Verdict
from bucketlog.protocol.head import first_head
from bucketlog.protocol.index import AddSnapshot, RaiseFloor
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import Proposal, RangeCheck, Request, new_id
from bucketlog.protocol.records import Writes, digest_bytes, record_hash


class Log:
    """A log in a dict, which checks the digest after every round."""

    def __init__(self):
        self.position = genesis(b"s" * 16, b"l" * 8, 0.0)
        self.index = first_head(self.position).index
        self.recent = RecentRounds(self.position)
        self.records = {}
        self.random = Random(0)

    def get(self, key):
        return self.records.get(key)

    def scan(self, start, end):
        return ((key, *self.records[key]) for key in sorted(self.records) if start <= key < end)

    def proposal(self, put=None, window=100, **fields):
        put = put or {}
        request = Request(Writes(list(put), list(put.values())), **{"lineage": self.position.lineage, **fields})
        at = self.position
        return Proposal(new_id(at.round, window, self.random), at.round, at.chain, "", request)

    def round(self, *proposals):
        draft, self.index = Judge(self, self.position).build(proposals, self.recent, self.index, {})
        frame = draft.frame(self.position, 0.0)
        changes = frame.changes({})
        for key, value, version in zip(changes.keys, changes.values, changes.versions, strict=True):
            self.records.pop(key, None)
            if value is not None:
                self.records[key] = value, version
        self.position = frame.position(self.position.store_id)
        self.recent.extend([frame], keep_rounds=3)
        assert frame.digest == digest_bytes(sum(record_hash(key, *entry) for key, entry in self.records.items()))
        return [Verdict(verdict) for verdict in frame.verdicts()]


@pytest.fixture
def log():
    return Log()


def test_each_proposal_is_judged_after_those_before_it(log):
    first, second = (log.proposal({b"k": value}, expect=[(b"k", 0)]) for value in (b"1", b"2"))
    third = log.proposal({b"k": b"3"}, expect=[(b"k", 1)])
    assert log.round(first, second, third) == [Verdict.COMMITTED, Verdict.CONFLICT, Verdict.COMMITTED]
    assert log.records == {b"k": (b"3", 2)}


def test_an_id_is_decided_once(log):
    proposal = log.proposal(adds=[(b"n", b"1")])
    assert log.round(proposal, proposal) == [Verdict.COMMITTED]
    for _ in range(6):  # on past the rounds that the judge remembers
        assert log.round(proposal) == []
    assert log.records[b"n"][0] == b"1"


def test_the_first_of_a_write_and_its_cancellation_wins(log):
    write = log.proposal({b"k": b"1"})
    cancellation = Proposal(write.id, write.seen_round, write.seen_chain, "", None)
    assert log.round(cancellation, write) == [Verdict.CANCELLED]
    assert log.round(write) == []


def test_a_proposal_is_dead_after_its_window(log):
    late, on_time = log.proposal({b"a": b"1"}, window=1), log.proposal({b"b": b"1"}, window=2)
    log.round()
    assert log.round(late, on_time) == [Verdict.COMMITTED]
    assert list(log.records) == [b"b"]


def test_a_proposal_made_on_another_history_is_not_judged(log):
    proposal = log.proposal({b"k": b"1"})
    proposal.seen_chain = bytes(16)
    assert log.round(proposal) == []


def test_a_write_after_its_grant_closed_in_the_same_round_is_refused(log):
    log.round(log.proposal({b"lease": b"1"}))
    early, late = (log.proposal({key: b"1"}, fences=[(b"lease", 1)]) for key in (b"early", b"late"))
    verdicts = log.round(early, log.proposal({b"lease": None}), late)
    assert verdicts == [Verdict.COMMITTED, Verdict.COMMITTED, Verdict.LEASE_LOST]


def test_old_lineages_and_late_rounds_are_refused(log):
    log.round()
    verdicts = log.round(log.proposal(lineage=b"other"), log.proposal(last_round=1), log.proposal(last_round=2))
    assert verdicts == [Verdict.OLD_LINEAGE, Verdict.TOO_LATE, Verdict.COMMITTED]


@pytest.mark.parametrize("same_round", [False, True])
@pytest.mark.parametrize(
    ("change", "verdict"),
    [
        ({b"b2": b"1"}, Verdict.CONFLICT),
        ({b"b1": b"2"}, Verdict.CONFLICT),
        ({b"b1": None}, Verdict.CONFLICT),
        ({b"b1": None, b"b2": b"1"}, Verdict.CONFLICT),
        ({b"c": b"1", b"a": None}, Verdict.COMMITTED),
    ],
)
def test_a_scanned_range_must_be_unchanged(log, change, verdict, same_round):
    log.round(log.proposal({b"a": b"1", b"b1": b"1"}))
    scanner, other = log.proposal(ranges=[RangeCheck(b"b", b"c", 1, 1)]), log.proposal(change)
    if not same_round:
        log.round(other)
    assert log.round(other, scanner)[-1] == verdict


@pytest.mark.parametrize("held", [b'"5"', b"true", b"null", b"[1]", b"1.7e308"])
def test_adding_to_what_is_not_a_number_writes_nothing(log, held):
    log.round(log.proposal({b"n": held}))
    assert log.round(log.proposal({b"k": b"1"}, adds=[(b"n", b"1.7e308")])) == [Verdict.NOT_A_NUMBER]
    assert log.records == {b"n": (held, 1)}


def test_an_attachment_below_the_floor_is_refused(log):
    key = names.new_object("attachments", log.position, log.random)
    log.round()
    verdicts = log.round(log.proposal(edit=RaiseFloor(1, [])), log.proposal(attachment=key))
    assert verdicts == [Verdict.EDITED, Verdict.COLLECTED]


def test_an_edit_that_no_longer_fits_is_a_conflict_and_leaves_the_index(log):
    before = log.index
    stale = AddSnapshot(before.snapshots[0], oldest_upload=0, borrows_from=[])
    assert log.round(log.proposal(edit=stale)) == [Verdict.CONFLICT]
    assert log.index == before


def test_a_posted_amount_that_is_no_number_is_not_added(log):
    assert log.round(log.proposal(adds=[(b"n", b"true")])) == [Verdict.NOT_A_NUMBER]


def test_deleting_an_absent_key_does_not_disturb_a_range(log):
    scanned = log.proposal({b"other": b"1"}, ranges=[RangeCheck(b"a", b"b", 0, 0)])
    assert log.round(log.proposal({b"absent": None}), scanned) == [Verdict.COMMITTED] * 2


def test_a_new_combiner_knows_the_ids_of_the_rounds_that_it_was_given(log):
    decided, waiting = log.proposal({b"k": b"1"}), log.proposal({b"k": b"2"})
    assert RecentRounds.of([], log.position).proves_undecided(decided)
    draft, _ = Judge(log, log.position).build([decided], log.recent, log.index, {})
    frame = draft.frame(log.position, 0.0)
    recent = RecentRounds.of([frame], frame.position(log.position.store_id))
    assert recent.proves_undecided(waiting) and not recent.proves_undecided(decided)


def test_an_expectation_of_leading_bytes_holds_through_other_changes_of_its_record():
    log = Log()

    def relying():
        return log.proposal({b"other": b"1"}, expect=[(b"k", b"[1,")])

    assert log.round(relying(), log.proposal({b"k": b"[1,2]"}), relying()) == [Verdict.CONFLICT, 0, 0]
    assert log.round(log.proposal({b"k": b"[1,3]"}), relying()) == [0, 0]
    assert log.round(log.proposal({b"k": b"[2,3]"}), relying()) == [0, Verdict.CONFLICT]


def test_a_term_of_a_later_release_is_refused():
    log = Log()
    later, plain = log.proposal({b"k": b"1"}, later_terms={"has": [b"k", b"field"]}), log.proposal({b"other": b"1"})
    assert log.round(unpack(pack(later), Proposal), plain) == [Verdict.UNKNOWN_TERM, Verdict.COMMITTED]
    assert list(log.records) == [b"other"]
    with pytest.raises(Corrupt):
        unpack(pack([*astuple(plain.request), [[b"k", b"field"]]]), Request)
