"""One client's calls. All that it can make the server hold is bounded, and nothing that it waits for is shared."""

import asyncio
import logging
import traceback
from collections.abc import Iterator
from contextlib import aclosing, contextmanager, suppress
from functools import partial
from itertools import islice
from typing import Any, Final

from msgspec import UNSET

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.api.streams import AsyncWatch
from bucketlog.checkout import CallLineage, own_line, queued_in
from bucketlog.cli import logs
from bucketlog.cli.console import error_document
from bucketlog.cli.events import event_document
from bucketlog.cli.rpc import messages
from bucketlog.cli.rpc.channels import Channel
from bucketlog.cli.rpc.leases import ClientLeases
from bucketlog.cli.rpc.messages import MOST_BYTES, Bug, InvalidRequest, error_reply, result_reply
from bucketlog.cli.rpc.methods import Call, Client, Kind
from bucketlog.cli.rpc.writes import ServedWrites
from bucketlog.errors import Error, InvalidInput, Unavailable
from bucketlog.tasks import stop

_MOST_CALLS: Final = 256  # under way, after which it reads no more for now
_MOST_WAITS: Final = 1000  # after which it refuses them, since it must still hear `cancel` and renewals
_MOST_IN_BATCH: Final = 1000
_MOST_HOLDERS_BYTES: Final = 8 * MOST_BYTES  # after which it refuses large calls, since it must still hear renewals
_SMALL_BYTES: Final = MOST_BYTES // _MOST_CALLS
_EVENTS_BETWEEN_PAUSES: Final = 64
_LAST_CHANCE_S: Final = 0.02  # for a read that turns out to need no request

_Turn = asyncio.Future[None]  # done once the calls that must follow it may begin
_Earlier = dict[_Turn, bool]  # the turns that a call must follow, and whether each may write


class Connection:
    def __init__(self, db: AsyncDatabase, channel: Channel, writes: ServedWrites) -> None:
        self._channel, self._reader, self._writer = channel, channel.input, channel.output
        self._writes, self._env = writes, checkout_of(db).env
        self._client = Client(db, db, ClientLeases(checkout_of(db), self._end_turn), self._cancel, self._end_turn)
        self._calls: dict[asyncio.Task[None], int] = {}  # by message, with its size
        self._waits: dict[asyncio.Task[None], Call] = {}
        self._turns: dict[asyncio.Task[None] | None, tuple[list[Call], _Turn]] = {}
        self._joining: dict[Call, _Turn] = {}  # writes that have not yet joined the line
        self._is_refusing = False
        self.running = 0  # calls that have begun and not ended
        self.progress = 0  # those that have ended
        self.abandoned_writes = 0  # that failed or were dropped, with nobody left to tell
        self._reader.note_arrivals(checkout_of(db).begin_lineage)
        with own_line():
            self._reading = asyncio.create_task(self._read())

    def end_input(self) -> None:
        self._reader.end()

    def refuse_the_rest(self) -> None:
        """Those that have begun end in their own time, so each can say whether it was saved."""
        self._is_refusing = True

    async def run(self) -> None:
        """Serves until its input has ended and its calls are answered. Waits and watches end with the input."""
        try:
            await asyncio.wait([self._reading])
            await stop(*self._waits)
            if self._calls:
                await asyncio.wait(self._calls)
        finally:
            await stop(self._reading, *self._waits, *self._calls)
            self._client.leases.stop_renewing()
            self._writer.close()
        if self.abandoned_writes:
            logs.event("writes dropped with no reply", logging.WARNING, writes=self.abandoned_writes)
        with suppress(OSError):
            await self._writer.wait_closed()

    async def _read(self) -> None:
        with suppress(EOFError, OSError):
            while True:
                self._start(*await messages.read_message(self._reader, self._env))
                if len(self._calls) > 1:
                    await asyncio.sleep(0)  # for other clients, since the next line may be here already
                await self._room_to_send()
                while self._is_full():
                    await asyncio.wait([*self._calls, *self._waits], return_when=asyncio.FIRST_COMPLETED)

    def _is_full(self) -> bool:
        """A lease's holder is read further, since its renewals come behind its large calls."""
        most_bytes = MOST_BYTES + (_MOST_HOLDERS_BYTES if self._client.leases.holds_any() else 0)
        return len(self._calls) >= _MOST_CALLS or sum(self._calls.values()) > most_bytes

    def _has_no_room_for(self, calls: list[Call], size: int) -> bool:
        """A notification is always taken, since nobody would hear its refusal."""
        is_refusable = size > _SMALL_BYTES and all(call.id is not UNSET for call in calls)
        return is_refusable and sum(self._calls.values()) + size > _MOST_HOLDERS_BYTES

    def _start(self, message: object, size: int) -> None:
        is_batch = isinstance(message, list) and 0 < len(message) <= _MOST_IN_BATCH
        if isinstance(message, list) and not is_batch:
            message = InvalidRequest(f"A batch has from 1 to {_MOST_IN_BATCH:,} requests.")
        members = [self._call_or_refusal(it, is_batch) for it in (message if isinstance(message, list) else [message])]
        calls = [member for member in members if isinstance(member, Call)]
        if self._has_no_room_for(calls, size):
            full = Unavailable(
                f"A lease's holder may have {_MOST_HOLDERS_BYTES >> 20} MiB of calls unanswered, so this one was not "
                "run. Nothing was written. Send it again once others are answered."
            )
            members, calls, size = [error_reply(it.id, full) if isinstance(it, Call) else it for it in members], [], 0
        earlier = {
            turn: any(other.may_write for other in others)
            for others, turn in self._turns.values()
            if is_batch or any(call.must_follow(other) for call in calls for other in others)
        }
        if not is_batch and calls and calls[0].joins_line:
            earlier |= dict.fromkeys(islice(reversed(self._joining.values()), 1), False)
            self._joining[calls[0]] = asyncio.get_running_loop().create_future()
        arrived_in = self._reader.lineage_of_last_message()
        lineage = arrived_in if any(call.kind is Kind.WRITE for call in calls) else None
        task = asyncio.create_task(self._answer(members, is_batch, earlier, lineage))
        self._turns[task] = calls, asyncio.get_running_loop().create_future()
        task.add_done_callback(self._end_turn)
        if calls and calls[0].kind is Kind.WAIT:
            self._waits[task] = calls[0]
            task.add_done_callback(self._waits.pop)
        else:
            self._calls[task] = size
            task.add_done_callback(self._calls.pop)

    def _end_turn(self, task: asyncio.Task[None] | None = None) -> None:
        """A wait calls it once it has taken its first look, and any other call has its turn until it ends."""
        if held := self._turns.pop(task or asyncio.current_task(), None):
            held[1].set_result(None)
            for call in held[0]:
                self._note_joined(call)

    def _note_joined(self, call: Call) -> None:
        if joined := self._joining.pop(call, None):
            joined.set_result(None)

    def _call_or_refusal(self, message: object, is_in_batch: bool) -> Call | bytes:
        id: Any = messages.id_of(message)
        try:
            id = (request := messages.request_in(message)).id
            if (call := Call(request, is_in_batch)).kind is Kind.WAIT and (
                is_in_batch or len(self._waits) >= _MOST_WAITS
            ):
                raise InvalidInput(
                    f"Send `{request.method}` by itself. A connection has at most {_MOST_WAITS:,} waits."
                )
            return call
        except Error as error:
            return error_reply(id, error)

    async def _answer(
        self, members: list[Call | bytes], is_batch: bool, earlier: _Earlier, lineage: CallLineage | None
    ) -> None:
        replies, size = [], 0
        for member in members:
            if isinstance(member, Call) and size > MOST_BYTES:
                member = error_reply(member.id, InvalidInput("The batch's answer is full, so this was not run."))
            with queued_in(lineage):
                reply = await self._reply_to(member, earlier) if isinstance(member, Call) else member
            if reply:
                replies.append(reply)
                size += len(reply)
            if is_batch:
                await asyncio.sleep(0)
        self._send(b"[%b]" % b",".join(replies) if is_batch and replies else b"".join(replies))

    async def _reply_to(self, call: Call, earlier: _Earlier) -> bytes:
        failure = partial(error_reply, call.id)
        try:
            if not isinstance(result := await self._run_in_turn(call, earlier), AsyncWatch):
                return result_reply(call.id, result)
            async with aclosing(result) as feed:
                self._send(result_reply(call.id, {"commit": (await feed).commit}))
                failure = partial(_failure_of_watch, call.id)
                self._end_turn()
                await self._send_events(call.id, feed)
                return messages.notification("watch", {"id": call.id, "event": "end", "commit": feed.commit})
        except Error as error:
            is_unheard = self._channel.has_gone() or (self._is_refusing and call.id is UNSET)
            self.abandoned_writes += call.kind is Kind.WRITE and is_unheard
            return failure(error)
        except asyncio.CancelledError:
            if call.kind is Kind.WAIT:
                self._send(failure(Error("The wait was cancelled.")))
            raise
        except Exception:
            return failure(Bug(f"This is a bug in bucketlog. A write may have been saved.\n{traceback.format_exc()}"))

    async def _run_in_turn(self, call: Call, earlier: _Earlier) -> object:
        """If an outage has held up those before it, that has used up a read's timeout too."""
        if all(turn.done() for turn in earlier):
            return await self._run(call)
        checkout = checkout_of(self._client.db)
        left_s = self._env.patience(checkout.timeout_s)
        await self._await_turn(call, earlier)
        if call.kind is not Kind.READ or call.reads_the_copy:
            return await self._run(call)
        try:
            async with checkout.ended_by_outage(left_s() + _LAST_CHANCE_S, checkout.timeout_s):
                return await self._run(call)
        except Unavailable as outage:
            return await call.answer_in(outage, self._client.db)

    async def _await_turn(self, call: Call, earlier: _Earlier) -> None:
        """Reads wait for the bucket side by side, and take turns only at the local copy."""
        if call.reads_the_copy:
            if writes := [turn for turn, may_write in earlier.items() if may_write]:
                await asyncio.wait(writes)
            with self._running():
                await call.catch_up(self._client.db)
        await asyncio.wait(earlier)
        earlier.clear()
        await self._room_to_send()

    async def _run(self, call: Call) -> object:
        with self._running():
            if call.kind is not Kind.WRITE:
                return await call.run(self._client)
            async with self._writes.on_behalf_of(self._channel):
                self._note_joined(call)  # as it does before the next can run
                return await call.run(self._client)

    @contextmanager
    def _running(self) -> Iterator[None]:
        self.running += 1
        try:
            if self._is_refusing or self._channel.has_gone():
                raise Unavailable("`serve` is ending, so this call was not run. Nothing was written.")
            yield
        finally:
            self.running -= 1
            self.progress += 1

    async def _send_events(self, id: object, feed: AsyncWatch[Any]) -> None:
        sent = 0
        async for event in feed:
            fields = {"job" if name == "id" else name: it for name, it in event_document(event, feed).items()}
            self._send(messages.notification("watch", {"id": id, **fields}))
            await self._room_to_send()
            if (sent := sent + 1) % _EVENTS_BETWEEN_PAUSES == 0:
                await asyncio.sleep(0)

    def _cancel(self, id: object) -> bool:
        return bool([task.cancel() for task, call in self._waits.items() if call.id == id])

    def _send(self, line: bytes) -> None:
        if line and not self._writer.is_closing():
            self._writer.write(line + b"\n")

    async def _room_to_send(self) -> None:
        with suppress(OSError):  # the client has gone, which the reader finds too
            await self._writer.drain()


def _failure_of_watch(id: object, error: Error) -> bytes:
    return messages.notification("watch", {**error_document(error), "id": id, "event": "error"})
