"""What goes wrong with processes and their clocks."""

from bucketlog_lab.checker.events import Leapt
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.mischief.storm import Storm
from bucketlog_lab.simulation.world import Node


def crash(storm: Storm) -> None:
    def strike(node: Node) -> None:
        storm.stage.note(f"{node.name} crashes")
        storm.hold_request(node, storm.some_seconds())
        node.crash()

    storm.sometime(strike)


def pause(storm: Storm) -> None:
    def strike(node: Node) -> None:
        storm.hold_request(node, seconds := storm.some_seconds())
        storm.pause(node, seconds)

    storm.sometime(strike)


def freeze(storm: Storm) -> None:
    def strike(node: Node) -> None:
        storm.hold_request(node, seconds := storm.some_seconds())
        storm.freeze(node.machine, seconds)

    storm.sometime(strike)


def reboot(storm: Storm) -> None:
    (machine := storm.member().machine).reboot()
    storm.stage.note(f"{machine.name} reboots")


def wrong_machine_date(storm: Storm) -> None:
    machine = storm.member().machine
    machine.clock.wall_error_s = storm.rng.choice((-600, -20, 20, 600))
    storm.stage.note_trouble_on(machine)
    storm.stage.note(f"{machine.name}'s date is out by {machine.clock.wall_error_s} s")


def clock_jump(storm: Storm) -> None:
    machine = storm.member().machine
    # If the bucket too were a month ahead, nothing could show that the month had not passed.
    most_s = 86400 if "wrong date" in storm.plan.mischief else 30 * 86400
    machine.clock.wall_error_s = storm.rng.choice((-86400, -3600, -20, 20, 3600, most_s))
    machine.clock.jump(seconds := storm.rng.choice((0, 0, 10, 1000)))
    storm.stage.note_trouble_on(machine)
    if seconds:
        storm.stage.note_trouble()
        storm.stage.events.append(Leapt(at=true_time(), checkout=machine.name))
    storm.stage.note(f"{machine.name}'s date is out by {machine.clock.wall_error_s} s; its uptime gains {seconds} s")
