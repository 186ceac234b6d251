"""What goes wrong with disks."""

import shutil
from contextlib import suppress
from functools import partial
from pathlib import Path

from bucketlog_lab.simulation.faults.fault_phase import FaultPhase
from bucketlog_lab.simulation.loop import running_loop
from bucketlog_lab.simulation.world import Machine, Node


def full_disk(phase: FaultPhase) -> None:
    machine, limits, seconds = phase.member().machine, phase.file_limits, phase.some_seconds()
    phase.stage.note_trouble_on(machine, seconds)
    if phase.rng.random() < 0.5:
        machine.set_free_bytes(phase.rng.choice((0, 300, 2000)))
        phase.for_a_while(f"{machine.name}'s disk is full", lambda: machine.set_free_bytes(None), seconds)
    else:  # the system refuses writes that the check for room had allowed
        limits[machine] = phase.rng.choice((0, 200, 5000, 100_000))
        what = f"{machine.name}'s files end at {limits[machine]} bytes"
        phase.for_a_while(what, lambda: limits.pop(machine, None), seconds)


def crash_between_disk_writes(phase: FaultPhase) -> None:
    """Code with no await cannot be stopped, so its disk is copied in mid-step, and the member goes on from the copy."""

    def strike(node: Node) -> None:
        for member in phase.fleet.members:
            if member.machine is node.machine:
                replace = partial(phase.fleet.replace_disk, member, _back_up(phase, node.machine), must_join=False)
                running_loop().call_outside(0, replace)

    phase.at_disk_write.append(strike)


def _back_up(phase: FaultPhase, source: Machine) -> Machine:
    backup = source.clone(f"backup{len(phase.stage.world.machines)}")
    if source.name in phase.stage.damaged:
        phase.stage.damaged.add(backup.name)
    return backup


def empty_disk(phase: FaultPhase) -> None:
    phase.fleet.replace_disk(phase.member(), None, must_join=phase.rng.random() < 0.8)


def cloned_disk(phase: FaultPhase) -> None:
    phase.fleet.replace_disk(phase.member(), phase.member().machine, must_join=phase.rng.random() < 0.3)


def old_disk(phase: FaultPhase) -> None:
    if phase.backups:
        phase.fleet.replace_disk(phase.member(), phase.backups.pop(), must_join=phase.rng.random() < 0.3)
    else:
        phase.backups.append(_back_up(phase, phase.member().machine))


def damaged_disk(phase: FaultPhase) -> None:
    member, rng = phase.member(), phase.rng
    is_live = rng.random() < 0.5
    machine = member.machine if is_live else phase.fleet.replace_disk(member, member.machine, must_join=False)
    phase.stage.damaged.add(machine.name)
    phase.stage.note_trouble_on(machine, phase.plan.fault_phase_s)
    # A state file that is cut short takes its copy back, which a process that lived through it would show.
    pattern = ".bucketlog/shelves/*/*" if is_live or rng.random() < 0.5 else ".bucketlog/state/*"
    if files := sorted(filter(Path.is_file, machine.path.glob(pattern))):
        path = rng.choice(files)
        data, how = bytearray(path.read_bytes()), rng.choice(("flipped", "flipped", "cut short", "deleted"))
        phase.stage.note(f"{path.relative_to(machine.world.folder)} is {how}")
        for other in machine.world.machines.values():  # those that share a cache link to the same parts
            if how != "deleted" and any(map(path.samefile, other.path.glob(f".bucketlog/shelves/*/{path.name}"))):
                phase.stage.damaged.add(other.name)
                phase.stage.note_trouble_on(other, phase.plan.fault_phase_s)
        place = rng.random()
        if how == "deleted" or not data:
            path.unlink()
        elif how == "flipped":
            data[int(place * len(data))] ^= 0x10
            path.write_bytes(data)
        else:
            path.write_bytes(data[: int(place * len(data))])


def damaged_cache(phase: FaultPhase) -> None:
    """It may only cost time, so nothing is excused by it. Parts are spared: checkouts link to the same files."""
    machine, rng = phase.member().machine, phase.rng
    if not machine.cache or not (files := sorted(filter(Path.is_file, machine.cache.glob("bucketlog-[!p]*/*")))):
        return
    how = rng.choice(("deleted", "flipped", "cut short", "swapped", "put back"))
    phase.stage.note(f"the cache of {machine.name} is {how}")
    contents = [path.read_bytes() for path in files]

    def write(contents: list[bytes]) -> None:
        for path, data in zip(files, contents, strict=True):
            with suppress(OSError):
                path.write_bytes(data)

    if how == "deleted":
        shutil.rmtree(machine.cache)
        machine.listening.clear()
    elif how == "put back":
        phase.for_a_while(f"a copy of {machine.name}'s cache is kept", partial(write, contents), phase.some_seconds())
    elif how == "swapped":
        write(contents[1:] + contents[:1])
    else:
        halves = [(data[: (at := int(rng.random() * len(data)))], data[at:]) for data in contents]
        write([a + bytes(byte ^ 0x10 for byte in b[:1]) + b[1:] if how == "flipped" else a for a, b in halves])
