"""`head` after any history of rounds, seals and collections, under any tuning."""

from itertools import pairwise
from random import Random

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.protocol.frames import Draft, Note, Verdict
from bucketlog.protocol.head import CombinerInfo, HeadBytes, Tail, first_head
from bucketlog.protocol.head_read import HeadRead, Step
from bucketlog.protocol.index import Configure, RaiseFloor, SnapshotRef
from bucketlog.protocol.position import genesis
from bucketlog.protocol.segments import encode_segment
from bucketlog.tuning import Tuning

STORE = b"s" * 16
START = genesis(STORE, b"l" * 8, 100.0)

TUNINGS = st.builds(
    Tuning,
    inline_min_bytes=st.sampled_from([0, 100, 600, 4000]),
    inline_max_bytes=st.sampled_from([0, 600, 1 << 20]),
    inline_recent_s=st.sampled_from([0, 3]),
)
ROUNDS = st.tuples(
    st.sampled_from([0, 10, 300, 3000]),  # bytes
    st.sampled_from([0, 0.1, 1, 60]),  # seconds after the last
    st.sampled_from(["", "seal", "seal", "long seal", "merge", "snapshot", "collect", "pace", "setting"]),
)


def edited(head, edit):
    index, at = head.index, head.position
    if edit.endswith("seal") and (frames := head.unsealed()):
        ref = encode_segment("k" * (900 if edit == "long seal" else 9), STORE, frames)[0]
        return replace(index, segments=[*index.segments, ref], sealed_through=ref.last_round)
    if edit == "merge":
        return replace(index, segments=index.segments[-1:])
    if edit == "snapshot":
        return replace(index, snapshots=[*index.snapshots, SnapshotRef(str(at.round), at, 1)])
    if edit == "setting":
        return Configure(history_s=30).apply(index, at)  # a whole number is stored shorter than it is read
    if edit == "collect":
        return RaiseFloor(at.round, [snapshot.key for snapshot in index.snapshots]).apply(index, at)
    return index


def heads_of(rounds, tuning):
    heads, random = [HeadBytes(first_head(START).encode()).whole()], Random(0)
    for size, pause_s, edit in rounds:
        head, at = heads[-1], heads[-1].position
        draft = Draft(at.lineage, at.commit, at.digest)
        draft.decide(random.randbytes(16), Verdict.COMMITTED, Note())
        draft.changes.extend([b"k"], [random.randbytes(size)], [draft.commit])
        info = CombinerInfo(random.randbytes(8), *[random.randrange(1 << 17)] * 3, random.randbytes(8))
        head = replace(head, pace_ms=random.randrange(5000)) if edit == "pace" else head
        heads.append(
            head.then(draft.frame(at, at.time + pause_s), edited(head, edit), info if size else CombinerInfo(), tuning)
        )
    return heads


HISTORIES = st.builds(heads_of, st.lists(ROUNDS, min_size=1, max_size=40), TUNINGS)
SHORT_HISTORIES = st.builds(heads_of, st.lists(ROUNDS.filter(lambda it: it[0] < 3000), min_size=1, max_size=6), TUNINGS)


def poll(data, held, origins):
    """As a follower does. It gives the finding, if it needs no whole `head`, and the size of each reply."""
    read, sizes = HeadRead(STORE, held, None, is_damaged=False), []
    offset = read.aim(origins)
    while offset:
        sizes.append(len(body := data[offset:]))
        if body and (found := read.classify_tail(body, len(data))):
            return found, sizes
        offset = read.next_offset()
    return None, sizes


@settings(deadline=None)
@given(HISTORIES)
def test_every_head_decodes_to_itself_and_keeps_what_no_segment_holds(heads):
    for head in heads:
        assert HeadBytes(head.encode()).whole() == head
        assert [frame.round for frame in head.unsealed()] == [
            *range(head.index.sealed_through + 1, head.position.round + 1)
        ]


# The old offset then falls inside the new trailer.
_CRAMPED = Tuning(inline_min_bytes=100, inline_max_bytes=0, inline_recent_s=0)


@settings(deadline=None)
@given(HISTORIES)
def test_collected_rounds_leave_no_byte_behind(heads):
    for head in heads:
        data = head.encode()
        assert not any(old.frames[-1].data in data for old in heads[1 : head.index.history_round + 1])


@settings(deadline=None)
@given(HISTORIES)
@example(heads_of([(10, 0, ""), (300, 0, "snapshot"), (0, 0, ""), (0, 0, ""), (0, 0, "seal")], _CRAMPED))
def test_a_follower_gets_exactly_its_rounds_or_is_sent_to_the_whole_head(heads):
    log = [head.frames[-1] for head in heads[1:]]
    for head in heads[-3:]:
        data, header = head.encode(), head.header()
        for old in heads[: head.position.round + 1]:
            held, lacking = old.position, log[old.position.round : head.position.round]
            is_kept = len(lacking) <= len(head.frames)
            found, sizes = poll(data, held, old.origins)
            if found:
                assert is_kept and (found.step, found.header, found.frames) == (Step.APPLY, header, lacking)
            else:
                assert not (is_kept and head.origins[0] in old.origins)
                whole = HeadRead(STORE, held, None, is_damaged=False).classify_whole(data)
                assert whole.step is (Step.APPLY if is_kept else Step.CATCH_UP)
                assert whole.frames == (lacking if is_kept else head.frames)
            if is_kept and head.origins[0] == old.origins[0]:
                assert sizes == [sum(frame.size for frame in lacking) + len(header.trailer())]


def test_a_steady_log_costs_a_follower_one_request_a_round_but_when_the_origin_moves():
    heads = heads_of([(300, 0.1, "" if n % 80 else "seal") for n in range(700)], Tuning())
    polls = [poll(new.encode(), old.position, old.origins) for old, new in pairwise(heads[1:])]
    assert all(found for found, _ in polls)
    assert 0 < sum(len(sizes) - 1 for _, sizes in polls) < len(polls) / 20


def flips(data):
    for at in range(len(data)):
        yield data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1 :]


@settings(deadline=None, max_examples=25)
@given(SHORT_HISTORIES)
def test_every_flipped_byte_of_a_whole_head_is_refused(heads):
    for damaged in flips(heads[-1].encode()):
        with pytest.raises(Corrupt):
            HeadBytes(damaged).whole()


@settings(deadline=None, max_examples=25)
@given(SHORT_HISTORIES, st.integers(0, 2))
def test_every_flipped_or_missing_byte_of_a_tail_is_refused(heads, behind):
    head = heads[-1]
    data, held = head.encode(), heads[-1 - min(behind, len(head.frames))].position
    tail = data[held.log_bytes - head.origins[0] :]
    assert Tail(tail, len(data)).after(held)
    for damaged in *flips(tail), *(tail[:length] for length in range(len(tail))):
        assert HeadRead(STORE, held, None, is_damaged=False).classify_tail(damaged, len(data)) is None


def test_the_longest_header_fits_before_the_rounds():
    most = (1 << 63) - 1
    at = replace(START, round=most - 1, commit=most, log_bytes=most // 2)
    first = first_head(at)
    info = CombinerInfo(b"c" * 16, most, most, most, b"g" * 16)
    head = replace(first, combining=info, pace_ms=most, index=replace(first.index, sealed_through=at.round))
    assert HeadBytes(head.encode()).whole().combining == info


def test_a_head_whose_index_has_outgrown_its_origin_is_laid_out_afresh():
    head = heads_of([(300, 1, "")], Tuning())[-1]
    grown = replace(head, index=edited(head, "long seal"))
    assert replace(HeadBytes(grown.encode()).whole(), origins=head.origins) == grown


def test_a_stray_byte_before_the_rounds_is_refused():
    data = (head := heads_of([(300, 1, "")], Tuning())[-1]).encode()
    at = data.index(head.frames[0].data) - 1
    with pytest.raises(Corrupt, match="stray"):
        HeadBytes(data[:at] + b"\1" + data[at + 1 :]).whole()


def test_a_poll_stops_chasing_an_origin_that_keeps_moving():
    heads = heads_of([(300, 1, "")] * 2, Tuning())
    data, read, tries = heads[-1].encode(), HeadRead(STORE, heads[1].position, None, is_damaged=False), 0
    offset = read.aim(heads[1].origins)
    while offset and (tries := tries + 1) < 10:
        assert read.classify_tail(data[offset + 1 :], len(data)) is None
        offset = read.next_offset()
    assert tries == 3
