"""What goes wrong with disks."""

from functools import partial
from pathlib import Path

from bucketlog_lab.simulation.loop import running_loop
from bucketlog_lab.simulation.mischief.storm import Storm
from bucketlog_lab.simulation.world import Machine, Node


def full_disk(storm: Storm) -> None:
    machine, limits, seconds = storm.member().machine, storm.file_limits, storm.some_seconds()
    storm.stage.note_trouble(seconds=seconds)  # the machine may start more processes meanwhile
    if storm.rng.random() < 0.5:
        machine.set_free_bytes(storm.rng.choice((0, 300, 2000)))
        storm.for_a_while(f"{machine.name}'s disk is full", lambda: machine.set_free_bytes(None), seconds)
    else:  # the system refuses writes that the check for room had allowed
        limits[machine] = storm.rng.choice((0, 200, 5000, 100_000))
        what = f"{machine.name}'s files end at {limits[machine]} bytes"
        storm.for_a_while(what, lambda: limits.pop(machine, None), seconds)


def crash_between_disk_writes(storm: Storm) -> None:
    """Code with no await cannot be stopped, so its disk is copied in mid-step, and the member goes on from the copy."""

    def strike(node: Node) -> None:
        for member in storm.fleet.members:
            if member.machine is node.machine:
                replace = partial(storm.fleet.replace_disk, member, _back_up(storm, node.machine), must_join=False)
                running_loop().call_outside(0, replace)

    storm.at_disk_write.append(strike)


def _back_up(storm: Storm, source: Machine) -> Machine:
    backup = source.clone(f"backup{len(storm.stage.world.machines)}")
    if source.name in storm.stage.damaged:
        storm.stage.damaged.add(backup.name)
    return backup


def empty_disk(storm: Storm) -> None:
    storm.fleet.replace_disk(storm.member(), None, must_join=storm.rng.random() < 0.8)


def cloned_disk(storm: Storm) -> None:
    storm.fleet.replace_disk(storm.member(), storm.member().machine, must_join=storm.rng.random() < 0.3)


def old_disk(storm: Storm) -> None:
    if storm.backups:
        storm.fleet.replace_disk(storm.member(), storm.backups.pop(), must_join=storm.rng.random() < 0.3)
    else:
        storm.backups.append(_back_up(storm, storm.member().machine))


def damaged_disk(storm: Storm) -> None:
    member, rng = storm.member(), storm.rng
    is_live = rng.random() < 0.5
    machine = member.machine if is_live else storm.fleet.replace_disk(member, member.machine, must_join=False)
    storm.stage.damaged.add(machine.name)
    storm.stage.note_trouble_on(machine, storm.plan.storm_s)
    # SQLite's own files are changed only while no process has them open.
    pattern = ".bucketlog/shelves/*/*" if is_live or rng.random() < 0.5 else ".bucketlog/state/*"
    if files := sorted(filter(Path.is_file, machine.path.glob(pattern))):
        path = rng.choice(files)
        data, how = bytearray(path.read_bytes()), rng.choice(("flipped", "flipped", "cut short", "deleted"))
        storm.stage.note(f"{path.relative_to(machine.world.folder)} is {how}")
        place = rng.random()
        if how == "deleted" or not data:
            path.unlink()
        elif how == "flipped":
            data[int(place * len(data))] ^= 0x10
            path.write_bytes(data)
        else:
            path.write_bytes(data[: int(place * len(data))])
