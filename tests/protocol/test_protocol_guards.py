"""Each guard of the formats and of the index's edits, met with an input that only it refuses."""

from random import Random

import pytest
from msgspec.structs import replace

from bucketlog.errors import Corrupt, Diverged, InvalidInput
from bucketlog.protocol import divergence, names
from bucketlog.protocol.documents import build_request, parse_json
from bucketlog.protocol.encoding import Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.frames import Draft, Note, Verdict, decode_frame, decode_frames, key_mark
from bucketlog.protocol.head import CombinerInfo, Head, HeadBytes, first_head
from bucketlog.protocol.head_read import HeadRead, Step
from bucketlog.protocol.index import AddSnapshot, Configure, Lineage, MergeSegments, SnapshotRef
from bucketlog.protocol.manifest import Manifest, PartRef, decode_manifest
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import Post, Proposal, RangeCheck, Request, decode_posts, parse_id
from bucketlog.protocol.records import SYSTEM, Changes, Writes
from bucketlog.protocol.segments import decode_segment, encode_segment
from bucketlog.tuning import Tuning

STORE = b"s" * 16
START = genesis(STORE, b"l" * 8, 0.0)
EMPTY = first_head(START).index
ID = bytes(range(16))


def frame_after(position, time=0.0, **contents):
    return Draft(position.lineage, position.commit, position.digest, **contents).frame(position, time)


def chain(count, time=0.0):
    frames = [frame_after(START, time)]
    while len(frames) < count:
        frames.append(frame_after(frames[-1].position(STORE), time))
    return frames


def named(round):
    return names.new_object("segments", replace(START, round=round), Random(0))


def segment(frames, named_at=0):
    return encode_segment(named(named_at), STORE, frames)[0]


# Objects whose checksums hold, but which are not what was asked for


def test_an_envelope_of_another_kind_is_refused():
    with pytest.raises(Corrupt):
        unwrap(Kind.POST, STORE, wrap(Kind.CENSUS, STORE, START.lineage, b""))


def test_rounds_must_follow_one_another_by_chain_and_by_number():
    first, second = chain(2)
    skipping = frame_after(replace(first.position(STORE), round=5))
    assert decode_frames(first.data + second.data) == [first, second]
    for stranger in chain(2, time=1.0)[1], skipping:
        with pytest.raises(Corrupt):
            decode_frames(first.data + stranger.data)
    with pytest.raises(Corrupt):
        decode_frame(first.data + second.data)


def test_a_round_has_a_note_for_each_decision():
    with pytest.raises(Corrupt):
        frame_after(START, ids=[ID], verdicts=[Verdict.CONFLICT]).notes()


def test_the_end_of_one_id_and_the_start_of_the_next_are_no_id():
    ids = [bytes(8) + ID[:8], ID[8:] + bytes(8)]
    frame = frame_after(START, ids=ids, verdicts=[Verdict.CONFLICT] * 2, notes=[Note()] * 2)
    assert frame.decision_on(ids[1]).verdict is Verdict.CONFLICT
    assert frame.decision_on(ID) is None


def test_a_round_with_an_attachment_may_change_any_key():
    draft = Draft(START.lineage, 0, START.digest, attached_changes=1)
    draft.decide(ID, Verdict.COMMITTED, Note(attachment=named(0)))
    frame = draft.frame(START, 0.0)
    assert frame.may_change(key_mark(b"key")) and frame.may_change_under(b"prefix/") and frame.may_change_system
    assert not frame_after(START).may_change(key_mark(b"key"))


@pytest.mark.parametrize(
    "flaw", ["rounds of two logs", "a gap", "no snapshot", "another position", "another history", "another pace"]
)
def test_a_head_whose_pieces_disagree_is_refused(flaw):
    frames = chain(2)
    sound = Head(frames[-1].position(STORE), CombinerInfo(), frames, EMPTY, origins=(-1000, -500))
    assert HeadBytes(sound.encode()).whole() == sound
    index_at = sound.encode().rindex(b"BKLG")
    later = replace(EMPTY, snapshots=[SnapshotRef("", frames[0].position(STORE), 0)])
    data = {
        "rounds of two logs": replace(sound, frames=[*chain(1, time=1.0), frames[1]]).encode(),
        "a gap": replace(sound, frames=frames[1:]).encode(),
        "no snapshot": replace(sound, index=replace(EMPTY, snapshots=[])).encode(),
        "another position": replace(sound, position=replace(sound.position, commit=1)).encode(),
        "another history": sound.encode()[:index_at] + replace(sound, index=later).encode()[index_at:],
        "another pace": sound.encode()[:index_at] + replace(sound, pace_ms=2).encode()[index_at:],
    }
    with pytest.raises(Corrupt):
        HeadBytes(data[flaw]).whole()


def test_a_segment_must_be_the_one_that_head_refers_to():
    frames = chain(3)
    ref, data = encode_segment(named(0), STORE, frames)
    assert decode_segment(ref, STORE, data) == frames
    for others in frames[1:], frames[:2], chain(3, time=1.0):
        with pytest.raises(Corrupt):
            decode_segment(ref, STORE, encode_segment(named(0), STORE, others)[1])


@pytest.mark.parametrize("ranges", [[(b"a", b"m"), (b"m", b"z")], [(b"z", b"a")], [(b"a", SYSTEM + b"a")]])
def test_a_manifest_whose_parts_overlap_or_mix_records_is_refused(ranges):
    parts = [PartRef(b"", 0, b"", first, last, 0, b"") for first, last in ranges]
    with pytest.raises(Corrupt):
        decode_manifest(STORE, Manifest(START, parts).encode())


@pytest.mark.parametrize(
    ("shape", "fields"),
    [(Writes, [[b"k"], []]), (Changes, [[b"k"], [b"1"], []]), (Proposal, [0, b"short id", 0, b"", "", None])],
)
def test_a_structure_with_a_field_of_the_wrong_length_is_refused(shape, fields):
    with pytest.raises(Corrupt):
        unpack(pack(fields), shape)


def test_an_empty_post_is_refused():
    with pytest.raises(Corrupt):
        decode_posts(STORE, Post(b"writer", 0.0, []).encode(START))


@pytest.mark.parametrize("text", ["", "abcd", "x" * 32])
def test_what_is_not_an_id_is_refused(text):
    with pytest.raises(InvalidInput):
        parse_id(text)


def test_a_fence_or_a_range_is_a_precondition():
    assert Request(fences=[(b"k", 1)]).has_preconditions()
    assert Request(ranges=[RangeCheck(b"a", b"z", 0, 0)]).has_preconditions()
    assert not Request().has_preconditions()


# The floor rule, and edits that no longer fit


def test_a_segment_that_collection_may_have_taken_is_not_listed():
    index, frames = replace(EMPTY, floor=2), chain(3)
    assert index.with_sealed(segment(frames, named_at=2)).sealed_through == 3
    assert index.with_sealed(segment(frames, named_at=1)) is None
    assert index.with_sealed(replace(segment(frames), key="not/named/by/round")) is None


def test_a_snapshot_is_listed_only_if_it_is_the_newest_and_safe_from_collection():
    def snapshot(round):
        return SnapshotRef(named(round), replace(START, round=round), 0)

    index, at = replace(EMPTY, snapshots=[snapshot(3)], floor=4), replace(START, round=9)
    edit = AddSnapshot(snapshot(5), oldest_upload=4, borrows_from=[named(3)])
    assert edit.apply(index, at).snapshots == [snapshot(3), snapshot(5)]
    assert replace(edit, oldest_upload=3).apply(index, at) is None
    assert replace(edit, borrows_from=[named(2)]).apply(index, at) is None
    assert replace(edit, snapshot=snapshot(3)).apply(index, at) is None
    assert replace(edit, snapshot=snapshot(10)).apply(index, at) is None


def test_a_merge_is_listed_only_in_place_of_whole_segments_and_above_the_floor():
    frames = chain(6)
    index = replace(EMPTY, segments=[segment(frames[at : at + 2]) for at in (0, 2, 4)], sealed_through=6, floor=3)
    merged = segment(frames[:4], named_at=3)
    assert MergeSegments(merged).apply(index, START).segments == [merged, index.segments[2]]
    for unfit in segment(frames[1:4], named_at=3), segment(frames[:3], named_at=3), segment(frames[:4], named_at=2):
        assert MergeSegments(unfit).apply(index, START) is None


def test_a_setting_changes_only_if_it_is_given():
    index = replace(EMPTY, history_s=60.0)
    assert Configure().apply(index, START) == index
    assert Configure(history_s=0.0).apply(index, START) == replace(index, history_s=0.0)


def test_head_keeps_sealed_rounds_while_they_are_recent():
    frames, tuning = chain(3), Tuning(inline_min_bytes=0)
    head = Head(frames[-1].position(STORE), CombinerInfo(crowd=100), frames, replace(EMPTY, sealed_through=3))
    for later_s, is_recent in (1.0, True), (60.0, False):
        frame = frame_after(head.position, later_s)
        assert head.then(frame, head.index, CombinerInfo(), tuning).frames == [*frames * is_recent, frame]
        assert head.header().is_crowded(later_s, tuning) == is_recent


# Whether a copy is a prefix of the log


def test_a_copy_of_another_store_or_of_an_unknown_lineage_has_diverged():
    with pytest.raises(Diverged):
        divergence.require_not_ahead(replace(START, store_id=b"o" * 16), START)
    with pytest.raises(Diverged):
        divergence.require_ancestor(replace(START, lineage=b"o" * 8), first_head(START))


def test_only_the_disputed_rounds_of_a_later_recovery_make_a_copy_diverge():
    def at(round):
        return replace(START, round=round, commit=round)

    rewind = Lineage(b"2" * 8, at(20), "rewind")
    recovery = Lineage(b"3" * 8, at(2), "recover", disputed_rounds=(5, 7))
    head = replace(first_head(START), index=replace(EMPTY, lineages=[*EMPTY.lineages, rewind, recovery]))
    assert [divergence.require_ancestor(at(round), head) for round in (4, 8, 20)] == [False, False, True]
    for round in 5, 7, 21:
        with pytest.raises(Diverged):
            divergence.require_ancestor(at(round), head)


def test_a_copy_with_a_rival_of_a_recoverys_last_commit_is_not_said_to_have_later_ones():
    fork = replace(START, round=2, commit=2)
    recovery = Lineage(b"2" * 8, fork, "recover")
    head = replace(first_head(START), index=replace(EMPTY, lineages=[*EMPTY.lineages, recovery]))
    with pytest.raises(Diverged, match="a different history up to its commit, 2"):
        divergence.require_ancestor(replace(fork, digest=b"r" * len(fork.digest)), head)


# A read of `head`


def head_of(frames):
    return Head(frames[-1].position(STORE), CombinerInfo(), frames, EMPTY).encode()


def classify(body, held, store=STORE, is_damaged=False):
    return HeadRead(store, held, None, is_damaged=is_damaged).classify_whole(body)


def test_a_head_of_another_store_is_refused():
    with pytest.raises(Diverged):
        classify(head_of(chain(1)), None, store=b"o" * 16)


def test_rounds_that_follow_another_history_are_not_applied():
    ours = chain(1)[0].position(STORE)
    assert classify(head_of(chain(2)), ours).step is Step.APPLY
    with pytest.raises(Diverged):
        classify(head_of(chain(2, time=1.0)), ours)


def test_a_copy_is_confirmed_only_if_it_is_sound():
    [frame] = chain(1)
    current = classify(head_of([frame]), frame.position(STORE))
    assert (current.step, current.frames) == (Step.APPLY, [])
    for finding in classify(head_of([frame]), frame.position(STORE), is_damaged=True), classify(head_of([frame]), None):
        assert finding.step is Step.RESTORE and finding.head is not None


def classify_tail(frames, held, seen=None):
    body = head_of(frames)
    return HeadRead(STORE, held, seen, is_damaged=False).classify_tail(body[1:], len(body))


def test_a_tail_counts_only_if_it_simply_continues_the_copy():
    frames = chain(2)
    held = frames[0].position(STORE)
    assert classify_tail(frames, held).frames == frames[1:]
    assert classify_tail(chain(2, time=1.0), held) is None
    assert classify_tail(chain(1, time=1.0), held) is None
    assert classify_tail(frames, replace(held, store_id=b"o" * 16)) is None
    assert classify_tail([frames[0], frame_after(held, carried=Changes())], held) is None
    assert classify_tail(frames[:1], frames[1].position(STORE)) is None


def test_a_tail_that_is_behind_what_was_seen_has_diverged():
    frames = chain(3)
    with pytest.raises(Diverged):
        classify_tail(frames[:2], START, seen=frames[2].position(STORE))


def test_only_a_sound_copy_asks_from_an_offset():
    assert HeadRead(STORE, START, None, is_damaged=False).aim((-700, -500)) == 700
    assert HeadRead(STORE, START, None, is_damaged=False).aim(None) is None
    assert HeadRead(STORE, START, None, is_damaged=True).aim((-700, -500)) is None
    assert HeadRead(STORE, None, None, is_damaged=False).aim((-700, -500)) is None


# What users send


@pytest.mark.parametrize(
    "fields",
    [
        {"delete": "key"},
        {"delete": {"key": 1}},
        {"put": {"key": 1}, "delete": ["key"]},
        {"put": {("a", "b"): 1}},
        {"put": {"key": {("a", "b"): 1}}},
    ],
)
def test_a_commit_that_could_be_read_two_ways_is_refused(fields):
    with pytest.raises(InvalidInput):
        build_request(**fields)


@pytest.mark.parametrize("colon", ["\\u003a", "\\u003A"])
def test_an_escaped_colon_does_not_hide_a_repeated_field(colon):
    with pytest.raises(InvalidInput, match="repeats a field"):
        parse_json(f'{{"a": 1, "a": "{colon}"}}', "The value")


def test_a_refused_write_is_no_commit():
    draft = Draft(START.lineage, START.commit, START.digest)
    draft.decide(ID, Verdict.CONFLICT, Note(message="refused"))
    draft.decide(ID[::-1], Verdict.COMMITTED, Note(message="saved"))
    assert [(commit, note.message) for commit, note in draft.frame(START, 0.0).commit_notes()] == [(1, "saved")]


@pytest.mark.parametrize("amount", [True, "1"])
def test_an_amount_is_a_number(amount):
    with pytest.raises(InvalidInput):
        build_request(add={"key": amount})
