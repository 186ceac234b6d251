"""Seeded faults for the store, processes and disks of one host. Each is undone, at the latest when the phase ends."""

import heapq
import itertools
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from random import Random
from typing import Any

from bucketlog_lab.chaos.holding import HOLDER
from bucketlog_lab.chaos.host import Host, Slot
from bucketlog_lab.fleet.harness import client_of
from bucketlog_lab.store import Fault, LocalStore

COMBINER = "combiner"

_WEATHER: dict[str, dict[str, Any]] = {
    **{kind: {} for kind in ("internal", "slow_down", "missing", "denied", "outage", "html_404", "html_200")},
    **{kind: {"method": "PUT"} for kind in ("conflict", "lost_reply", "applied_500")},
    **{kind: {"method": "GET"} for kind in ("cut_body", "corrupt_body")},
    **{kind: {"method": "LIST"} for kind in ("short_page", "empty_page")},
    **{kind: {"seconds": 1.5} for kind in ("hang", "hang_reply", "latency")},
    "late_write": {"method": "PUT", "seconds": 1.0},
}
_AIM_S = 1.0  # how long to wait for a member to be in the state aimed at


class FaultPhase:
    def __init__(self, host: Host, store: LocalStore, victims: list[Slot]) -> None:
        self._host = host
        self._store = store
        self._victims = victims
        self._rng = Random(f"mischief {host.options['seed']}")  # another word would give each seed other faults
        self._ttl_s: float = host.options["ttl"]
        self._faults: list[Fault] = []
        self._busy: set[int] = set()  # members that are stopped or dead
        self._undoings: list[tuple[float, int, Callable[[], None]]] = []
        self._numbers = itertools.count()
        self._strikes: dict[str, Callable[[], bool]] = {
            "store fault": self._weather,
            "store fault again": self._weather,
            "kill": lambda: self._kill(self._pick()),
            "kill, then an old disk": lambda: self._kill(self._pick(alone=True), "old"),
            "kill, then an empty disk": lambda: self._kill(self._pick(alone=True), "empty"),
            "pause": lambda: self._pause(self._pick(), self._rng.uniform(0.5, 2 * self._ttl_s)),
            "holder killed": lambda: self._kill(self._pick(HOLDER)),
            "holder paused past its TTL": lambda: self._pause(self._pick(HOLDER), 2 * self._ttl_s),
            "holder's writes held past its TTL": lambda: self._hold(self._pick(HOLDER), "", 2.5 * self._ttl_s),
            "combiner killed": lambda: self._kill(self._pick(COMBINER)),
            "combiner paused": lambda: self._pause(self._pick(COMBINER), self._rng.uniform(1, 4)),
            "combiner's swap held": lambda: self._hold(self._pick(COMBINER), "head", self._rng.uniform(1, 4)),
            "posts repeated": lambda: self._inject(self._fault("lost_reply", "inbox/", probability=0.5), 3),
            "posts landing late": lambda: self._inject(
                self._fault("late_write", "inbox/", probability=0.3, seconds=self._ttl_s), 3
            ),
            "store restarted": self._restart_store,
            "cache deleted": lambda: self._spoil_cache(None),
            "cache damaged": lambda: self._spoil_cache(self._rng.choice((b"", b"?"))),
        }

    def run(self, until_s: float, gap_s: float) -> None:
        """Every kind of strike is tried once before any is tried again, or the phase ends."""
        for slot in self._victims:
            self._keep_disk(slot)
        self._host.sleep_until(0)
        for turn, name in enumerate(self._shuffled_again_and_again()):
            if (now_s := self._host.elapsed_s()) >= until_s and turn >= len(self._strikes):
                break
            while self._undoings and self._undoings[0][0] <= now_s:
                heapq.heappop(self._undoings)[2]()
            if self._strikes[name]():
                self._host.life.count(f"fault: {name.removesuffix(' again')}")
            time.sleep(self._rng.uniform(0, 2 * gap_s))
        for _, _, undo in sorted(self._undoings):
            undo()

    def _shuffled_again_and_again(self) -> Iterator[str]:
        while True:
            yield from self._rng.sample(list(self._strikes), len(self._strikes))

    def _later(self, seconds: float, undo: Callable[[], None]) -> None:
        heapq.heappush(self._undoings, (self._host.elapsed_s() + seconds, next(self._numbers), undo))

    def _pick(self, state: str | None = None, *, alone: bool = False) -> Slot | None:
        give_up_at = time.monotonic() + _AIM_S
        while time.monotonic() < give_up_at:
            slots = self._host.announcing(state) if state else self._victims
            slots = [slot for slot in slots if not (alone and self._host.shares_checkout(slot))]
            if free := [slot for slot in slots if slot.index not in self._busy and slot in self._victims]:
                return self._rng.choice(free)
            time.sleep(0.01)
        return None

    def _fault(self, kind: str, prefix: str, **fields: Any) -> Fault:
        return Fault(kind, method="PUT", prefix=f"{self._host.url}/{prefix}", **fields)

    def _inject(self, fault: Fault, seconds: float) -> bool:
        def heal() -> None:
            self._faults.remove(fault)
            self._store.set_faults(self._faults)

        self._faults.append(fault)
        self._store.add_fault(fault)
        self._later(seconds, heal)
        return True

    def _weather(self) -> bool:
        """For everyone, or far worse for one member."""
        kind, rng = self._rng.choice(list(_WEATHER)), self._rng
        client = client_of(rng.choice(self._victims).index) if rng.random() < 0.3 else None
        probability = rng.choice((0.5, 1.0) if client else (0.05, 0.2, 0.4))
        return self._inject(Fault(kind, client=client, probability=probability, **_WEATHER[kind]), rng.uniform(1, 5))

    def _hold(self, slot: Slot | None, prefix: str, seconds: float) -> bool:
        return slot is not None and self._inject(self._fault("hold", prefix, client=client_of(slot.index)), seconds)

    def _pause(self, slot: Slot | None, seconds: float) -> bool:
        if slot is None or (process := slot.process) is None:
            return False
        process.pause()
        self._come_back(slot, seconds, process.resume)
        return True

    def _kill(self, slot: Slot | None, disk: str = "same") -> bool:
        if slot is None:
            return False
        self._host.kill(slot)
        if disk == "same":
            self._keep_disk(slot)
        else:
            old = self._host.scratch / f"disk-{slot.index}"
            self._host.replace_disk(slot, old if disk == "old" and old.exists() else None)
        self._come_back(slot, self._rng.uniform(0, 2), partial(self._host.spawn, slot))
        return True

    def _keep_disk(self, slot: Slot) -> None:
        """A copy made while the member is stopped is what a crash would leave."""
        if self._host.shares_checkout(slot):
            return
        kept = self._host.scratch / f"disk-{slot.index}"
        shutil.rmtree(kept, ignore_errors=True)
        if process := slot.process:
            process.pause()
            while process.alive and not process.paused:
                time.sleep(0.001)
        if self._host.checkout(slot.index).exists():
            shutil.copytree(self._host.checkout(slot.index), kept)
        if process:
            process.resume()

    def _come_back(self, slot: Slot, seconds: float, action: Callable[[], None]) -> None:
        def undo() -> None:
            action()
            self._busy.remove(slot.index)

        self._busy.add(slot.index)
        self._later(seconds, undo)

    def _spoil_cache(self, garbage: bytes | None) -> bool:
        """Delete the cache that all the members share, or overwrite or cut each of its files about the log."""
        cache = self._host.folder / "cache"
        if garbage is None:
            shutil.rmtree(cache, ignore_errors=True)
            return True
        for path in cache.glob("bucketlog/bucketlog-log/*"):
            with suppress(OSError), path.open("r+b") as file:
                file.seek(int(self._rng.random() * path.stat().st_size))
                file.write(garbage) if garbage else file.truncate()
        return True

    def _restart_store(self) -> bool:
        self._store.kill()
        time.sleep(self._rng.uniform(0, 1))
        self._store.restart()
        self._store.set_faults(self._faults)
        return True
