"""When a blocked runner's callables are timed out from outside, and its commands let go. No safety rests on it."""

import subprocess
from contextlib import suppress
from typing import Final

from bucketlog.environment import uptime_s
from bucketlog.supervisor.renewer.shared_file import Alarm, Pulse, command_for

_PATIENCE_TTLS: Final = 10  # with a kept GIL: any thread may have it, and the job may need only one more turn


class Stall:
    """For how long the runner has been running while its event loop has not."""

    def __init__(self) -> None:
        self._loop_ran_at: float | None = None
        self._lasted_s = 0.0

    def count(self, seconds: float, pulse: Pulse | None) -> None:
        ran_at = pulse.loop_ran_at if pulse else None
        self._lasted_s, self._loop_ran_at = self._lasted_s + seconds if ran_at == self._loop_ran_at else 0.0, ran_at

    def is_hang(self, ttl_s: float) -> bool:
        return self._lasted_s > _PATIENCE_TTLS * ttl_s


class Countdown:
    """One alarm's. It counts only while the job's heartbeat is being renewed, so neither outages nor pauses."""

    def __init__(self, alarm: Alarm, descriptor: int) -> None:
        self._descriptor = descriptor
        self._program: subprocess.Popen[bytes] | None = None
        self._pulse: Pulse | None = None
        self._silent_s = self._overdue_s = 0.0
        self._set(alarm)

    def count(self, alarm: Alarm, seconds: float, ttl_s: float, pulse: Pulse | None) -> None:
        if alarm != self._alarm:
            self._set(alarm)
        self._overdue_s += seconds
        self._silent_s, self._pulse = self._silent_s + seconds if pulse == self._pulse else 0.0, pulse
        is_blamed = (pulse and pulse.blamed == alarm.id) or self._silent_s > _PATIENCE_TTLS * ttl_s
        if is_blamed and self._overdue_s > ttl_s and (self._program is None or self._program.poll() is not None):
            self._overdue_s = 0.0  # for the next try, should this one fail
            command = command_for(alarm.module, self._descriptor, alarm.place, alarm.argument)
            with suppress(OSError):
                self._program = subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=[self._descriptor])

    def end(self) -> None:
        """The end of its input tells the program that the job's code has ended."""
        if self._program and self._program.stdin:
            self._program.stdin.close()

    def _set(self, alarm: Alarm) -> None:
        self._alarm, self._overdue_s = alarm, min(0.0, uptime_s() - alarm.due_at)
