"""Keeps each member's processes running through the fault phase, as its operator would."""

import asyncio
import traceback
from collections.abc import Awaitable, Iterator
from contextlib import contextmanager
from functools import partial
from random import Random

from msgspec.structs import replace

from bucketlog.errors import Corrupt, DiskError, Diverged, Error, InvalidInput, JoinRefused, NotRestored, Unfinished
from bucketlog_lab.checker.events import Frozen
from bucketlog_lab.simulation import laptops
from bucketlog_lab.simulation.client import Activity, Client, Stage
from bucketlog_lab.simulation.plan import Plan, pick
from bucketlog_lab.simulation.world import Machine, Node

CALM_TIMEOUT_S = 30.0
_FOR_GOOD_S = 1e6  # a claim that a process sent before it died may land any time later
_CLOCK_RATES = (1.0, 1.0, 0.995, 1.005)


class Member:
    """A place in the fleet. Its machine is replaced whenever it is given another disk."""

    def __init__(self, name: str, machine: Machine) -> None:
        self.name = name
        self.machine = machine
        self.keep: tuple[str, ...] | None = None  # if it joins on demand
        self.disks = 1
        self.must_join = True
        self.must_set_aside = False
        self.clients: list[Client] = []

    def live_nodes(self) -> list[Node]:
        return [node for node in self.machine.nodes if not node.crashed]


class Fleet:
    def __init__(self, stage: Stage, plan: Plan, activities: dict[str, Activity]) -> None:
        self._stage = stage
        self._plan = plan
        self._activities = activities
        self._rng = Random(f"fleet {stage.world.seed}")
        self.members = [
            Member(name, stage.world.machine(name, self._rng.choice(_CLOCK_RATES)))
            for name in "abcdefgh"[: len(plan.processes)]
        ]
        for number, member in enumerate(self.members):
            member.keep = plan.keep_of(number)
        for member in self.members[len(self.members) - plan.laptops :]:
            member.keep = stage.keeps[member.name] = self._rng.choice(laptops.KEEPS)
        for member in self.members[: plan.neighbours]:
            first = self.members[0].machine.with_cache()
            if member.machine is not first:
                member.machine.beside(first)
        stage.world.bucket.distances_s.update(zip("abcdefgh", plan.distances_s, strict=False))
        self._gap_s = plan.fault_phase_s * sum(plan.processes) * 1.5 / plan.operations

    async def run(self) -> None:
        """Returns once the fault phase is over and every operation has ended, with the databases still open."""
        slots = zip(self.members, self._plan.processes, strict=True)
        await asyncio.gather(*(self._supervise(member) for member, count in slots for _ in range(count)))

    def replace_disk(self, member: Member, source: Machine | None, *, must_join: bool) -> Machine:
        if member.machine.cache:  # its neighbours go on
            for node in member.machine.nodes:
                node.crash()
        else:
            member.machine.reboot()
        member.disks += 1
        name, rate = f"{member.name}{member.disks}", self._rng.choice(_CLOCK_RATES)
        old = member.machine
        member.machine = source.clone(name, rate) if source else self._stage.world.machine(name, rate)
        if old.cache:
            member.machine.beside(old)
            # It has the same clock, and its disk may hold readings from before that stood still.
            freezes = [each for each in self._stage.events if isinstance(each, Frozen) and each.checkout == old.name]
            self._stage.events += [replace(each, checkout=name) for each in freezes]
        member.must_join, member.must_set_aside = must_join, False
        distances_s = self._stage.world.bucket.distances_s
        distances_s[name] = distances_s[member.name]
        if source and source.name in self._stage.damaged:
            self._stage.damaged.add(name)
        self._stage.note(f"{name} starts with {f'the disk of {source.name}' if source else 'an empty disk'}")
        return member.machine

    def new_node(self, member: Member) -> Node:
        """One that may crash."""
        node = member.machine.new_node()
        node.on_crash.append(partial(self._stage.note_trouble, node.name, _FOR_GOOD_S))
        return node

    async def in_new_process(self, member: Member, timeout_s: float, max_staleness: float | None) -> Client | None:
        node = member.machine.new_node()
        opening = node.spawn(self.open(member, node, timeout_s, max_staleness, follow=True))
        return opening.result() if await ends(node, opening) else None

    @contextmanager
    def tolerating_errors(self, member: Member, node: Node) -> Iterator[None]:
        """Any of the store's errors may come in the fault phase, but one that blames the files needs grounds."""
        stage = self._stage
        try:
            yield
        except Error as raised:
            stage.note(f"{node.name}: {_where(raised)}")
            error = (
                raised.__cause__ if isinstance(raised, Unfinished) and isinstance(raised.__cause__, Error) else raised
            )
            is_damaged = node.machine.name in stage.damaged
            if isinstance(error, Diverged | JoinRefused):
                has_grounds = is_damaged or stage.was_bucket_lost
                if member.machine is node.machine and not stage.is_bucket_lost:
                    member.must_set_aside = True
            elif isinstance(error, Corrupt):
                has_grounds = is_damaged or _names_a_file_set_aside(error, node.machine)
            elif isinstance(error, NotRestored):
                has_grounds, member.must_join = True, True
            else:
                has_grounds = stage.was_bucket_lost or not isinstance(error, InvalidInput)
            if isinstance(error, Diverged | Corrupt | NotRestored | DiskError):
                stage.note_trouble(node.name)
            if not has_grounds:
                stage.fail("groundless error", f"{node.name}: {_where(error)}")
        except Exception as error:
            stage.fail("unexpected exception", f"{node.name}: {_where(error)}")

    def set_aside_if_refused(self, member: Member) -> None:
        if member.must_set_aside:
            self.replace_disk(member, member.machine, must_join=True).sets_aside = True
            self._stage.reached["set aside"] += 1

    async def _supervise(self, member: Member) -> None:
        while self._stage.is_fault_phase:
            if member.machine.is_frozen:
                await asyncio.sleep(1)
                continue
            self.set_aside_if_refused(member)
            node = self.new_node(member)
            if await ends(node, node.spawn(self._live(member, node))) and self._stage.is_fault_phase:
                node.crash()  # it has exited
            await asyncio.sleep(self._rng.expovariate(1 / self._gap_s))

    async def open(
        self, member: Member, node: Node, timeout_s: float, max_staleness: float | None, *, follow: bool
    ) -> Client | None:
        with self.tolerating_errors(member, node):
            # In the fault phase, some do not wait for a join that has failed or is still under way.
            if member.must_join and not (self._stage.is_fault_phase and self._rng.random() < 0.25):
                holding = {"on_demand": member.keep is not None, "keep": member.keep or ()}
                await node.join(timeout=timeout_s, set_aside=node.machine.sets_aside, **holding)
                member.must_join &= member.machine is not node.machine
            await node.open(timeout=timeout_s, max_staleness=max_staleness, follow=follow)
            return Client(self._stage, node, max_staleness, timeout_s)
        return None

    async def _live(self, member: Member, node: Node) -> None:
        rng = Random(f"life of {node.name} {self._stage.world.seed}")
        node.env.offload_s = rng.choice((0, 0, 0.01, 0.2))
        is_one_shot = rng.random() < 0.15
        timeout_s, max_staleness = rng.choice(self._plan.timeouts_s), rng.choice(self._plan.stalenesses_s)
        self._stage.note(f"{node.name} starts: {timeout_s=} {max_staleness=} {is_one_shot=}")
        client = await self.open(member, node, timeout_s, max_staleness, follow=not is_one_shot)
        if client is None:
            return
        if is_one_shot:
            await self.attempt(member, client, self._next_activity(client))
        else:
            await asyncio.gather(*(self._work(member, client) for _ in range(rng.randint(1, 2))))
        if self._stage.is_fault_phase or is_one_shot:
            with self.tolerating_errors(member, node):
                await client.db.close()
        else:
            member.clients.append(client)

    async def _work(self, member: Member, client: Client) -> None:
        while self._stage.is_fault_phase:
            await self.attempt(member, client, self._next_activity(client))
            if member.must_join or member.must_set_aside:
                return
            await asyncio.sleep(client.rng.expovariate(1 / self._gap_s))

    def _next_activity(self, client: Client) -> Awaitable[object]:
        is_laptop = client.node.machine.name[0] in self._stage.keeps
        name = pick(client.rng, laptops.WEIGHTS if is_laptop else self._plan.activities)
        self._stage.note(f"{client.name}: {name}")
        return self._activities[name](client)

    async def attempt(self, member: Member, client: Client, work: Awaitable[object]) -> None:
        with self.tolerating_errors(member, client.node), client.clear_of_losses():
            await work


async def ends(node: Node, task: asyncio.Task[object]) -> bool:
    """False if its process crashes first."""
    ended = asyncio.Event()
    task.add_done_callback(lambda _: ended.set())
    node.on_crash.append(ended.set)
    if not node.crashed:
        await ended.wait()
    if task.done():
        task.result()
    return task.done()


def _names_a_file_set_aside(error: Corrupt, machine: Machine) -> bool:
    """A view loses its files if another process sets the copy aside."""
    moved = machine.path.glob(".bucketlog.aside-*/shelves/*/*")
    return any(f"{path.parent.name}/{path.name}: No such file" in str(error) for path in moved)


def _where(error: Exception) -> str:
    frames = traceback.extract_tb(error.__traceback__)[-7:]
    return f"{type(error).__name__} in {' > '.join(f'{frame.name}:{frame.lineno}' for frame in frames)}: {error}"
