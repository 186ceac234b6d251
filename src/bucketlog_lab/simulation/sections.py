"""A store with channels: the witness of its sections, and changes of its channels."""

import re
from functools import cache

from xxhash import xxh3_64_intdigest

from bucketlog import aio
from bucketlog.protocol.channels import Channel, Channels
from bucketlog.protocol.frames import NO_WRITES, attachment_payload
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import SYSTEM, Changes
from bucketlog.protocol.sections import (
    RECENT_KEYS,
    Gap,
    InFrame,
    Listed,
    ThinRound,
    Verified,
    read_directory,
    read_section,
    rounds_to_fetch,
)
from bucketlog_lab.simulation.bucket import VirtualBucket
from bucketlog_lab.simulation.client import Client, Stage

SLOTS = 3  # in place of the product's, so that several names share each
DECLARATIONS = (
    {"folders": ["*/", "count/"], "some": ["bulk/1", "key/", "doc/"]},
    {"folders": ["*/", "count/"], "others": ["bulk/", "account/"]},
    {"keys": ["key/"]},
)
_WORK = re.compile(rb"\xff(jobs/|leases/|lease-waiters/|turns/|turn-renewals/|right-of-way/|sweeper-beacon)")

Rows = list[tuple[bytes, bytes | None, int]]


async def declare(stage: Stage, db: aio.Database, number: int) -> None:
    config = stage.world.folder / f"channels-{number}.toml"
    config.write_text("".join(f"[channels.{name}]\nprefixes = {it}\n" for name, it in DECLARATIONS[number].items()))
    await db.apply(config=config)


async def change_channels(client: Client) -> None:
    with client.operation("apply"):
        await declare(client.stage, client.node.db, client.rng.randrange(len(DECLARATIONS)))


ACTIVITIES = {"change channels": change_channels}


def check_sections(stage: Stage, place: VirtualBucket, before: Position, head: Head) -> None:
    """Follows every section through the newest round, and works out by other means what it should say."""
    data, frame, at = head.encode(), head.frames[-1], head.position
    payloads = {key: attachment_payload(at.store_id, place.objects[key].body) for key in frame.attachment_keys()}
    changed = [] if frame.is_reset else _rows(frame.changes(payloads))
    for id, row in read_directory(head.sections).items():
        reading = read_section(data[row.offset :], id, before)
        stage.reached[f"section: {type(reading).__name__.lower()}"] += 1
        if isinstance(reading, Verified | Gap) and reading.header.rounds > at.round - head.index.history_round:
            stage.fail("erased round in a section", f"round {at.round} keeps {reading.header.rounds} entries")
        if not isinstance(reading, Verified):
            has_no_room = isinstance(reading, Gap) and not reading.header.rounds
            if not (has_no_room or frame.is_reset):
                stage.fail("section broken", f"round {at.round} gives {reading}")
        elif frame.is_reset:
            stage.fail("section wrong", f"round {at.round} is a reset, and a section passes over it")
        elif id == RECENT_KEYS:
            if missed := [key for key, _, _ in changed if not rounds_to_fetch(key, reading.rounds, before, at)]:
                stage.fail("section wrong", f"the recent keys of round {at.round} lack {missed}")
        elif isinstance(body := reading.rounds[0].body, InFrame):
            stage.reached["section: left in the frame"] += 1
            if data[body.start - (head.origins or (0,))[0] :][: body.size] != frame.data:
                stage.fail("section wrong", f"an entry of round {at.round} points beside its frame")
        elif (told := _told(reading.rounds[0], id, payloads)) != (due := _held_by(id, changed)):
            stage.fail("section wrong", f"round {at.round} should give {due}, and gives {told}")
        elif isinstance(body, Listed):
            stage.reached[f"section: {'attachment' if body.attached else 'changes'}"] += 1


def _told(thin: ThinRound, id: bytes, payloads: dict[str, bytes]) -> Rows:
    """Only an attachment may bring others' keys."""
    if not isinstance(body := thin.body, Listed):
        return []
    own = _rows(body.all_changes(dict.fromkeys(payloads, NO_WRITES)))
    return _held_by(id, _rows(body.all_changes(payloads))) if own == _held_by(id, own) else own


def _rows(changes: Changes) -> Rows:
    return list(zip(changes.keys, changes.values, changes.versions, strict=True))


def _held_by(id: bytes, rows: Rows) -> Rows:
    prefixes, slot = _scopes()[id]

    def is_held(key: bytes) -> bool:
        if key.startswith(SYSTEM):
            return not _WORK.match(key)
        name, slash, _ = key.partition(b"/")
        is_in_slot = "*/" in prefixes and bool(slash) and xxh3_64_intdigest(name) % SLOTS == slot
        return is_in_slot or key.decode().startswith(tuple(prefixes))

    return [row for row in rows if is_held(row[0])]


@cache
def _scopes() -> dict[bytes, tuple[list[str], int]]:
    return {
        scope.id: (prefixes, scope.slot)
        for declaration in DECLARATIONS
        for prefixes in declaration.values()
        for scope in Channels({"": Channel(prefixes, SLOTS if "*/" in prefixes else 1)}).scopes
    }
