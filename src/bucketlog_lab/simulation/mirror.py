"""A store with a mirror: what its operator does, what goes wrong with the mirror, and a witness of every version."""

import asyncio
import math
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.mirror_versions import Label, label_places, short_label_in, split_label
from bucketlog_lab.simulation import records
from bucketlog_lab.simulation.bucket import EXPRESS, EXPRESS_URL, StoredObject, VirtualBucket
from bucketlog_lab.simulation.client import Activity, Client, Stage
from bucketlog_lab.simulation.faults.fault_phase import FaultPhase, Strike
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.relocation import PLACES
from bucketlog_lab.simulation.request_faults import KINDS, Fault

URLS = EXPRESS_URL, f"{EXPRESS_URL}-2"
_OBJECTS = "head-"
_CUT_OFF = "outage", "hang", "slow_down", "missing", "denied", "no_bucket"
_NOISE = [kind for kind in KINDS if not kind.startswith("ignore_")]


class MirrorWitness:
    """Holds each version that is written to the rules of `protocol/mirror_versions.py`, by what truly happened."""

    def __init__(self, stage: Stage, store_id: bytes) -> None:
        self._stage = stage
        self._heads: dict[str, bytes] = {}  # by ETag
        self._etags: dict[str, str] = {}  # of each place's head
        self._replaced_at: dict[str | int, float] = {}  # of each head by its ETag, and each version by its id
        self._keys: set[str] = set()  # that the store has ever had
        self._labels: dict[str, Label] = {}  # by the mirror's ETag
        for place in map(stage.world.bucket.place, PLACES):
            place.on_write = partial(self._on_store_write, place, place.on_write)
        for url in URLS:
            mirror = stage.world.bucket.place(f"{url}/{store_id.hex()}")
            mirror.is_versioned, mirror.on_write = True, partial(self._on_mirror_write, mirror)  # to put them back

    def _on_store_write(
        self, place: VirtualBucket, other: Callable[[str, bytes], None] | None, key: str, body: bytes
    ) -> None:
        self._keys.add(key)
        if key == names.HEAD:
            self._replaced_at[self._etags.get(place.url, "")] = true_time()
            self._etags[place.url] = etag = place.objects[key].etag
            self._heads[etag] = body
        if other:
            other(key, body)

    def _on_mirror_write(self, mirror: VirtualBucket, key: str, body: bytes) -> None:
        if not (body and key.startswith(_OBJECTS)):
            return
        stage, info = self._stage, HeadBytes(body).header.mirror
        copied, label = split_label(body, info.token if info else b"")
        blank = bytearray(copied)
        for place in label_places(copied):
            if label and short_label_in(copied[place.start :], info.token if info else b"") != replace(
                label, head_etag=""
            ):
                stage.fail("false vouch", f"a short label of {key} is not its label")
            blank[place] = bytes(place.stop - place.start)
        copied = bytes(blank)
        if label is None or self._heads.get(label.head_etag) != copied:
            return stage.fail("unsaved round mirrored", f"{key} holds what `head` never did")
        frame = HeadBytes(copied).whole().frames[-1]
        spare = names.spare(frame.lineage, frame.round, frame.previous).rpartition("/")[2]
        may_swap_twice = stage.world.bucket.is_like_minio or stage.world.bucket.is_behind_proxy
        if may_swap_twice and not any(stored.endswith(spare) for stored in self._keys):
            stage.fail("unsaved round mirrored", f"round {frame.round} has no spare yet")
        _require_erased(stage, body)
        old = self._labels.get(mirror.replaced[key][-1].etag) if key in mirror.replaced else None
        self._labels[mirror.objects[key].etag] = label
        stage.reached[f"mirror: {'mended' if not old else 'vouched' if old.round == label.round else 'copied'}"] += 1
        if old:
            self._replaced_at.setdefault(old.id, true_time())
        if stage.was_bucket_lost:
            return
        if old and old.round > label.round:
            stage.fail("mirror went back", f"round {label.round} replaced round {old.round}")
        outdated_at = self._replaced_at.get(label.head_etag, math.inf)
        if any(self._replaced_at.get(id, 0) > outdated_at for id in label.ids if label.vouches_against(id)):
            stage.fail("false vouch", f"round {label.round} was outdated before a version that it vouches against")


# Activities


async def change_mirror(client: Client) -> None:
    with client.operation("mirror"):
        if client.rng.random() < 0.3:
            await client.node.db.remove_mirror()
        await client.node.db.set_mirror(client.rng.choice(URLS), copies=client.rng.choice((1, 1, 3)))


async def erase(client: Client) -> None:
    stage = client.stage
    stage.is_history_shortened = True
    with client.operation("gc"):
        before = (await checkout_of(client.db).head()).position.round
        await client.node.db.gc(keep_history=0)
    stage.erased_round = max(stage.erased_round, before)
    for mirror, key in _objects(stage):
        _require_erased(stage, mirror.objects[key].body)


def _require_erased(stage: Stage, body: bytes) -> None:
    is_excused = stage.was_bucket_lost or stage.was_mirror_tampered_with
    if body and not is_excused and (round := HeadBytes(body).header.position.round) <= stage.erased_round:
        stage.fail("erased round mirrored", f"the `head` of round {round} has outlived an erasure")


async def keep_reading(client: Client) -> None:
    for _ in range(10):
        await client.scan(records.some_prefix(client))
        await asyncio.sleep(client.rng.uniform(0, 0.4))


ACTIVITIES: dict[str, Activity] = {"change mirror": change_mirror, "erase": erase, "keep reading": keep_reading}


# Faults. None may cost a job an attempt, or excuse a slow write.


def _objects(stage: Stage) -> list[tuple[VirtualBucket, str]]:
    mirrors = [place for place in stage.world.bucket.places.values() if place.is_directory]
    return [(mirror, key) for mirror in mirrors for key in mirror.keys(_OBJECTS)]


def _strike_requests(phase: FaultPhase, kind: str, method: str | None, client: str | None, share: float = 1) -> None:
    fault = Fault(kind, method, EXPRESS, client, share, seconds=phase.some_seconds())
    phase.inject_harmless(fault, phase.some_seconds(), is_alone=False)


def _lose_zone(phase: FaultPhase) -> None:
    _strike_requests(phase, phase.rng.choice(_CUT_OFF), None, None)


def _cut_off(phase: FaultPhase) -> None:
    for node in phase.member().live_nodes():
        _strike_requests(phase, phase.rng.choice(_CUT_OFF), phase.rng.choice((None, "PUT", "GET")), node.name)


def _freeze(phase: FaultPhase) -> None:
    _strike_requests(phase, phase.rng.choice(("outage", "hold", "late_write", "latency")), "PUT", None)


def _add_noise(phase: FaultPhase) -> None:
    for kind in phase.rng.sample(_NOISE, 4):
        _strike_requests(phase, kind, None, None, 0.15)


def _wipe(phase: FaultPhase) -> None:
    phase.stage.note("the mirror is wiped")
    for mirror, _ in _objects(phase.stage):
        for key in mirror.keys():  # noqa: SIM118
            mirror.delete(key)


def _damage(phase: FaultPhase) -> None:
    phase.stage.note("the mirror is damaged")
    for mirror, key in _objects(phase.stage):
        body = (old := mirror.objects[key]).body
        at = max(0, len(body) - phase.rng.choice((5, 50, 130, 300, len(body))))
        _tamper(phase, mirror, key, old._replace(body=body[:at] + phase.rng.choice((b"", b"?" + body[at + 1 :]))))


def _put_back(phase: FaultPhase) -> None:
    """One version, once. To replay several in order is what the guarantees assume that a bucket does not do."""
    phase.stage.note("an old version of the mirror is put back")
    for mirror, key in _objects(phase.stage):
        if versions := mirror.replaced.pop(key, None):
            _tamper(phase, mirror, key, phase.rng.choice(versions[-phase.rng.choice((2, 4, 100)) :]))


def _tamper(phase: FaultPhase, mirror: VirtualBucket, key: str, new: StoredObject) -> None:
    """As a person would, which gives it a new ETag, or as the server might."""
    phase.stage.was_mirror_tampered_with = True
    mirror.objects[key] = new._replace(etag=phase.rng.choice((new.etag, f'"{phase.rng.randbytes(16).hex()}"')))


FAULTS: dict[str, Strike] = {
    "mirror's zone lost": _lose_zone,
    "mirror cut off": _cut_off,
    "mirror frozen": _freeze,
    "mirror noise": _add_noise,
    "mirror wiped": _wipe,
    "mirror damaged": _damage,
    "mirror put back": _put_back,
}
