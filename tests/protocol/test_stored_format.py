"""Every stored structure, key and file name is as it was released, whatever the code now calls it.

`stored_format.json` has the released bytes in hex, so that no search and replace can reach them. Add to it; never
change what it holds. A structure may gain fields at its end, or under new names. One that a later format drew anew is
there again, with that number after its name.
"""

import asyncio
import json
import re
from pathlib import Path
from random import Random
from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace

from bucketlog.checkout import contention
from bucketlog.errors import Corrupt, LeaseHeld
from bucketlog.jobs import model
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import Capabilities
from bucketlog.leases import grants, heartbeat, notes
from bucketlog.leases.fencing import parents
from bucketlog.leases.watching import election, observations
from bucketlog.local import machine_cache, state_db, table, table_set
from bucketlog.local.folder import Membership
from bucketlog.local.owed import OwedRound
from bucketlog.local.state import CopyState, ManifestRef
from bucketlog.protocol import (
    answers,
    encoding,
    features,
    format_1,
    frames,
    head,
    index,
    manifest,
    names,
    places,
    proposals,
    records,
    segments,
    write_rules,
)
from bucketlog.protocol.pages import Pages
from bucketlog.protocol.position import Position, genesis
from bucketlog.transfer import workspace
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

IN_HEX = json.loads(Path(__file__).with_name("stored_format.json").read_text())
RELEASED = {name: bytes.fromhex(data) for name, data in IN_HEX.items()}
BUSY = Tuning(tail_changes=2, census_period_s=1)

# No two fields of a structure have one value, so that a change of their order shows.
AT = Position(
    store_id=b"s" * 16, lineage=b"l" * 8, round=1, commit=2, chain=b"c" * 16, digest=b"d" * 16, log_bytes=3, time=4.5
)
WRITES = records.Writes(keys=[b"k"], values=[b"1"])
CHANGES = records.Changes(keys=[b"k", b"gone"], values=[b"1", None], versions=[3, 3])
NOTE = frames.Note(author="a", message="m", attachment="t", key=b"k")
SEGMENT = segments.SegmentRef(
    key="g", first_round=1, last_round=2, last_commit=3, last_chain=b"c", last_time=4.5, size=5, oldest_attachment=6
)
SNAPSHOT = index.SnapshotRef(key="n", position=AT, size=1, reset_commit=2, attached_bytes=3, time=4.5)
LINEAGE = index.Lineage(id=b"i", fork=AT, cause="rewind", commit=1, went_back_to=2, disputed_rounds=(3, 4))
PART = manifest.PartRef(
    checksum=b"c", size=1, root=b"r", first=b"f", last=b"l", count=2, digest=b"d", imported=b"i", version=3, key="k"
)
REQUEST = proposals.Request(
    writes=WRITES,
    expect=[(b"e", 1)],
    fences=[(b"f", 2)],
    ranges=[proposals.RangeCheck(start=b"a", end=b"z", count=3, commit=4)],
    adds=[(b"n", b"5")],
    message="m",
    lineage=b"l",
    last_round=6,
    edit=index.RaiseFloor(floor=7, drop_snapshots=["n"]),
    attachment="t",
    announces="u",
)
PROPOSAL = proposals.Proposal(id=b"i" * 16, seen_round=1, seen_chain=b"c", author="a", request=REQUEST)
ATTEMPT = model.Attempt(
    runner="r", generation=1, started_at=2.5, ended_at=3.5, outcome="failed", exit_status=4, output="o", error="e"
)
TURN = proposals.Turn(id=b"t" * 16, seen_round=1, seen_chain=b"c", ms=2)
HEADER = head.HeadHeader(
    position=AT,
    combining=head.CombinerInfo(combiner=b"c", distance_ms=1, crowd=2, extra_ms=3, guest=b"g"),
    pace_ms=4,
    history_round=5,
    frames_bytes=6,
    origins=(-7, 8),
)

IN_MESSAGEPACK = {
    "front 2": HEADER,
    "index 2": index.Index(
        lineages=[LINEAGE],
        snapshots=[SNAPSHOT],
        segments=[SEGMENT],
        sealed_through=1,
        floor=2,
        history_s=4.5,
        attached_bytes=5,
        collected=AT,
    ),
    "home 2": index.Index([], [], [], 1, 2, home=places.Home(url="u", joined_endpoints="e", id=3.5, is_backup=True)),
    "note": NOTE,
    "manifest": manifest.Manifest(position=AT, parts=[PART]),
    "manifest 3": manifest.Manifest(
        AT, [], [manifest.Layer([PART], after_round=1, end=AT, attached_bytes=2, merges=3)]
    ),
    "index 3": index.Index([], [replace(SNAPSHOT, layer_bytes=5, checksum=b"c")], [], 1, 2, layered_round=3),
    "pages 3": Pages(last_keys=[b"k"], pages=[b"p"], is_read_by_page=False, filter=b"f", index=b"i"),
    "post 2": proposals.Post(writer=b"w", expires=1.5, entries=[PROPOSAL, TURN], key="k"),
    "answer 2": answers.Answer(b"l", 1, [answers.Ruling(b"i", frames.Verdict.CONFLICT, 3, b"k", {b"w": b"4"})]),
    "snapshot edit": index.AddSnapshot(snapshot=SNAPSHOT, oldest_upload=1, borrows_from=["b"]),
    "merge edit": index.MergeSegments(merged=SEGMENT),
    "settings edit 2": index.Configure(history_s=2.5),
    "block": CHANGES,
    "page": table.IndexPage(last_keys=[b"k"], pointers=table.POINTER.pack(1, 2, 3), filter=b"f"),
    "watchers": election._Seats(seats=[election._Seat(rank=1.5, refreshed_at=2.5)]),
    "local state": CopyState(
        position=AT,
        parts="p",
        runs="r",
        base=genesis(b"s" * 16, b"l" * 8, 0.5),
        tail_changes=1,
        tail_bytes=2,
        etag="e",
        boot_id="b",
        confirmed_at=3.5,
    ),
    "local state on demand": CopyState(
        AT, "p", "r", AT, keep=(b"k",), snapshot="n", manifest=ManifestRef(checksum=b"c", tables_bytes=1)
    ),
    "manifest with live records": manifest.Manifest(AT, [], live=[PART], live_file=b"f"),
    "list of tables": table_set._List(refs=[PART]),
    "local attachments": state_db._Attachments(payloads={"t": b"p"}),
    "heartbeats seen": observations._Saved(
        boot_id="b", sightings={"t": observations.Sighting(key=b"k", version=1, etag="e", since=2.5)}
    ),
    "exclusions": heartbeat._Excluding(
        counter=1, exclusions={"t": heartbeat.Exclusion(made_at=2.5, nonce=3)}, stands_for="e"
    ),
}
IN_JSON = {
    "grant": grants.Terms(token="t", last_round=1, ttl_s=2.5, holder="h", pid=3, granted_at=4.5),
    "grant 3": grants.Terms("t", 1, 2.5, "h", 3, 4.5, heartbeat_round=5, first_token="f"),
    "job": ledger.JobRecord(
        name="n",
        submitted_at=1.5,
        args=msgspec.Raw(b"[2]"),
        state="failed",
        queue="q",
        priority=3,
        due_at=4.5,
        attempts=[ATTEMPT],
        excused=5,
        keep_until=6.5,
    ),
    "claim": ledger.JobClaim(runner="r", capabilities="s", started_at=1.5, attempts=2, keep_days=3.5),
    "rules 4": write_rules.WriteRules(
        {"p": write_rules.SchemaRef("f", "h")},
        {"n": write_rules.Leave(("w",), ("s",))},
        [write_rules.Freeze("p", "a", "b", "m")],
    ),
    "what a runner can do": Capabilities(jobs={"n": "q"}, queues=["u"]),
    "store.json": Membership(url="u", store_id="0a", is_joining=True),
    "inherited lease": parents.ParentLease(store_id="s", name="n", generation=1, deadline_file="d"),
    "deadline file": notes.Stamp(boot_id="b", generation=1, warn_at=2.5, deadline=3.5),
}
STRUCTURES = {name: (msgspec.msgpack, value) for name, value in IN_MESSAGEPACK.items()}
STRUCTURES |= {name: (msgspec.json, value) for name, value in IN_JSON.items()}


def lines(*texts):
    return b"\n".join(text if isinstance(text, bytes) else text.encode() for text in texts)


def exact_bytes():
    """A released reader refuses a word or number that it does not know, so those lists may not even grow."""
    kind, verdict = encoding.Kind, frames.Verdict
    kinds = [kind.FRONT, kind.INDEX, kind.SEGMENT, kind.ATTACHMENT, kind.MANIFEST, kind.POST, kind.HEARTBEAT]
    verdicts = [verdict.COMMITTED, verdict.EDITED, verdict.CONFLICT, verdict.LEASE_LOST, verdict.OLD_LINEAGE]
    verdicts += [verdict.NOT_A_NUMBER, verdict.CANCELLED, verdict.TOO_LATE, verdict.COLLECTED]
    verdicts += [verdict.TOO_COSTLY, verdict.MALFORMED, verdict.ANNOUNCED]
    return {
        "envelope 2": encoding.wrap(kind.POST, AT.store_id, AT.lineage, b"payload", 2),
        "envelope 3": encoding.wrap(kind.POST, AT.store_id, AT.lineage, b"payload", 3),
        "envelope 4": encoding.wrap(kind.POST, AT.store_id, AT.lineage, b"payload"),
        "trailer 2": HEADER.trailer(2),
        "kinds": bytes([*kinds, kind.CENSUS, kind.LOCAL_STATE]),
        "verdicts": bytes([*verdicts, verdict.UNLISTED]),
        "verdicts 4": bytes([verdict.UNKNOWN_TERM, verdict.LACKS_FEATURE, verdict.UNMET]),
        "last verdict 4": bytes([verdict.NOT_A_LIST, verdict.FORBIDDEN]),
        "verdicts of rules 4": bytes([verdict.FROZEN, verdict.RULES_CHANGED, len(verdict)]),
        "keys of rules 4": lines(records.WRITE_RULES_KEY, write_rules.SchemaRef.of("f", b"{}").key),
        "features 4": lines(features.FEATURES_KEY, features.Features(("r",), ("w",)).encode()),
        "edits": lines(*sorted(edit.__struct_config__.tag for edit in get_args(index.Edit))),
        "job states": lines(*sorted(get_args(model.JobState))),
        "attempt outcomes": lines(*sorted(get_args(model.Outcome))),
        "id": proposals.new_id(1, 2, Random(0)),
        "hashes": lines(records.digest_bytes(records.record_hash(b"k", b"1", 2)), frames.key_mark(b"k")),
        "dictionary of rounds": encoding._ROUND_DICTIONARY,
        "start of a table": table.MAGIC,
        "fences variable": lines(parents.FENCES_VARIABLE),
        "object keys": lines(
            names.HEAD,
            names.SPOT_CHECK,
            election.WATCHERS,
            IN_JSON["grant"].heartbeat,
            names.new_post(1, b"i" * 16, 4, Random(0)),
            *(names.new_object(folder, AT, Random(0)) for folder in get_args(names.Folder)),
        ),
        "key of a shared heartbeat": lines(IN_JSON["grant 3"].heartbeat),
        "system keys": lines(
            *map(grants.lease_key, [grants.user_lease("n"), grants.job_lease("i"), grants.MAINTENANCE]),
            grants.RECOVERY,
            keys.JOB,
            keys.waiting_key(("n", "q", 1), "i"),
            keys.running_key("i"),
            keys.slot_key("r", 1),
            keys.CAPABILITIES,
            keys.MARK,
            keys.PRUNED,
            contention.TICKETS,
        ),
    }


def some_frame(changes=CHANGES):
    draft = frames.Draft(AT.lineage, AT.commit, b"D" * 16, changes=changes)
    draft.decide(b"i" * 16, frames.Verdict.COMMITTED, frames.Note("a", "m"))
    draft.decide(b"j" * 16, frames.Verdict.CONFLICT, frames.Note(key=b"k"))
    return draft.frame(AT, 5.5)


def released_part(value, released):
    """Without the fields that have been added since."""
    if isinstance(value, list) and isinstance(released, list):
        return [released_part(*pair) for pair in zip(value, released, strict=False)]
    if isinstance(value, dict) and isinstance(released, dict):
        return {name: released_part(value[name], released[name]) for name in value.keys() & released.keys()}
    return value


@pytest.mark.parametrize("name", STRUCTURES)
def test_a_structure_is_read_and_written_as_released(name):
    codec, value = STRUCTURES[name]
    assert codec.decode(RELEASED[name], type=type(value)) == value
    released = codec.decode(RELEASED[name])
    assert released_part(codec.decode(codec.encode(value)), released) == released


@pytest.mark.parametrize("name", exact_bytes())
def test_names_and_numbers_are_as_released(name):
    assert exact_bytes()[name] == RELEASED[name]


def test_the_head_of_format_1_is_read_as_released():
    assert format_1.old_position(RELEASED["front"]) == AT
    assert encoding.unwrap(encoding.Kind.POST, AT.store_id, RELEASED["envelope"]) == b"payload"
    front = msgspec.msgpack.encode([*msgspec.msgpack.decode(RELEASED["front"])[:3], len(RELEASED["frame"])])
    rest = RELEASED["frame"] + encoding.wrap(encoding.Kind.INDEX, AT.store_id, AT.lineage, RELEASED["index"])
    assert format_1.old_contents(front, rest) == ([frames.decode_frame(RELEASED["frame"])], IN_MESSAGEPACK["index 2"])


def test_a_post_of_format_1_is_refused():
    with pytest.raises(Corrupt):
        proposals.decode_posts(
            AT.store_id, encoding.wrap(encoding.Kind.POST, AT.store_id, AT.lineage, RELEASED["post"])
        )


def test_a_post_of_format_2_is_refused():
    with pytest.raises(Corrupt):
        proposals.decode_posts(AT.store_id, IN_MESSAGEPACK["post 2"].encode(AT, 2))


def test_a_frame_is_read_and_written_as_released():
    """Its bytes depend on zstd's version, so they are compared through the reader that the released ones pin."""
    for frame in frames.decode_frame(RELEASED["frame"]), some_frame():
        assert (frame.previous, frame.lineage, frame.digest) == (AT.chain, AT.lineage, b"D" * 16)
        assert (frame.round, frame.commit, frame.log_bytes, frame.time) == (2, 3, 3 + len(frame.data), 5.5)
        assert (frame.flags, frame.ids(), frame.verdicts()) == (12, [b"i" * 16, b"j" * 16], b"\0\2")
        assert frame.notes() == [frames.Note("a", "m"), frames.Note(key=b"k")]
        assert frame.changes({}) == CHANGES
        assert frame.data[-4:] == RELEASED["frame"][-4:]


def test_a_frame_that_refers_to_the_dictionary_is_read_as_released():
    changes = records.Changes([b"\xffleases/job/i"], [RELEASED["grant 3"]], [3])
    for frame in frames.decode_frame(RELEASED["frame 3"]), some_frame(changes):
        assert frame.changes({}) == changes
        with pytest.raises(Corrupt):
            encoding.expand(frame._compressed_body())


async def names_in_use(world):
    """The paths in a busy checkout, with what is random left out."""
    a = await world.start("a")
    for number in range(6):
        await a.db.put(f"k{number}", number)
        await a.db.snapshot()
    b = await world.start("b")
    async with b.db.lease("deploy"):
        await a.db.sync()
        await a.db.leases()
        with pytest.raises(LeaseHeld):
            async with a.db.lease("deploy", wait=0):
                pass
    await asyncio.sleep(30)
    OwedRound(folder := a.machine.path / ".bucketlog").add(10**6)
    paths = {re.sub("[0-9a-f]{32}", "HEX", str(path.relative_to(folder))) for path in folder.rglob("*")}
    markers = {re.sub("[0-9a-f]+(?=-|$)", "N", key) for key in world.bucket.keys("census/")}
    return paths | markers | {machine_cache.DOWNLOADS, workspace.IMPORTS, a.db._checkout._access._note.name}


@virtual
async def test_a_checkout_keeps_its_files_under_the_released_names():
    with World(tuning=BUSY) as world:
        assert set(RELEASED["file names"].decode().split()) <= await names_in_use(world)
