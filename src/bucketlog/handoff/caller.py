"""The command's side: offers its line to the checkout's host, and prints the answer."""

import _signal  # type: ignore[import-not-found]
import _socket
import os
import sys
import time

from bucketlog.handoff.line import (
    COMMANDS,
    EXIT,
    LINEAGE,
    MOST_BYTES,
    NOTE,
    OUTPUT,
    SILENCE_S,
    WANTS_INPUT,
    WANTS_KEYS,
    WRITE_ID,
    WRITES,
    Request,
    address_of,
    is_equal,
)
from bucketlog.handoff.note import Note


class Call:
    """One try at handing a command off. If it gives no exit code, its fields say where the command must pick up."""

    def __init__(self) -> None:
        self.input = b""  # what has been taken from standard input
        self.write_id = b""  # under which the host may have sent the write
        self.lineage = b""  # of the store after the call began, if the host learnt it
        self.signal = 0  # that has come meanwhile
        self.waited_s = 0.0
        self._line: _socket.socket | None = None
        self._is_blocked = False  # on a standard stream or a program

    def make(self, words: list[str]) -> int | None:
        if sys.platform != "linux" or COMMANDS.isdisjoint(words):
            return None
        try:
            return self._make(words) if all(map(os.get_blocking, (0, 1, 2))) else None
        except OSError:
            return None

    def _make(self, words: list[str]) -> int | None:
        terminals = "".join(str(stream) for stream in (0, 1, 2) if os.isatty(stream))
        folder, request = likely_folder(words), Request(words, dict(os.environ), os.getcwd(), terminals, None)
        try:
            if (answer := self._ask(folder, request)) and answer[0].startswith(WANTS_KEYS):
                request.keys = self._find_keys(*os.fsdecode(answer[0][1:]).split("\0"))
                answer = self._ask(folder, request) if request.keys else []
            if answer == [WANTS_INPUT]:
                request.input = self._read_input()
                answer = self._ask(folder, request)
            return self._print(answer) if answer and answer[-1].startswith(EXIT) else None
        finally:
            self._is_blocked = False

    def _ask(self, folder: str, request: Request) -> list[bytes]:
        """Once the request has left, nothing may raise before the last message is read."""
        answer: list[bytes] = []
        note = None
        line, began_at = _socket.socket(_socket.AF_UNIX, _socket.SOCK_SEQPACKET), time.monotonic()
        try:
            line.settimeout(SILENCE_S)
            line.connect(address_of(folder))
            if self.signal or not is_equal(line):
                return []
            if not WRITES.isdisjoint(request.words):
                request.note = (note := Note(folder)).name
            if len(data := request.encode()) >= MOST_BYTES:
                return []
            self._line = line
            for number in _signal.SIGINT, _signal.SIGTERM, _signal.SIGHUP:
                if number != _signal.SIGHUP or _signal.getsignal(number) != _signal.SIG_IGN:  # as under nohup
                    _signal.signal(number, self._on_signal)
            line.send(data)
            while True:
                try:
                    if not (message := line.recv(MOST_BYTES)):
                        break
                except (TimeoutError, ConnectionResetError):
                    self._hang_up()
                    continue
                if message.startswith(WRITE_ID):
                    self.write_id = message[1:]
                elif message.startswith(LINEAGE):
                    self.lineage = message[1:]
                elif message.startswith((WANTS_INPUT, WANTS_KEYS, OUTPUT, NOTE, EXIT)):
                    answer.append(message)
            self.waited_s += time.monotonic() - began_at
            return [] if self.signal else answer
        finally:
            self._line = None
            line.close()
            if note:
                note.close(is_settled=not self.write_id or any(message.startswith(EXIT) for message in answer))

    def _hang_up(self) -> None:
        if self._line:
            self._line.shutdown(_socket.SHUT_RDWR)

    def _on_signal(self, number: int, _: object) -> None:
        self.signal = number
        self._hang_up()
        if self._is_blocked:
            self._is_blocked = False
            raise OSError("interrupted")

    def _find_keys(self, seconds: str, *command: str) -> bytes:
        """Empty if the program fails, or is still running by then."""
        from bucketlog.bucket.credentials.early_keys import EarlyRun

        run, began_at = EarlyRun(list(command)), time.monotonic()
        self._is_blocked = True
        run.wait(0 if self.signal else float(seconds))
        self._is_blocked = False
        self.waited_s += time.monotonic() - began_at
        return run.output if run.exit_code == 0 else b""

    def _read_input(self) -> bytes:
        """More than a message can hold is left for the command."""
        self._is_blocked = True
        while not self.signal and len(self.input) < MOST_BYTES and (piece := os.read(0, MOST_BYTES)):
            self.input += piece
        self._is_blocked = False
        return self.input

    def _print(self, answer: list[bytes]) -> int:
        """If a result cannot be printed, the command meets the same trouble, and knows what to make of it."""
        self._is_blocked = True
        for message in answer[:-1]:
            data = message[1:]
            try:
                while data:
                    data = data[os.write(int(message[:1]), data) :]
            except OSError:
                if message.startswith(OUTPUT) or self.signal:
                    raise
        return int(answer[-1][1:])


def likely_folder(words: list[str]) -> str:
    """The `.bucketlog` that the line seems to mean. The host parses it, and declines if it means another."""
    named = [word for at, word in enumerate(words[1:]) if words[at] in ("-C", "--directory")]
    path = os.path.realpath(named[0] if named else os.environ.get("BUCKETLOG_DIR") or ".")
    while path != "/" and not os.path.isdir(f"{path}/.bucketlog"):
        path = os.path.dirname(path)
    return f"{os.environ.get('BUCKETLOG_WORKSPACE', '') if path == '/' else path}/.bucketlog"
