"""Records each renewal of a job's lease that its runner had confirmed, so that a takeover can be held to its TTL."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from unittest import mock

from bucketlog.environment import Environment
from bucketlog.leases.grants import JOB_LEASES
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.protocol.frames import Decision
from bucketlog_lab.checker.events import Renewed
from bucketlog_lab.checker.recorder import Sink


@contextmanager
def recording_renewals(
    sink: Sink, now: Callable[[], float], process_of: Callable[[Environment], str]
) -> Iterator[None]:
    """`sink` is called on the thread that renews."""
    real = HeldLease.note_granted

    def note_granted(lease: HeldLease, decision: Decision) -> None:
        real(lease, decision)
        if lease.name.startswith(JOB_LEASES):
            follow(lease)

    def follow(lease: HeldLease) -> None:
        last = None

        def record() -> None:
            nonlocal last
            if (sent_at := lease.deadline.renewed_at) != last:
                last, lasts_s = sent_at, lease.ttl_s - lease.timing.margin_s
                at, process = now() - lease.env.age_s(sent_at), process_of(lease.env)
                sink(Renewed(at=at, process=process, lease=lease.name, generation=lease.generation, lasts_s=lasts_s))

        record()
        stack.enter_context(lease.deadline.listening(record))

    with ExitStack() as stack, mock.patch.object(HeldLease, "note_granted", note_granted):
        yield
