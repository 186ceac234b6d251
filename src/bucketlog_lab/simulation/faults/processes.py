"""What goes wrong with processes and their clocks."""

from bucketlog_lab.checker.events import Leapt
from bucketlog_lab.simulation.faults.fault_phase import FaultPhase
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.plan import BUCKET_DATE_FAULTS
from bucketlog_lab.simulation.world import Node


def crash(phase: FaultPhase) -> None:
    def strike(node: Node) -> None:
        phase.stage.note(f"{node.name} crashes")
        phase.hold_request(node, phase.some_seconds())
        node.crash()

    phase.sometime(strike)


def pause(phase: FaultPhase) -> None:
    def strike(node: Node) -> None:
        phase.hold_request(node, seconds := phase.some_seconds())
        phase.pause(node, seconds)

    phase.sometime(strike)


def freeze(phase: FaultPhase) -> None:
    def strike(node: Node) -> None:
        phase.hold_request(node, seconds := phase.some_seconds())
        phase.freeze(node.machine, seconds)

    phase.sometime(strike)


def oust_a_holder(phase: FaultPhase) -> None:
    """It is stopped between two writes, for just long enough that it wakes while its successor is at work."""
    if (node := phase.some_holder()) and not any(each.paused for each in phase.live_nodes()):
        seconds = phase.rng.uniform(5, 8)
        phase.freeze(node.machine, seconds) if phase.rng.random() < 0.5 else phase.pause(node, seconds)


def reboot(phase: FaultPhase) -> None:
    (machine := phase.member().machine).reboot()
    phase.stage.note(f"{machine.name} reboots")


def wrong_machine_date(phase: FaultPhase) -> None:
    machine = phase.member().machine
    machine.clock.wall_error_s = phase.rng.choice((-600, -20, 20, 600))
    phase.stage.note_trouble_on(machine)
    phase.stage.note(f"{machine.name}'s date is out by {machine.clock.wall_error_s} s")


def clock_jump(phase: FaultPhase) -> None:
    machine = phase.member().machine
    machine.clock.wall_error_s = phase.rng.choice((-86400, -3600, -20, 20, 3600, 30 * 86400))
    machine.clock.jump(seconds := phase.rng.choice((0, 0, 10, 1000)))
    phase.stage.note_trouble_on(machine)
    if seconds:
        may_age = bool(phase.plan.faults.keys() & BUCKET_DATE_FAULTS)
        phase.stage.events += [
            Leapt(at=true_time(), checkout=each.name, may_age_records=may_age) for each in machine.neighbours
        ]
    phase.stage.note(f"{machine.name}'s date is out by {machine.clock.wall_error_s} s; its uptime gains {seconds} s")
