"""Records each time that a large write under a lease races for `head`, to tell one that lost from one that stuck."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from unittest import mock

from bucketlog.history.messages import message_and_job
from bucketlog.writer.call.pending import Write
from bucketlog_lab.checker.events import Offered
from bucketlog_lab.checker.recorder import Sink


@contextmanager
def recording_offers(sink: Sink, now: Callable[[], float]) -> Iterator[None]:
    real = Write.note_sent

    def note_sent(write: Write, through: int) -> Callable[[], None]:
        if write.request and write.fences and write.is_large:
            sink(Offered(at=now(), id=message_and_job(write.request.message)[0]))
        return real(write, through)

    with mock.patch.object(Write, "note_sent", note_sent):
        yield
