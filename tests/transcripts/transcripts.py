"""A story's clock, and its record of what a state machine did.

Each story asserts its own point, and its transcript shows the rest for review. After a change of timing:

    REWRITE=1 ./run test tests/transcripts && git diff tests/transcripts
"""

import heapq
import inspect
import itertools
import math
import os
from functools import wraps
from pathlib import Path
from typing import NamedTuple

from bucketlog.protocol.position import Position

START_S = 1000.0  # on the process's clock, and on the bucket's


class Line(NamedTuple):
    at: float  # since the start
    who: str
    what: str


class Story:
    evenness = 0.1  # like lines are folded into one while their gaps differ by no more

    def __init__(self):
        self.now = START_S
        self.lines = []
        self._timers, self._order = [], itertools.count()

    @property
    def elapsed_s(self):
        return self.now - START_S

    def tell(self, what, who=""):
        self.lines.append(Line(self.elapsed_s, who, what))

    def times(self, what, since=0.0):
        """When the machine did something whose description begins so."""
        return [line.at for line in self.lines if line.who and line.what.startswith(what) and line.at >= since]

    def later(self, delay_s, event):
        heapq.heappush(self._timers, (self.now + delay_s, next(self._order), event))

    def every(self, gap_s, event):
        """Until it gives False."""
        self.later(gap_s, lambda: event() is False or self.every(gap_s, event))

    def wait(self, until):
        """Or for the next event, which is what wakes a driver."""
        is_woken = self._timers and self._timers[0][0] <= until
        self.now = max(self.now, self._timers[0][0] if is_woken else until)
        if is_woken:
            heapq.heappop(self._timers)[2]()

    def pass_time(self, seconds):
        until = self.now + seconds
        while self.now < until:
            self.wait(until)

    def run(self, seconds=60.0, until=None):
        """Step the machine for that long, or until the condition holds, which it must by then."""
        end = self.now + seconds
        for _ in range(20_000):
            if until and until():
                return
            if self.now >= end:
                assert not until, self.text()
                return
            self.step(end)
        raise AssertionError(f"It spins:\n{self.text()[-1000:]}")

    def step(self, end):
        raise NotImplementedError

    def text(self):
        runs = []
        for line in self.lines:
            run = runs[-1] if runs else []
            gaps = (line.at - run[-1].at, run[1].at - run[0].at) if run[1:] else (0, 0)
            if line.who and run and run[0][1:] == line[1:] and math.isclose(*gaps, rel_tol=self.evenness):
                run.append(line)
            else:
                runs.append([line])
        return "".join(map(_folded, runs))


def _folded(run):
    at, who, what = run[0]
    more = f", and {len(run) - 1} more, {(run[-1].at - at) / (len(run) - 1):.3f} s apart" if run[1:] else ""
    return f"{at:8.3f}  {who:<10} {what}{more}\n" if who else f"{at:8.3f}  # {what}\n"


def position(round, time, commit=None):
    return Position(b"", b"", round, round if commit is None else commit, b"", b"", 0, time)


def transcribed(folder):
    """For a test that gives its `Story`. The test's name is the file's, and its docstring the heading."""

    def decorate(test):
        @wraps(test)
        def compare():
            text = f"{inspect.getdoc(test)}\n\n{test().text()}"
            file = Path(__file__).parent / folder / f"{test.__name__.removeprefix('test_')}.txt"
            if os.environ.get("REWRITE"):
                file.write_text(text)
            assert text == file.read_text(), "If that is intended: REWRITE=1 ./run test tests/transcripts"

        return compare

    return decorate
