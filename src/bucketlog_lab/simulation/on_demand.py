"""What goes wrong for checkouts that fetch their records on demand."""

from contextlib import suppress

from bucketlog_lab.simulation.faults.fault_phase import FaultPhase, Strike
from bucketlog_lab.simulation.request_faults import REFUSALS

_FAILURES = (*REFUSALS, "cut_body", "html_200", "hang", "corrupt_body", "stuck_bit", "short_body", "slow_reply")


def _is_fetched(key: str) -> bool:
    return "/parts/" in key or "/attachments/" in key


def _fail_fetches(phase: FaultPhase) -> None:
    kind, probability = phase.rng.choice(_FAILURES), phase.rng.choice((0.5, 1, 1))
    fault = phase.bucket.inject(kind, "GET", "lineages/", probability=probability, seconds=3, when=_is_fetched)
    phase.for_a_while(f"fetches meet {kind}, with {probability=}", lambda: phase.bucket.heal(fault))


def _spoil_pieces(phase: FaultPhase) -> None:
    """It may only cost time, so nothing is excused by it."""
    machine, rng = phase.member().machine, phase.rng
    phase.stage.note(f"what {machine.name} has fetched is spoilt")
    folder = machine.cache / "bucketlog-fetched" if machine.cache else machine.path / ".bucketlog/fetched"
    for path in sorted(folder.glob("*")):
        data = path.read_bytes()
        at = int(rng.random() * len(data))
        with suppress(OSError):
            path.unlink() if rng.random() < 0.5 else path.write_bytes(data[:at] + bytes(40) + data[at + 40 :])


FAULTS: dict[str, Strike] = {"failed fetches": _fail_fetches, "spoilt pieces": _spoil_pieces}
