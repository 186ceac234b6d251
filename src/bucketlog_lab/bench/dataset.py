"""The records of a benchmark. The seeded ones are a function of their number, so anyone can check a read of one."""

import base64
import hashlib
import os
import random
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from msgspec import Struct, json
from xxhash import xxh3_64_intdigest

from bucketlog_lab.fleet import Link

AREAS = ["agents", "assets", "builds", "caches", "deploys", "envs", "flags", "hosts"]
AREAS += ["images", "issues", "owners", "packs", "reviews", "suites", "tests", "traces"]
BUSY_AREA = "builds"  # runs write between this area's records, so a huge store is audited without a full scan
SUBAREAS = 200
STATES = ("queued", "running", "passed", "failed", "skipped")
ZIPF_KEYS = 1_000_000
FIRST_TS, TS_BITS = 1_760_000_000, 24
LINES_A_WRITE = 10_000
LARGE_NOISE_BYTES = 51  # with which 40 million records make a snapshot of 3 GB


class Checksum(Struct, array_like=True):
    """Of a set of records, in any order."""

    count: int = 0
    total: int = 0

    def add(self, key: str, value: Any, version: int = 0) -> None:
        self.count += 1
        self.total = (self.total + xxh3_64_intdigest(json.encode((key, value, version), order="sorted"))) % (1 << 64)

    def merge(self, other: "Checksum") -> None:
        self.count += other.count
        self.total = (self.total + other.total) % (1 << 64)


class Seed(Struct):
    """What a store was seeded with. It is kept beside the store, for later runs."""

    commit: int
    everything: Checksum
    busy_area: Checksum
    large_records: bool = False

    @property
    def records(self) -> int:
        return self.everything.count

    def record(self, number: int) -> tuple[str, dict[str, Any]]:
        return seeded_record(number, self.large_records)

    def records_under(self, prefix: str) -> Iterator[tuple[str, dict[str, Any]]]:
        areas = {place for place, area in enumerate(AREAS) if f"{area}/".startswith(prefix[: len(area) + 1])}
        numbers = (number for number in range(self.records) if xxh3_64_intdigest(number.to_bytes(8)) % 16 in areas)
        return (record for record in map(self.record, numbers) if record[0].startswith(prefix))


def seeded_record(number: int, large: bool = False) -> tuple[str, dict[str, Any]]:
    """About 75 bytes, which compress to 20. A large one compresses to 75."""
    name = xxh3_64_intdigest(number.to_bytes(8))
    noise = xxh3_64_intdigest(number.to_bytes(8), 1)
    value = {"state": STATES[noise % 5], "owner": f"u{(noise >> 8) % 600}", "ts": FIRST_TS + (noise >> 64 - TS_BITS)}
    if large:
        value["proof"] = _text_of(hashlib.shake_128(number.to_bytes(8)).digest(LARGE_NOISE_BYTES))
    return _key(AREAS[name % 16], name), value


def run_key(run: str, rank: int, area: int | None = None) -> str:
    """A key that no other run uses, so a store can be reused and the model still starts from nothing."""
    name = xxh3_64_intdigest(rank.to_bytes(8), 2)
    return f"{_key(BUSY_AREA, name)}.{run}" if area is None else f"{area_prefix(area)}{name:016x}.{run}"


def area_prefix(area: int) -> str:
    """Within the busy area."""
    return f"{BUSY_AREA}/p{area:03d}/"


def written_value(rng: random.Random, by: str, large: bool = False) -> dict[str, Any]:
    value = {"state": rng.choice(STATES), "by": by, "ts": FIRST_TS + rng.getrandbits(TS_BITS)}
    if large:
        value["proof"] = _text_of(rng.randbytes(LARGE_NOISE_BYTES))
    return value


def zipf_rank(rng: random.Random) -> int:
    """Rank k of a million has a chance close to 1 / (k ln 10^6): the hottest key takes 5% of the draws."""
    return int(ZIPF_KEYS ** rng.random())


def random_moments(rng: random.Random, rate: float, length_s: float) -> Iterator[float]:
    moment = 0.0
    while rate > 0 and (moment := moment + rng.expovariate(rate)) < length_s:
        yield moment


def _text_of(noise: bytes) -> str:
    return base64.b64encode(noise).decode()


def _key(area: str, name: int) -> str:
    return f"{area}/p{(name >> 4) % SUBAREAS:03d}/{name:016x}"


async def append_records(_: Link, task: tuple[str, int, int, bool]) -> tuple[Checksum, Checksum]:
    """Append a range of seeded records to a JSON Lines file that other members are appending to."""
    path, start, stop, large = task
    everything, busy_area, encoder = Checksum(), Checksum(), json.Encoder()
    with Path(path).open("ab", buffering=0) as file:
        for first in range(start, stop, LINES_A_WRITE):
            records = [seeded_record(number, large) for number in range(first, min(stop, first + LINES_A_WRITE))]
            for key, value in records:
                (busy_area if key.startswith(BUSY_AREA) else everything).add(key, value)
            os.write(file.fileno(), encoder.encode_lines([{"key": key, "value": value} for key, value in records]))
    everything.merge(busy_area)
    return everything, busy_area
