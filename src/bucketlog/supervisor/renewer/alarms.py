"""When a blocked runner's callables are timed out from outside, and its commands let go. No safety rests on it."""

import subprocess
from collections import Counter
from contextlib import suppress
from typing import Final

from bucketlog.environment import uptime_s
from bucketlog.supervisor.renewer.runner_process import RunnerProcess
from bucketlog.supervisor.renewer.shared_file import Alarm, Pulse, SharedFile, StandIn, command_for

_PATIENCE_TTLS: Final = 10  # with a kept GIL: any thread may have it, and the job may need only one more turn
_MOST_FAILURES: Final = 3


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

    def __init__(self, alarm: Alarm) -> None:
        self._pulse: Pulse | None = None
        self._silent_s = self._overdue_s = 0.0
        self._set(alarm)

    def count(self, alarm: Alarm, seconds: float, ttl_s: float, pulse: Pulse | None) -> bool:
        """Whether its stand-in is due."""
        if alarm != self._alarm:
            self._set(alarm)
        self._overdue_s += seconds
        self._silent_s, self._pulse = self._silent_s + seconds if pulse == self._pulse else 0.0, pulse
        is_blamed = (pulse and pulse.blamed == alarm.id) or self._silent_s > _PATIENCE_TTLS * ttl_s
        return is_blamed and self._overdue_s > ttl_s

    def _set(self, alarm: Alarm) -> None:
        self._alarm, self._overdue_s = alarm, min(0.0, uptime_s() - alarm.due_at)


class StandIns:
    """The processes of those that have been started. Each ends by itself, and so may outlive the renewer."""

    def __init__(self, file: SharedFile, runner: RunnerProcess) -> None:
        self._file, self._runner = file, runner
        self._started: dict[StandIn, tuple[subprocess.Popen[bytes], float]] = {}  # with the time for another try
        self._failures: Counter[StandIn] = Counter()

    def ensure(self, stand_in: StandIn, pause_s: float) -> None:
        if stand_in not in self._started:
            arguments = self._file.descriptor, stand_in.place, self._runner.pid, self._runner.started_at
            command = command_for(stand_in.module, *arguments, stand_in.argument)
            with suppress(OSError):
                process = subprocess.Popen(command, pass_fds=[self._file.descriptor])
                self._started[stand_in] = process, uptime_s() + pause_s

    def forget_ended(self) -> None:
        for stand_in, (process, again_at) in list(self._started.items()):
            if process.poll() is not None and uptime_s() > again_at:
                del self._started[stand_in]
                self._failures.update([stand_in] if process.returncode else [])

    def keeps_failing(self, stand_in: StandIn, is_bucket_up: bool) -> bool:
        if not is_bucket_up:
            del self._failures[stand_in]
        return self._failures[stand_in] >= _MOST_FAILURES
