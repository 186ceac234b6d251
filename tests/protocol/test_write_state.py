"""The steps of the argument that a write is reported as refused only if it can never land."""

from functools import partial
from random import Random

from msgspec.structs import replace

from bucketlog.errors import LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.protocol.frames import Draft, Note, Verdict
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import new_id
from bucketlog.protocol.write_state import Stage, WriteState

START = genesis(b"s" * 16, b"l" * 8, 0.0)
RANDOM = Random(0)


def round_after(at, deciding=None):
    draft = Draft(at.lineage, at.commit, at.digest)
    if deciding:
        draft.decide(deciding, Verdict.COMMITTED, Note())
    return draft.frame(at, 0.0)


def next_position(at):
    return round_after(at).position(at.store_id)


def prepare(write, at):
    write.prepare(at, partial(new_id, at.round, 2, RANDOM))
    return write.id


def sent(through=1):
    prepare(write := WriteState(), START)
    write.note_sent(through)
    return write


def test_an_unsent_write_keeps_its_id_until_its_window_has_passed():
    write, second = WriteState(), next_position(START)
    id = prepare(write, START)
    assert prepare(write, second) == id != prepare(write, next_position(second))


def test_what_a_write_has_seen_of_the_log_never_goes_back():
    write, second = WriteState(), next_position(START)
    prepare(write, second)
    prepare(write, START)
    assert write.seen == second


def test_a_write_in_doubt_neither_skips_rounds_nor_takes_a_second_id():
    write = sent(through=2)
    id = write.id
    assert (prepare(write, next_position(next_position(START))), write.seen) == (id, START)


def test_only_the_next_round_of_its_own_log_ends_the_doubt():
    write = sent()
    write.read(round_after(next_position(START)))
    write.read(round_after(replace(START, chain=b"x" * len(START.chain))))
    assert write.stage is Stage.IN_DOUBT
    write.read(round_after(START))
    assert write.stage is Stage.UNSENT


def test_a_cancellation_does_not_prolong_the_doubt_and_the_first_reason_stands():
    write, reason = sent(), LeaseLost("first")
    write.withdraw(reason)
    write.note_sent(2)
    write.withdraw(Unavailable("second"))
    write.read(round_after(START))
    assert (write.stage, write.error) == (Stage.REFUSED, reason)


def test_a_write_that_the_log_never_decided_is_refused():
    write = sent()
    write.withdraw(Unavailable("late"))
    write.decide(None)
    assert write.stage is Stage.REFUSED


def test_an_ending_is_final():
    saved, unknown = sent(), sent()
    saved.read(round_after(START, deciding=saved.id))
    unknown.give_up(Unavailable("late"))
    for write in saved, unknown:
        write.decide(None)
        write.withdraw(Unavailable("later"))
        write.give_up(Unavailable("later"))
    assert (saved.stage, saved.decision.commit, saved.error) == (Stage.DECIDED, 1, None)
    assert unknown.stage is Stage.UNKNOWN and isinstance(unknown.error, OutcomeUnknown)
