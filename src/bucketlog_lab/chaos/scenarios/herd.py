"""Half of the herd is far behind and half has nothing. The part cache is off, so each downloads for itself."""

import asyncio
import io
import time
from pathlib import Path
from random import Random
from typing import Any

import msgspec
from xxhash import xxh3_128_digest

from bucketlog import aio, errors
from bucketlog.environment import Environment
from bucketlog.tuning import Tuning
from bucketlog_lab.bench.dataset import seeded_record
from bucketlog_lab.chaos import holding
from bucketlog_lab.chaos.client import Activity, Client
from bucketlog_lab.chaos.host import Host, Slot
from bucketlog_lab.chaos.tap import Tap
from bucketlog_lab.fleet import Link
from bucketlog_lab.simulation import records
from bucketlog_lab.store import Fault

SIZES = {
    "checkouts": (15, 820),
    "records": (4000, 200_000),
    "behind": (300, 5000),
    "seconds": (8, 60),
    "ttl": (15, 30),
}
_PARTS = 20
_HOLDER_ONE_IN = 40
_KILLED_SHARE = 0.25
_PATIENCE_S = 200.0


def play(host: Host) -> None:
    options, rng = host.options, Random(host.options["seed"])
    host.tuning = {"part_records": max(1, options["records"] // _PARTS), "collect_grace_s": 0.0}
    host.variables["BUCKETLOG_CACHE"] = "off"
    host.create_store()
    host.call(_seed, (str(host.scratch / "founder"), options["records"], host.tuning))
    first = 2 + options["checkouts"] // _HOLDER_ONE_IN
    scripts: dict[int, Activity] = {index: hold_throughout if index else lead for index in range(first)}
    scripts |= dict.fromkeys(range(first, options["checkouts"]), catch_up)
    host.begin(scripts, joined=[index for index in scripts if index < first or index % 2])
    herd = [slot for slot in host.slots.values() if slot.script is catch_up]
    host.wait_for_notices(["burst", *(f"holds.{index}" for index in range(1, first))], _PATIENCE_S)
    host.store.set_profile("s3")
    failures = [Fault(kind, probability=0.0717) for kind in ("slow_down", "internal", "outage")]  # 20% together
    host.store.set_faults([*failures, Fault("cut_body", method="GET", probability=0.1)])
    (host.scratch / "go").touch()
    began_s = host.elapsed_s()
    slow = [slot for slot in herd if _is_slow(slot.index)]
    _kill_some(host, rng.sample(herd, round(len(herd) * _KILLED_SHARE)), over_s=2)
    host.wait_for_notices([f"partway.{slot.index}" for slot in slow], _PATIENCE_S)
    (host.scratch / "rewind").touch()
    _kill_some(host, rng.sample(slow, round(len(slow) * _KILLED_SHARE)), over_s=1)
    host.wait_for_notices([f"current.{slot.index}" for slot in herd], _PATIENCE_S)
    host.say(f"the herd was current, past the rewind, after {host.elapsed_s() - began_s:.1f} s")
    host.sleep_until(began_s + options["seconds"])
    options["seconds"] = host.elapsed_s()
    host.store.clear_faults()


def _is_slow(index: int) -> bool:
    """Those that are certain to be partway when the lineage changes and their objects are collected."""
    return index % 4 < 2


def _kill_some(host: Host, slots: list[Slot], over_s: float) -> None:
    for slot in slots:
        time.sleep(over_s / len(slots))
        host.kill(slot)
        host.spawn(slot)
        host.life.count("fault: kill")


async def _seed(_: Link, task: tuple[str, int, dict[str, Any]]) -> None:
    path, count, tuning = task
    rows = [{"key": key, "value": value} for key, value in map(seeded_record, range(count))]
    async with aio.open(path, follow=False, environment=Environment(Tuning(**tuning))) as db:
        await db.import_file(io.BytesIO(msgspec.json.Encoder().encode_lines(rows)))
        await db.snapshot()


async def lead(client: Client) -> None:
    """Makes the commits that the herd has missed. Later it rewinds half of them, and collects all else."""

    async def write(count: int) -> None:
        for _ in range(count):
            client.prefix = f"{client.run_prefix}{client.rng.randrange(client.options['teams'])}/"
            await client.insist(lambda: records.put(client))

    await client.open()
    behind, tasks = client.options["behind"], 50
    await asyncio.gather(*(write(len(range(task, behind, tasks))) for task in range(tasks)))
    await client.insist(client.db.snapshot)
    client.notice("burst").touch()
    await client.wait_for_notice("rewind")
    await client.insist(lambda: client.rewind(client.role.start.commit + behind // 2))
    await client.insist(client.db.snapshot)  # or the collection takes one, and drops commits that were not yet read
    await client.insist(lambda: client.read_log(client.role.start.commit))
    collection = await client.insist(lambda: client.db.gc(keep_history=0), errors.Unfinished)
    client.tally("objects collected", collection.objects)
    client.notice("collected").write_text(str(client.db.position.commit))


async def hold_throughout(client: Client) -> None:
    await client.open()
    try:
        async with client.lease(f"{client.run_prefix}{client.member}", ttl=client.options["ttl"]) as lease:
            client.notice(f"holds.{client.member}").touch()
            while await client.rest(1):
                client.note_held(lease)
                await holding.fenced_write(client)
        client.tally("leases held throughout")
    except errors.LeaseLost as error:
        client.fail("lease lost", str(error))


class _Downloads(Tap):
    """A part is stored as it is downloaded, so the bytes tell whether this checkout has had it."""

    def __init__(self, client: Client) -> None:
        super().__init__(client)
        files = [path for path in Path(client.role.path).rglob("*") if path.is_file()]
        self._had = {xxh3_128_digest(path.read_bytes()) for path in files}
        self._stalls_after = client.rng.randrange(_PARTS // 2 if client.member % 2 == 0 else 1)
        self.count = 0

    async def before_get(self, key: str) -> None:
        client = self.client
        if key.startswith("lineages/") and _is_slow(client.member) and self.count >= self._stalls_after:
            client.notice(f"partway.{client.member}").touch()
            await client.wait_for_notice("collected")

    def fetched(self, key: str, body: bytes) -> None:
        if "/parts/" in key:
            if (digest := xxh3_128_digest(body)) in self._had:
                self.client.fail("part downloaded twice", key)
            self._had.add(digest)
            self.count += 1


async def catch_up(client: Client) -> None:
    await client.wait_for_notice("go")
    downloads = _Downloads(client)
    peeking = asyncio.create_task(_peek(client))
    await client.open()
    while await client.rest(0.01):
        with client.going_on():
            was_collected = client.notice("collected").exists()
            await client.sync()
            await client.scan(client.prefix)
            if was_collected:
                break
            client.notice(f"partway.{client.member}").touch()  # if it needed too little to stall
            await client.wait_for_notice("collected")
    peeking.cancel()
    client.notice(f"current.{client.member}").touch()
    was_behind = bool(client.member % 2)
    client.tally(f"parts downloaded by checkouts that were {'behind' if was_behind else 'empty'}", downloads.count)
    if was_behind and downloads.count > _PARTS // 2:
        client.fail("parts not kept", f"it downloaded {downloads.count}, though few of {_PARTS} had changed")
    await client.repeat({records.get: 1}, 5)


async def _peek(client: Client) -> None:
    """Offline reads beside the restore: each must show a true prefix, seeded records included, or raise."""
    client = client.twin()
    client.tolerated += (errors.NotRestored,)
    while True:
        with client.going_on():
            with client.operation("open"):
                client.db = await aio.open(client.role.path, None, follow=False, environment=client.env)
            async with client.db:
                await client.scan(f"{client.prefix}key/")
                key, value = seeded_record(client.rng.randrange(client.options["records"]))
                if (record := await client.db.get(key)).value != value:
                    client.fail("wrong read", f"{record} was seeded as {value}")
        await asyncio.sleep(client.rng.uniform(0.2, 1.5))
