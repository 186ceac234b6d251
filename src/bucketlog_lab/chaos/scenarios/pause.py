"""Holders are stopped until others have taken their leases. Then they wake and write on, without asking."""

import asyncio
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from bucketlog import errors
from bucketlog.protocol import names
from bucketlog_lab.chaos import holding
from bucketlog_lab.chaos.client import Activity, Client
from bucketlog_lab.chaos.host import Host, Slot
from bucketlog_lab.chaos.scenarios import load
from bucketlog_lab.chaos.tap import Tap
from bucketlog_lab.fleet import FleetError
from bucketlog_lab.fleet.harness import client_of
from bucketlog_lab.simulation import records
from bucketlog_lab.store import Fault

SIZES = {"checkouts": (15, 300), "ttl": (30, 30)}

# Where a victim is stopped: what it is writing to, and whether the request has left. Each has a rival.
_PLACES = ["idle", "in a job", "head unsent", "head in flight", "inbox/ unsent", "inbox/ in flight"]
_GROUP = 2 * len(_PLACES) + 3  # with some bystanders
_PATIENCE_S = 180.0
_DEPOSED_AFTER_S = 3.0


def play(host: Host) -> None:
    checkouts = host.options["checkouts"]
    if checkouts < _GROUP:
        raise FleetError(f"--checkouts must be at least {_GROUP}.")
    scripts: list[Activity] = [victim, rival, bystander]
    grouped = checkouts - checkouts % _GROUP
    host.begin({n: scripts[n % _GROUP // len(_PLACES)] if n < grouped else bystander for n in range(checkouts)})
    host.store.set_profile("s3")
    victims = [slot for slot in host.slots.values() if slot.script is victim]
    _wait_for(host, victims, "holds")
    for slot in victims:  # two that write at once keep a combiner standing, and neither swaps
        _stop_while_writing(host, [slot], names.HEAD)
    with _crowd(host):
        _stop_while_writing(host, victims, names.INBOX)
    for slot in victims:
        if slot.process:
            slot.process.pause()
    stopped_s = host.elapsed_s()
    (host.scratch / "compete").touch()
    _wait_for(host, victims, "replaced")
    host.say(f"every lease had been taken over {host.elapsed_s() - stopped_s:.1f} s after the last stop")
    host.store.clear_faults()
    with _crowd(host):  # so that a combiner judges the posts that have just landed
        time.sleep(2)
        (host.scratch / "wake").touch()
        for slot in victims:
            if slot.process:
                slot.process.resume()
        _wait_for(host, victims, "woke")
        time.sleep(1)
    host.options["seconds"] = host.elapsed_s()


def _place(member: int) -> str:
    return _PLACES[member % _GROUP]


@contextmanager
def _crowd(host: Host) -> Iterator[None]:
    (notice := host.scratch / "crowd").touch()
    yield
    notice.unlink()


def _stop_while_writing(host: Host, victims: list[Slot], target: str) -> None:
    """Those whose request is unsent stop themselves. The others' requests wait in the store."""
    victims = [slot for slot in victims if _place(slot.index).startswith(target)]
    in_flight = [slot for slot in victims if _place(slot.index).endswith("in flight")]
    held = host.store.held()
    for slot in in_flight:
        host.store.add_fault(Fault("hold", method="PUT", prefix=f"{host.url}/{target}", client=client_of(slot.index)))
    for slot in victims:
        (host.scratch / f"write.{slot.index}").touch()
    _wait_for(host, victims, "tripped")
    host.store.wait_until_held(held + len(in_flight), _PATIENCE_S)
    for slot in in_flight:
        if slot.process:
            slot.process.pause()


def _wait_for(host: Host, victims: list[Slot], step: str) -> None:
    host.wait_for_notices([f"{step}.{slot.index}" for slot in victims], _PATIENCE_S)


class _Tripwire(Tap):
    target = ""  # the start of the key whose next PUT trips it

    def before_put(self, key: str) -> None:
        if self.target and key.startswith(self.target):
            self.target = ""
            self.client.notice(f"tripped.{self.client.member}").touch()
            if _place(self.client.member).endswith("unsent"):
                os.kill(os.getpid(), signal.SIGSTOP)


async def _wait_for_route(client: Client, *, posting: bool) -> None:
    """Until a write is likely to be posted, or swapped directly. A write of its own also ends an idle combiner."""
    for _ in range(20):
        if posting and client.db.is_combining:
            client.tally("victims that first lost the combiner's role")
            time.sleep(_DEPOSED_AFTER_S)  # a combiner never posts, and keeps the role until its process stands still
        await asyncio.sleep(client.rng.uniform(0, 0.3))
        bucket = (await client.db.status()).bucket
        if bucket and bucket.combining == posting and not client.db.is_combining:
            return


async def victim(client: Client) -> None:
    place, tripwire = _place(client.member), _Tripwire(client)
    await client.open()

    async def hold_then_write_on(lease: Any = None) -> None:
        await write()
        client.notice(f"holds.{client.member}").touch()
        if (target := place.split()[0]) in (names.HEAD, names.INBOX):
            await client.wait_for_notice(f"write.{client.member}")
            tripwire.target = target
            while tripwire.target and not client.stopping.is_set():
                await _wait_for_route(client, posting=target == names.INBOX)
                await write()
        await client.wait_for_notice("wake")
        for _ in range(3):
            if lease:
                client.note_held(lease)
            await write()

    async def write() -> None:
        try:
            await records.put(client)
        except (errors.LeaseLost, errors.OutcomeUnknown, errors.Unavailable) as error:
            client.tally(f"writes of stopped holders that got {type(error).__name__}")

    async def job(_: Any) -> None:
        try:
            await hold_then_write_on()
        finally:  # its runner may rightly cancel it as soon as it wakes
            client.notice(f"woke.{client.member}").touch()

    if place == "in a job":
        await holding.submit_job(client, "thrice", queue := str(client.member), queue)
        await holding.work(client, job, queue)
        return
    with suppress(errors.LeaseLost):
        async with client.lease(f"{client.run_prefix}{client.member}", ttl=client.options["ttl"]) as lease:
            await hold_then_write_on(lease)
        client.fail("two holders", "its block ended well, though the lease had been taken")
    client.notice(f"woke.{client.member}").touch()


async def rival(client: Client) -> None:
    """It holds on until its victim has woken and written."""
    target = client.member - len(_PLACES)

    async def take_over(_: Any = None) -> None:
        await records.put(client)
        client.tally("leases taken over")
        client.notice(f"replaced.{target}").touch()
        await client.wait_for_notice(f"woke.{target}")
        await records.put(client)

    await client.open()
    await client.wait_for_notice("compete")
    if _place(target) == "in a job":
        await holding.work(client, take_over, str(target))
    else:
        async with client.lease(f"{client.run_prefix}{target}", ttl=client.options["ttl"], wait=_PATIENCE_S):
            await take_over()


async def bystander(client: Client) -> None:
    """The log is quiet between crowds, or no combiner would look back as far as a stopped holder's post."""

    async def join_in(client: Client) -> None:
        if client.notice("crowd").exists():
            await asyncio.gather(records.add(client), records.put(client))

    await client.open()
    await asyncio.gather(client.repeat({join_in: 1}, 0.02), client.repeat(load.READS, 2))
