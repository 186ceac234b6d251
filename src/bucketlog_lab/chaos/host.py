"""One host's part in a run. It starts, kills and replaces members."""

import argparse
import itertools
import secrets
import shutil
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from bucketlog.environment import boot_id
from bucketlog_lab.chaos import audit, member
from bucketlog_lab.chaos.client import Activity, Role
from bucketlog_lab.chaos.files import Ending, Life, Problem, read_life
from bucketlog_lab.fleet import FleetError, Member
from bucketlog_lab.fleet.harness import CORES, SET_UP_TIMEOUT_S, Harness, client_of
from bucketlog_lab.fleet.hosts import Start
from bucketlog_lab.fleet.processes import name_of
from bucketlog_lab.store import LocalStore
from bucketlog_lab.store.control import Clock

_ENDING_TIMEOUT_S = 400.0
_START_LEAD_A_MEMBER_S = 0.005


@dataclass
class Slot:
    """A place in the fleet. Those numbered from `--checkouts` up are second processes on the first checkouts."""

    index: int
    script: Activity
    disk: int = 0
    process: Member | None = None
    process_name: str = ""


class Host(Harness):
    """A harness that may lose power and come back into its run. Members leave notices in its scratch folder."""

    hosts_may_fail = True

    def __init__(self, args: argparse.Namespace) -> None:
        super().__init__(args)
        self.slots: dict[int, Slot] = {}
        self.tuning: dict[str, Any] = {}
        self.machines = 1  # that the members are dealt among, each with a cache of its own
        self.keep: dict[int, list[str]] = {}  # the prefixes of each checkout that joins on demand
        self._numbers = itertools.count()

    def come_to_life(self, out: Path) -> None:
        self.out, index = out, self.hosts.index
        self.life = life = Life(
            run=self.run,
            scenario=self.args.scenario,
            host=index,
            id=secrets.token_hex(3),
            boot_id=boot_id(),
            options=self.options,
        )
        for earlier in map(read_life, out.glob(f"{self.run}.h{index}.*.life")):
            if self.hosts.count == 1:
                raise FleetError(f"{out} already holds the run {self.run}. Give a new --run.")
            life.earlier.append(earlier.name)
            if earlier.boot_id == life.boot_id:  # so it can go on even while the store is down
                life.start = earlier.start
                self.hosts.clock = Clock(earlier.clock_offset_s, earlier.clock_error_s, 0.0)

    @property
    def start(self) -> Start:
        if self.life.start is None:
            raise FleetError("The run has not begun.")
        return self.life.start

    @property
    def local_store(self) -> LocalStore:
        if not isinstance(self.store, LocalStore):
            raise FleetError("This scenario needs a store of its own.")
        return self.store

    def elapsed_s(self) -> float:
        return self.hosts.now() - self.start.at

    def sleep_until(self, elapsed_s: float) -> None:
        time.sleep(max(0.0, elapsed_s - self.elapsed_s()))

    def fail(self, rule: str, detail: str) -> None:
        self.life.problems.append(Problem(rule, f"host {self.life.host}: {detail}"))

    def checkout(self, member: int) -> Path:
        return super().checkout(member % self.options["checkouts"])

    def shares_checkout(self, slot: Slot) -> bool:
        return slot.index % self.options["checkouts"] + self.options["checkouts"] in self.slots

    def create_store(self) -> None:
        if self.hosts.leads and self.hosts.patiently(lambda: self.store.read(f"{self.url}/head")) is None:
            self.call(audit.create, (self.url, str(self.scratch / "founder")))
        if self.hosts.leads:
            self.set_or_remove_mirror()

    def begin(self, scripts: dict[int, Activity], joined: Iterable[int] | None = None) -> None:
        """Start the members, of which `joined` (all) first get current checkouts. A host that is back skips that."""
        self.slots = {index: Slot(index, script) for index, script in scripts.items()}
        if self.life.start is None:
            commit = 0
            if not self.hosts.have_met("start"):
                self.create_store()
                self.hosts.meet("created", None, list, patience_s=0)
                commit = self.join(scripts if joined is None else joined)
            lead_s = _START_LEAD_A_MEMBER_S * len(self.slots)
            self.life.start = self.hosts.agree_on_start(commit, lead_s, self.options["patience"])
        self.life.clock_offset_s, self.life.clock_error_s, _ = self.hosts.clock
        self.life.began = self.hosts.now()
        self.life.save(self.out)
        self.say(f"the run is at {self.elapsed_s():.1f} s; it starts at Unix time {self.start.unix_time:.1f}")
        if self.options["hosts"] == 1 or self.elapsed_s() < self.options["seconds"]:
            for slot in self.slots.values():
                self.spawn(slot)

    def spawn(self, slot: Slot) -> None:
        role = self._role(slot.index, self._checkout_name(slot), self.checkout(slot.index), name_of(slot.script))
        cache = self.folder / f"cache-{machine}" if (machine := slot.index % self.machines) else None
        slot.process = self.fleet.spawn(member.live, role, self.environ(client_of(slot.index), cache), [role.script])
        slot.process_name = role.process

    def kill(self, slot: Slot) -> None:
        """Returns once the process has gone."""
        if process := slot.process:
            process.kill()
            while self.fleet.hear([process], _ENDING_TIMEOUT_S, may_die=True):
                pass
            self.fleet.forget([process])
            slot.process = None

    def replace_disk(self, slot: Slot, source: Path | None) -> None:
        """Of a killed member, with a copy of `source` or with nothing."""
        shutil.rmtree(self.checkout(slot.index), ignore_errors=True)
        if source:
            shutil.copytree(source, self.checkout(slot.index))
        slot.disk += 1

    def announcing(self, state: str) -> list[Slot]:
        names = {path.name.removeprefix(f"{state}.") for path in self.scratch.glob(f"{state}.*")}
        return [slot for slot in self.slots.values() if slot.process and slot.process_name in names]

    def wait_for_notices(self, names: list[str], patience_s: float) -> None:
        give_up_at = time.monotonic() + patience_s
        while names := [name for name in names if not (self.scratch / name).exists()]:
            if time.monotonic() > give_up_at:
                self.fail("did not finish", f"{len(names)} steps were never reached, such as {names[:5]}")
                return
            time.sleep(0.05)

    def end(self) -> None:
        """Stop the members, let host 0 audit the store, and see where each checkout ends."""
        self.say("stopping")
        self._stop_members()
        had_ended = self.hosts.have_met("end")
        self.hosts.meet("end", None, lambda _: self._audit(may_write=True), self.options["patience"])
        if had_ended and self.hosts.leads:  # the first audit's files may be lost
            self._audit(may_write=False)
        self.say("verifying the checkouts")
        verify_until = self.hosts.now() + self.options["verify_seconds"]
        launches = (
            (
                (self._role(slot.index, self._checkout_name(slot), self.checkout(slot.index)), verify_until),
                self.environ(client_of(slot.index)),
            )
            for slot in self.slots.values()
            if slot.index < self.options["checkouts"]
        )
        endings = self.fleet.map(audit.inspect, launches, CORES, SET_UP_TIMEOUT_S)
        self.life.endings = [msgspec.convert(ending, Ending) for ending in endings if ending]
        self.hosts.measure_clock()
        offset_s, error_s, _ = self.hosts.clock
        self.life.clock_error_s = max(self.life.clock_error_s, error_s + abs(offset_s - self.life.clock_offset_s))
        self.life.is_complete = True
        self.life.save(self.out)

    def _stop_members(self) -> None:
        processes = [slot.process for slot in self.slots.values() if slot.process]
        try:
            listening = self.fleet.hear(processes, _ENDING_TIMEOUT_S, may_die=True)
            self.fleet.tell(listening)
            if dead := len(processes) - len(self.fleet.hear(listening, _ENDING_TIMEOUT_S, may_die=True)):
                self.fail("did not finish", f"{dead} members died unasked; check that there is enough memory")
        except FleetError as error:
            self.fail("did not finish", str(error))
        for slot in self.slots.values():
            self.kill(slot)

    def _audit(self, *, may_write: bool) -> None:
        self.say("auditing the store")
        role = self._role(0, f"audit.{self.life.id}", self.scratch / "audit")
        environ = self.environ("harness") | {"BUCKETLOG_CACHE": "off"}
        try:
            [ending] = self.fleet.map(audit.audit, [((role, may_write), environ)], 1, _ENDING_TIMEOUT_S)
            self.life.store_ending = msgspec.convert(ending, Ending | None)
        except FleetError as error:
            self.fail("did not finish", f"the audit: {error}")
        self.life.save(self.out)

    def _checkout_name(self, slot: Slot) -> str:
        """A power cut may take a checkout back to its last sync, so each life gives it a new name."""
        return f"c{self.checkout(slot.index).name}.{self.life.id}.{slot.disk}"

    def _role(self, index: int, checkout: str, path: Path, script: str = "") -> Role:
        return Role(
            run=self.life.run,
            process=f"{self.life.name}.{next(self._numbers)}",
            member=index,
            checkout=checkout,
            path=str(path),
            url=self.url,
            out=str(self.out),
            notices=str(self.scratch),
            script=script,
            options=self.options,
            tuning=self.tuning,
            keep=self.keep.get(index % self.options["checkouts"]) if script else None,
            clock_offset_s=self.life.clock_offset_s,
            start=self.start,
        )
