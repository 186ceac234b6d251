"""What sections hold, where they lie, and that no reply makes a follower believe anything false."""

from collections import Counter
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace
from protocol.sectioned_log import DECLARED, PREFIXES, SYSTEM_PREFIXES, SectionedLog, belongs

from bucketlog.errors import Corrupt
from bucketlog.protocol import section_layout
from bucketlog.protocol.channels import Channel, Channels
from bucketlog.protocol.encoding import compress, pack
from bucketlog.protocol.frames import Note
from bucketlog.protocol.head import HEADER_ROOM, CombinerInfo, HeadBytes
from bucketlog.protocol.index import RaiseFloor, SnapshotRef
from bucketlog.protocol.outlines import AttachmentOutline
from bucketlog.protocol.records import Writes
from bucketlog.protocol.sections import (
    LABEL_BYTES,
    RECENT_KEYS,
    Gap,
    InFrame,
    Lacking,
    Moved,
    Short,
    Verified,
    directory_bytes,
    joined,
    read_directory,
    read_section,
    rounds_to_fetch,
)
from bucketlog.writer.round.section_keeper import SectionKeeper

TEAMS = {"teams": Channel(["teams/*/", "flags/"], 64)}


def read(log, id, held):
    return read_section(log.head.encode()[log.rows[id].offset :], id, held)


def rows_of(log, thin, *scopes):
    """As a follower would come by them."""
    if isinstance(thin.body, InFrame):
        frame = log.frames[thin.round]
        assert thin.is_of(frame) and (thin.body.start, thin.body.size) == (frame.start, frame.size)
        rows = log.changes_of(thin.round)
    elif thin.body:
        changes = thin.body.all_changes({it.key: compress(pack(log.attached[it.key])) for it in thin.body.attached})
        rows = list(zip(changes.keys, changes.values, changes.versions, strict=True))
        assert thin.body.commit == log.frames[thin.round].commit
    else:
        rows = []
    return [row for row in rows if any(scope.holds(row[0]) for scope in scopes)]


def require_true(log, scope, held, reading):
    at = reading.header.head.position
    assert reading.header.head == log.heads[at.round].header()
    assert [thin.round for thin in reading.rounds] == list(range(at.round + 1 - len(reading.rounds), at.round + 1))
    if isinstance(reading, Verified):
        assert log.heads[held.round].position == held and len(reading.rounds) == at.round - held.round
    for thin in reading.rounds:
        assert thin.is_of(log.frames[thin.round]) and rows_of(log, thin, scope) == log.due(thin.round, scope)


# Channels


def test_a_key_is_routed_to_the_scopes_that_hold_it():
    declared = DECLARED | {"nested": Channel(["teams/*/", "teams/a/*/", "t*/"], 3), "all": Channel([""])}
    channels = Channels(declared)
    keys = [prefix + rest for prefix in PREFIXES + SYSTEM_PREFIXES + [b""] for rest in (b"", b"x", b"/", b"x/y/")]
    for scope, places in zip(channels.scopes, channels.route(keys), strict=True):
        due = [key for key in keys if belongs(key, declared[scope.channel], scope.slot)]
        assert [keys[at] for at in places] == list(filter(scope.holds, keys)) == due


def test_an_id_covers_all_that_decides_a_sections_contents():
    channels = [
        Channel(["a/"]),
        Channel(["a/", "b/"]),
        Channel(["a/*/"], 2),
        Channel(["a/*/"], 3),
        Channel(["a/*:"], 3),
    ]
    assert len({scope.id for each in channels for scope in Channels({"x": each}).scopes}) == 10
    assert len(Channels({"x": Channel(["a/", "b/"]), "y": Channel(["b/", "a/"])}).scopes) == 1


def test_kept_prefixes_are_covered_by_few_and_quiet_sections():
    channels = Channels(TEAMS | {"pay": Channel(["pay/", "flags/"]), "ads": Channel(["ads/"])})

    def names(*keep, weights=None):
        return (chosen := channels.covering(keep, weights)) and sorted(scope.channel for scope in chosen)

    assert names(b"flags/", b"teams/a/", b"teams/a/x/") == ["teams"]
    assert names(b"flags/", b"teams/a/", b"teams/b/", b"teams/c/x") == ["teams"] * 3
    assert names(b"flags/", b"pay/eu/", b"ads/") == ["ads", "pay"]
    assert names(b"teams/") is names(b"teams/a") is names(b"pay") is names(b"pay/", b"other/") is None
    weights = {scope.id: 1 + (scope.slot != 7) for scope in channels.scopes}
    assert [scope.slot for keep in ([b"flags/"], []) for scope in channels.covering(keep, weights)] == [7, 7]
    assert Channels({}).covering([]) is None


@pytest.mark.parametrize(
    ("keys", "reached"),
    [
        ([b"teams/a/%d" % n for n in range(99)], 1),
        ([b"teams/t%d/x" % n for n in range(99)], 64),  # its outline ends within the names
        ([b"other/%d" % n for n in range(99)] + [b"\xffjobs/id/%d" % n for n in range(99)], 0),
        ([b"\xffjobs/id/%d" % n for n in range(99)] + [b"\xffmirror"], 64),  # which is not among its first keys
        ([b"flags/x"], 64),
    ],
)
def test_an_attachment_reaches_every_section_that_it_may_change(keys, reached):
    outline = AttachmentOutline.of(Writes(keys, [b"1"] * len(keys)), b"")
    assert sum(scope.is_reached_by(outline) for scope in Channels(TEAMS).scopes) == reached


# Following


@pytest.mark.parametrize("seed", range(6))
def test_a_follower_of_one_offset_gets_exactly_its_changes(seed):
    log, seen = SectionedLog(seed, section_least_bytes=200, section_quiet_s=10), Counter()
    log.add()
    followers = {scope: (log.head.position, log.rows[scope.id].offset, None) for scope in log.channels.scopes}
    for _ in range(120):
        data = log.add_random(1).head.encode()
        assert HeadBytes(data).whole() == log.head
        for scope, (held, offset, total) in followers.items():
            length = 300
            while not isinstance(reading := read_section(data[offset:][:length], scope.id, held, total), Verified):
                seen[type(reading)] += 1
                offset, length = (reading.offset, length) if isinstance(reading, Moved) else (offset, reading.length)
            require_true(log, scope, held, reading)
            assert reading.used_bytes == length or length == 300 or total is None
            assert not data[offset - LABEL_BYTES : offset].strip(b"\0")
            followers[scope] = log.head.position, offset, reading.header.channel_bytes
    assert seen.keys() == {Short, Moved}


@pytest.mark.parametrize("seed", range(4))
def test_no_damaged_short_or_foreign_reply_gives_a_wrong_answer(seed):
    log, fork = SectionedLog(seed).add_random(15), SectionedLog(seed).add_random(15)
    fork.random.random()
    logs = [log.add_random(15), fork.add_random(15), SectionedLog(seed, store=b"t" * 16).add_random(30)]
    encoded, random, seen = [[head.encode() for head in each.heads] for each in logs], log.random, Counter()

    def some_reply(which, round, id):
        data = encoded[which][round]
        return data[read_directory(data[HEADER_ROOM:])[id].offset :][:20_000]

    for _ in range(4000):
        scope, other = random.choices(log.channels.scopes, k=2)
        round, which = random.randint(1, 30), random.choice([0, 0, 0, 1, 2])
        held = log.heads[min(30, max(0, round - random.randint(-1, 6)))].position
        data = bytearray(some_reply(which, round, scope.id))
        at = int(random.expovariate(1 / 400)) % len(data)
        match random.randrange(7):
            case 0:
                data[at] ^= 1 << random.randrange(8)
            case 1:
                del data[at:]
            case 2:
                data[at:] = bytes(len(data) - at)
            case 3:
                data[at:] = some_reply(which, round, other.id)[at:]
            case 4:
                data[at:] = some_reply(random.randrange(3), random.randint(1, 30), scope.id)[at:]
            case 5:
                del data[at : at + random.choice([1, 17, 34])]
        reading = read_section(bytes(data), scope.id, held, random.choice([None, random.randrange(9999)]))
        seen[reading if isinstance(reading, Lacking) else type(reading)] += 1
        if isinstance(reading, Verified):
            source = next(
                it for it in logs if it.heads[reading.header.head.position.round].header() == reading.header.head
            )
            require_true(source, scope, held, reading)  # a fork is right too, if it goes on from the held position
        elif isinstance(reading, Short):
            assert reading.length > len(data)
    assert min(seen[kind] for kind in (Verified, Short, *Lacking)) > 100


def test_another_slots_empty_entries_do_not_verify():
    log = SectionedLog()
    held = log.add().position
    data = log.add({b"teams/b/x": b"1"}).encode()
    [own] = log.channels.covering([b"teams/b/"])
    other = next(scope for scope in log.channels.scopes if not scope.covers(b"teams/b/"))
    mine, theirs = (data[log.rows[scope.id].offset :] for scope in (own, other))
    header_bytes = read_section(mine, own.id, log.head.position).used_bytes
    assert read_section(mine[:header_bytes] + theirs[header_bytes:], own.id, held) is Lacking.SECTION
    assert read_section(theirs, own.id, held) is Lacking.SECTION


def test_a_gap_a_reset_and_a_lower_round_are_told_apart():
    log = SectionedLog(section_least_bytes=0)
    for _ in range(200):
        log.add({b"pay/x": b"1"})
    [scope] = log.channels.covering([b"pay/"])
    gap = read(log, scope.id, log.heads[1].position)
    assert isinstance(gap, Gap) and len(gap.rounds) >= 60
    require_true(log, scope, None, gap)
    older, held = log.heads[-2].encode()[log.rows[scope.id].offset :], log.head.position
    assert read_section(older, scope.id, held) is Lacking.HEAD
    after_reset = log.add({}, is_reset=True).position
    log.add()
    assert read(log, scope.id, held) is read(log, RECENT_KEYS, held) is Lacking.HEAD
    assert isinstance(read(log, scope.id, after_reset), Verified)


def test_several_sections_are_joined_as_far_as_the_slowest():
    log, fork = SectionedLog(1).add_random(3), SectionedLog(1).add_random(3)
    held, scopes = log.head.position, log.channels.covering([b"pay/", b"teams/b/", b"teams/cc/"])
    for _ in range(12):
        log.add(log.random_commit(), log.random_commit())
    slow = read(log, scopes[0].id, held)
    log.add({b"flags/x": b"1"})
    header, rounds = joined([*(read(log, scope.id, held) for scope in scopes[1:]), slow])
    assert header == log.heads[-2].header() and len(scopes) > 1 and len(rounds) == 12
    for thin in rounds:
        assert sorted(rows_of(log, thin, *scopes), key=repr) == sorted(log.due(thin.round, *scopes), key=repr)
    fork.add()
    assert joined([slow, read(fork, scopes[1].id, held)]) is None


@pytest.mark.parametrize("seed", range(3))
def test_recent_keys_rule_a_key_out_only_for_rounds_that_they_all_cover(seed):
    log, fork = SectionedLog(seed).add_random(40), SectionedLog(seed + 9).add_random(40)
    recent, foreign = (read(each, RECENT_KEYS, each.heads[0].position).rounds for each in (log, fork))
    changed = {round: {key for key, _, _ in log.changes_of(round)} for round in log.frames}
    random, keys, needless = log.random, sorted(set().union(*changed.values())), 0
    for _ in range(1000):
        key, (after, through) = random.choice(keys), sorted(random.sample(range(41), 2))
        ends = log.heads[after].position, log.heads[through].position
        suspects = {thin.round for thin in rounds_to_fetch(key, recent, *ends)}
        due = {round for round in range(after + 1, through + 1) if key in changed[round]}
        assert due <= suspects <= set(range(after + 1, through + 1))
        needless += key < b"\xff" and suspects != due
        at = random.randrange(after, through)
        for wrong in recent[:at], recent[at + 1 :], recent[:at] + recent[at + 1 :], [*recent[:at], *foreign[at:]]:
            assert rounds_to_fetch(key, wrong, *ends) is None
    assert needless < 30


# Size and place


def test_a_large_change_to_a_shared_prefix_is_not_repeated():
    log = SectionedLog(declared=TEAMS)
    before = log.add()
    head = log.add({b"flags/big": log.random.randbytes(60_000)})
    [thin] = read(log, log.channels.scopes[9].id, before.position).rounds
    assert head.sections_end == before.sections_end
    assert head.encode()[thin.body.start - head.origins[0] :][: thin.body.size] == head.frames[-1].data


def test_a_teams_share_of_a_crowds_round_stays_in_its_section():
    log = SectionedLog(declared=TEAMS)
    held = log.add().position
    log.add(*({b"teams/%d/%d" % (n % 10, n): log.random.randbytes(100)} for n in range(1000)))
    [scope] = log.channels.covering([b"teams/3/"])
    assert len(read(log, scope.id, held).rounds[0].body.changes.keys) >= 100


def busy_round(log, commits):
    index, at, random = log.head.index, log.head.position, log.random
    if at.round % 30 == 29:
        index = replace(index, snapshots=[index.snapshots[0], index.snapshots[-1], SnapshotRef("layer", at, 1)])
    return log.add(
        *({b"teams/%d/k" % random.randrange(16): random.randbytes(150)} for _ in range(commits)), index=index
    )


def test_sections_grow_in_a_peak_and_shrink_some_seconds_after_it():
    log = SectionedLog(declared={"teams": Channel(["teams/*/"], 8)})
    calm = [busy_round(log, 4).sections_end for _ in range(200)]
    offsets = {id: row.offset for id, row in log.rows.items()}
    assert len(set(calm[100:])) == 1
    peak = [busy_round(log, 80).sections_end for _ in range(20)]
    assert peak[-1] > 3 * calm[-1] and all(8 * new >= 9 * old - 8 for old, new in pairwise(sorted(set(peak))))
    moved = [id for id in offsets if log.rows[id].offset != offsets[id]]
    assert moved and all(
        read_section(log.head.encode()[offsets[id] :], id, log.head.position) == Moved(log.rows[id].offset)
        for id in moved
    )

    def rooms():
        return [each.room for each in log.keeper._layouts[log.head.position.chain].sections]

    in_the_peak, after = rooms(), [busy_round(log, 4).sections_end for _ in range(121)]
    assert all(now >= then for now, then in zip(rooms(), in_the_peak, strict=True))
    after += [busy_round(log, 4).sections_end for _ in range(779)]
    assert after[120] > 2 * calm[-1] > after[-1]


def test_a_room_that_a_mild_peak_left_stays_for_a_quiet_minute():
    log = SectionedLog(declared={"teams": Channel(["teams/*/"], 1)})

    def largest_room_after(rounds, commits):
        for _ in range(rounds):
            busy_round(log, commits)
        return max(each.room for each in log.keeper._layouts[log.head.position.chain].sections)

    in_the_peak = largest_room_after(100, 8)
    assert largest_room_after(500, 4) == in_the_peak > largest_room_after(400, 4)


def test_where_reads_are_scarce_the_rounds_move_down_only_after_notice():
    log = SectionedLog(declared={"teams": Channel(["teams/*/"], 8)})
    log.heads[0] = replace(log.head, pace_ms=1600)
    calm = [len(busy_round(log, 4).encode()) for _ in range(200)]
    peak = [len(busy_round(log, 80).encode()) for _ in range(20)]
    heads = [busy_round(log, 4) for _ in range(550)]
    moves = [(old, new) for old, new in pairwise(heads) if new.origins[0] > old.origins[0]]
    assert moves and all(old.combining.origin_moves_ms and new.origins[0] == old.origins[1] for old, new in moves)
    assert heads[-1].sections_end < heads[0].sections_end / 2
    assert min(len(head.encode()) for head in heads[-100:]) < min(2 * max(calm), peak[-1] / 2)


def test_a_short_peak_seldom_moves_a_section_twice():
    log = SectionedLog(declared={"teams": Channel(["teams/*/"], 8)})
    for _ in range(100):
        busy_round(log, 4)
    rows = [log.rows] + [busy_round(log, 80) and log.rows for _ in range(20)]
    assert sum(old[id].offset != new[id].offset for old, new in pairwise(rows) for id in new) < 1.5 * len(log.rows)


def test_beyond_the_cap_the_largest_lose_their_oldest_entries():
    log = SectionedLog(
        declared={"teams": Channel(["teams/*/"], 8), "pay": Channel(["pay/"])}, sections_most_bytes=99_000
    )
    sizes = [busy_round(log, 40).sections_end for _ in range(100)]
    assert max(sizes) <= 99_000 and sum(one != other for one, other in pairwise(sizes[30:])) == 0
    [quiet], [busy] = log.channels.covering([b"pay/"]), log.channels.covering([b"teams/3/"])
    assert isinstance(read(log, quiet.id, log.heads[-60].position), Verified)
    assert isinstance(read(log, busy.id, log.heads[-60].position), Gap)
    require_true(log, busy, held := log.heads[-4].position, read(log, busy.id, held))


@pytest.mark.parametrize("seed", range(8))
def test_no_section_or_former_place_is_overwritten_under_any_tuning(seed, caplog):
    draw = Random(seed).choice
    tuned = {"section_least_bytes": draw([0, 500]), "sections_most_bytes": draw([9000, 30_000, 8 << 20])}
    log, offsets = SectionedLog(seed, section_quiet_s=draw([2, 60]), section_moved_s=draw([1, 30]), **tuned), {}
    for _ in range(100):
        log.declared = log.declared if draw(range(15)) else draw([DECLARED, {"teams": Channel(["teams/*/"], 7)}])
        log.keeper = log.keeper if draw(range(9)) else SectionKeeper(log.tuning)
        held, data = log.head.position, log.add_random(1).head.encode()
        assert HeadBytes(data).whole() == log.head and log.head.sections_end <= log.tuning.sections_most_bytes
        for id, row in log.rows.items():
            header = read_section(data[row.offset :], id, held).header
            assert len(read_section(data[row.offset :], id, log.heads[0].position).rounds) == header.rounds
            if (last := offsets.get(id, row.offset)) != row.offset:
                assert read_section(data[last:], id, held) in (Moved(row.offset), Lacking.SECTION)
        offsets = {id: row.offset for id, row in log.rows.items()}
    assert not caplog.records


def test_a_builder_that_cannot_upload_them_leaves_them_out():
    log = SectionedLog().add_random(3)
    before, frame = log.heads[-2], log.head.frames[-1]
    terms = before, frame, frame.inline_changes(), before.index, log
    assert log.keeper.after(*terms).sections_end and not log.keeper.after(*terms, most_bytes=5000).sections_end


def test_a_section_holds_four_polls_worth():
    log = SectionedLog(section_least_bytes=0)
    log.heads[0] = replace(log.head, pace_ms=5000)
    for _ in range(300):
        log.add({b"pay/x": b"1"}, pause_s=0.2)
        held = log.heads[max(0, len(log.heads) - 101)].position
        assert isinstance(read(log, log.channels.covering([b"pay/"])[0].id, held), Verified)


def test_only_a_busy_log_with_channels_has_sections():
    log, plain = (SectionedLog(declared=it, sections_from_bytes_per_s=2000) for it in (TEAMS, {}))
    for each in log, plain:
        assert not any(busy_round(each, 0).sections_end for _ in range(50))
    assert log.head.encode() == plain.head.encode()
    for _ in range(30):
        busy_round(log, 4), busy_round(plain, 4)
    assert log.head.sections_end and not plain.head.sections_end
    log.heads[-1] = replace(log.head, combining=CombinerInfo())
    assert log.add(pause_s=50).sections_end and not log.add(pause_s=11).sections_end
    assert len(log.add().encode()) < 40_000


def test_sections_follow_a_change_of_the_channels():
    log = SectionedLog().add_random(10)
    held, [pay] = log.head.position, log.channels.covering([b"pay/"])
    log.declared = {"pay": DECLARED["pay"], **TEAMS}
    log.add({b"pay/x": b"1", b"teams/b/x": b"1"})
    assert list(log.rows) == [*(scope.id for scope in log.channels.scopes), RECENT_KEYS]
    assert read_directory(log.head.sections[: directory_bytes(66)]) == log.rows
    for scope in log.channels.scopes:
        require_true(log, scope, held, read(log, scope.id, held))
    assert isinstance(read(log, pay.id, log.heads[-4].position), Verified)


def test_erased_values_and_keys_leave_the_sections():
    log = SectionedLog()
    log.add({b"flags/secret-key": b"secret-value"}, Writes([b"pay/secret-attached"], [b"1"]))
    at = log.add().position
    assert log.head.sections.count(b"secret-") > 5
    index = replace(log.head.index, snapshots=[*log.head.index.snapshots, SnapshotRef("new", at, 1)])
    head = log.add(index=RaiseFloor(at.round, [""]).apply(index, at))
    assert b"secret" not in head.encode()
    for id in log.rows:
        assert read(log, id, at).header.rounds == 1 and read(log, id, at).header.head.history_round == at.round


def test_other_writers_of_head_leave_no_sections():
    log = SectionedLog().add_random(5)
    moved = log.head.then_noting(bytes(16), Note(), log.head.index, 200.0, log.tuning)
    for head in moved, log.head.without_sections():
        assert (
            not HeadBytes(head.encode()).header.sections_end and len(head.encode()) < head.header().frames_bytes + 2000
        )


def test_all_of_head_but_its_sections_can_be_read_by_itself():
    head = SectionedLog().add_random(3).head
    data, bare = head.encode(), replace(head, sections=b"")
    assert HeadBytes(data[head.sections_end :], head.sections_end).whole() == bare
    assert bare.lacks_sections and bare.encode()[head.sections_end :] == data[head.sections_end :]
    with pytest.raises(Corrupt):
        HeadBytes(data[head.sections_end :], head.sections_end + 1)


def test_a_flipped_byte_among_the_sections_is_refused():
    data = SectionedLog(section_least_bytes=0).add_random(3).head.encode()
    for at in range(0, len(data), 5):
        with pytest.raises(Corrupt):
            HeadBytes(data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]).whole()


# Inheriting


def test_a_new_builder_goes_on_exactly_as_the_old_would(caplog):
    log, relay = (SectionedLog(3, section_least_bytes=100, section_quiet_s=5) for _ in range(2))
    for _ in range(80):
        relay.keeper = SectionKeeper(relay.tuning)
        assert relay.add_random(1).head == log.add_random(1).head
    assert not caplog.records


@pytest.mark.parametrize("fault", ["damaged", "misfiltered"])
def test_a_new_builder_begins_again_if_what_it_inherits_is_wrong(fault, monkeypatch, caplog):
    log = SectionedLog().add_random(3)
    held, [scope] = log.head.position, log.channels.covering([b"pay/"])
    with monkeypatch.context() as patch:
        if fault == "misfiltered":
            patch.setattr(section_layout, "bodies_of", lambda *_: [b""] * 6)
        log.add({b"pay/x": b"the value"})
    log.heads[-1] = replace(log.head, sections=log.head.sections.replace(b"the value", b"its value"))
    log.keeper = SectionKeeper(log.tuning)
    log.add()
    assert isinstance(read(log, scope.id, held), Gap) and "begun again" in caplog.text
