"""Runs a command's `credential_process` before its imports, so that its host can see whether they have the same keys.

If the command then does its own work, its first look-up of keys goes on from this run, and nobody is prompted twice.
It uses only modules that are built into Python, and works only on Linux, like the hand-off.
"""

import _signal  # type: ignore[import-not-found]
import atexit
import os
import select
import time

_EXIT_LOOK_S = 0.0005

_untaken: "dict[tuple[str, ...], EarlyRun]" = {}


class EarlyRun:
    def __init__(self, command: list[str]) -> None:
        self.output = b""
        self.exit_code: int | None = None
        self._pipe, writing = os.pipe()
        # As in `Resolver`, it may ask for a code, but gets no piped records and no other open file.
        quiet = [(os.POSIX_SPAWN_OPEN, fd, os.devnull, os.O_RDWR, 0) for fd in ((2,) if os.isatty(0) else (0, 2))]
        closed = [(os.POSIX_SPAWN_CLOSE, fd) for fd in map(int, os.listdir("/proc/self/fd")) if fd > 2]
        actions = [(os.POSIX_SPAWN_DUP2, writing, 1), *quiet, *closed]
        ignored_by_python = _signal.SIGPIPE, _signal.SIGXFSZ
        try:
            self._pid = os.posix_spawnp(
                command[0], command, os.environ, file_actions=actions, setsigdef=ignored_by_python
            )
        finally:
            os.close(writing)
        _untaken[tuple(command)] = self
        atexit.register(self.kill)

    def wait(self, timeout_s: float) -> bool:
        """True once it has ended."""
        give_up_at = time.monotonic() + timeout_s
        while self.exit_code is None and (left_s := give_up_at - time.monotonic()) > 0:
            if not select.select([self._pipe], [], [], left_s)[0]:
                break
            if piece := os.read(self._pipe, 1 << 16):
                self.output += piece
            else:
                self._reap()
        return self.exit_code is not None

    def kill(self) -> None:
        try:
            if self.exit_code is None:
                os.kill(self._pid, _signal.SIGKILL)
        except OSError:
            pass

    def _reap(self) -> None:
        try:
            pid, status = os.waitpid(self._pid, os.WNOHANG)
        except ChildProcessError:  # SIGCHLD is ignored, so its status is lost
            pid, status = self._pid, 0
        if pid:
            self.exit_code = os.waitstatus_to_exitcode(status)
        else:
            time.sleep(_EXIT_LOOK_S)


def take_early_run(command: list[str]) -> EarlyRun | None:
    return _untaken.pop(tuple(command), None)
