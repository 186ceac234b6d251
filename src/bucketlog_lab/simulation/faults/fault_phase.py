"""Sets off faults at random moments, gives them their means of aiming, and undoes them all in the end."""

import asyncio
import resource
from collections.abc import Callable, Mapping
from random import Random

from bucketlog.bucket.client import REQUEST_TIMEOUT_S
from bucketlog_lab.checker.events import Frozen
from bucketlog_lab.simulation.client import Stage
from bucketlog_lab.simulation.fleet import Fleet, Member
from bucketlog_lab.simulation.loop import Process, running_loop, true_time
from bucketlog_lab.simulation.plan import Plan, pick
from bucketlog_lab.simulation.request_faults import Fault
from bucketlog_lab.simulation.world import Machine, Node

Strike = Callable[["FaultPhase"], None]

PREFIXES = ("", "", "", "head", "head", "lineages/", "leases/", "inbox/")
_LONGEST_HOLD_S = 18.0
_NO_FILE_LIMIT = resource.getrlimit(resource.RLIMIT_FSIZE)


class FaultPhase:
    def __init__(self, stage: Stage, plan: Plan, fleet: Fleet) -> None:
        self.stage = stage
        self.plan = plan
        self.fleet = fleet
        self.bucket = stage.world.bucket
        self.rng = Random(f"mischief {stage.world.seed}")  # another word would give each seed other faults
        self._undoings: dict[Callable[[], object], None] = {}
        self.backups: list[Machine] = []
        self._at_step: list[tuple[int, Callable[[Node], None]]] = []
        self.at_request: list[tuple[str, str, Callable[[Node], None]]] = []
        self.file_limits: dict[Machine, int] = {}
        self.at_disk_write: list[Callable[[Node], None]] = []
        self._file_limit: int | None = None
        self.harmless: list[Fault] = []  # these may cost no job an attempt

    async def run(self, faults: Mapping[str, Strike]) -> None:
        """Returns when the fault phase is over, with everything healed."""
        loop, plan = running_loop(), self.plan
        loop.before_step, self.bucket.on_request = self._before_step, self._on_request
        self.stage.world.on_disk_write, self.bucket.on_fault = self._on_disk_write, self._on_fault
        ends_at = true_time() + plan.fault_phase_s
        try:
            while (left_s := ends_at - true_time()) > 0:
                await asyncio.sleep(min(left_s, self.rng.expovariate(1 / plan.fault_gap_s)))
                if plan.faults:
                    name = pick(self.rng, plan.faults)
                    self.stage.reached[f"fault: {name}"] += 1
                    faults[name](self)
        finally:
            loop.before_step = self.bucket.on_request = self.stage.world.on_disk_write = None
            self._limit_files(None)
        for undo in list(self._undoings):
            self._undo(undo)

    def member(self) -> Member:
        return self.rng.choice(self.fleet.members)

    def some_seconds(self) -> float:
        return self.rng.choice((0.3, 2, 5, 12)) * self.rng.uniform(0.5, 1.5)

    def for_a_while(self, what: str, undo: Callable[[], object], seconds: float | None = None) -> None:
        seconds = seconds or self.some_seconds()
        self.stage.note(f"for {seconds:.2f} s: {what}")
        self._undoings[once := lambda: undo()] = None
        running_loop().call_outside(seconds, self._undo, once)

    def _undo(self, undo: Callable[[], object]) -> None:
        if undo in self._undoings:
            del self._undoings[undo]
            undo()

    def inject(self, kind: str, method: str | None, prefix: str, client: str | None, probability: float) -> None:
        seconds = self.rng.choice((0.2, 1.5, 4, 15)) * self.rng.uniform(0.5, 1.2)
        fault = self.bucket.inject(kind, method, prefix, client=client, probability=probability, seconds=seconds)
        self.for_a_while(repr(fault), lambda: self.bucket.heal(fault))

    def inject_harmless(self, fault: Fault, seconds: float, *, is_alone: bool = True) -> None:
        """If it `is_alone`, not while another is in force: together they would be a worse fault than either."""
        if not (is_alone and any(other in self.bucket.faults for other in self.harmless)):
            self.harmless.append(fault)
            self.bucket.faults.append(fault)
            self.for_a_while(repr(fault), lambda: self.bucket.heal(fault), seconds)

    def some_client(self) -> str | None:
        nodes = self.member().live_nodes()
        return self.rng.choice(nodes).name if nodes and self.rng.random() < 0.6 else None

    def live_nodes(self) -> list[Node]:
        return [node for member in self.fleet.members for node in member.live_nodes()]

    def some_holder(self) -> Node | None:
        """Of a lock or a job."""
        holders = [node for node in self.live_nodes() if self.stage.grants_held[node.name]]
        return self.rng.choice(holders) if holders else None

    def aim_at_a_holder(self, method: str, prefix: str, strike: Callable[[Node], None]) -> None:
        def strike_or_wait(node: Node) -> None:
            strike(node) if self.stage.grants_held[node.name] else self.aim_at_a_holder(method, prefix, strike)

        self.at_request.append((method, prefix, strike_or_wait))

    def sometime(self, strike: Callable[[Node], None]) -> None:
        """At any await, or around the requests that matter most."""
        if self.rng.random() < 0.5:
            self._at_step.append((running_loop().steps + self.rng.randint(1, 60), strike))
        else:
            method = self.rng.choice(("PUT", "PUT", "PUT", "GET", "DELETE", "LIST"))
            self.at_request.append((method, self.rng.choice(PREFIXES), strike))

    def _before_step(self, process: Process) -> None:
        if self.file_limits or self._file_limit is not None:
            self._limit_files(self.file_limits.get(process.machine) if isinstance(process, Node) else None)
        if self._at_step and isinstance(process, Node) and running_loop().steps >= self._at_step[0][0]:
            self._at_step.pop(0)[1](process)

    def _on_request(self, client: str, method: str, key: str) -> None:
        node = running_loop().current
        for aim in self.at_request:
            if aim[0] == method and key.startswith(aim[1]) and isinstance(node, Node):
                self.at_request.remove(aim)
                aim[2](node)
                return

    def _on_fault(self, client: str, fault: Fault) -> None:
        if fault not in self.harmless:
            self.stage.note_trouble(client, _delay_s(fault))

    def _on_disk_write(self) -> None:
        node = running_loop().current
        if self.at_disk_write and self._file_limit is None and isinstance(node, Node) and self.rng.random() < 0.3:
            self.at_disk_write.pop()(node)

    def hold_request(self, node: Node, seconds: float) -> None:
        """If it is about to send one, it may be stopped just before that leaves."""
        if running_loop().current is node and self.rng.random() < 0.5:
            hold = self.bucket.inject("hold", client=node.name, count=1)
            self.for_a_while(f"{node.name}'s request waits", lambda: self.bucket.heal(hold), seconds)

    def pause(self, node: Node, seconds: float) -> None:
        if not node.paused:
            node.pause()
            self.stage.note_trouble(node.name, seconds)
            # A suspended machine's timers lose the time, though its clock does not.
            began, lost = true_time(), self.rng.choice((0, 1))
            self.for_a_while(f"{node.name} is paused", lambda: node.resume(lost * (true_time() - began)), seconds)

    def freeze(self, machine: Machine, seconds: float) -> None:
        """If its date runs on, as on a laptop that sleeps, it has the means to notice, and so no excuse."""
        began = true_time()
        date_runs = not self.plan.faults.keys() & {"clock jump", "wrong machine date"} and self.rng.random() < 0.5

        def thaw() -> None:
            machine.thaw()
            if not date_runs:
                machine.clock.wall_error_s -= true_time() - began
                self.stage.events += [Frozen(began=began, at=true_time(), checkout=m.name) for m in machine.neighbours]

        if not machine.is_frozen:
            machine.freeze()
            self.stage.note_trouble_on(machine, seconds)
            self.for_a_while(f"{machine.name} is frozen, {date_runs=}", thaw, seconds)

    def _limit_files(self, limit: int | None) -> None:
        if limit != self._file_limit:
            self._file_limit = limit
            resource.setrlimit(resource.RLIMIT_FSIZE, _NO_FILE_LIMIT if limit is None else (limit, _NO_FILE_LIMIT[1]))


def _delay_s(fault: Fault) -> float:
    """The longest that it keeps a request's sender waiting, or the request from landing."""
    if fault.kind.startswith("hold"):
        return _LONGEST_HOLD_S
    if fault.kind.startswith("hang"):
        return REQUEST_TIMEOUT_S
    return fault.seconds if fault.kind in ("late_write", "latency", "slow_reply", "drip_body") else 0.0
