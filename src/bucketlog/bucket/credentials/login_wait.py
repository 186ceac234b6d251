"""When to run a `credential_process` again, once it has stopped giving new keys.

Such a program may open a browser's tab whenever it finds no login. So the pauses grow, and end at any sign of one.
"""

import hashlib
import math
import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from bucketlog.bucket.credentials.identity import identity_digest
from bucketlog.environment import Environment

_LONGEST_PAUSE_S = 60.0  # for the first ten minutes, in which somebody is likely to be logging in
_LONGEST_UNATTENDED_PAUSE_S = 300.0
_LOOK_S = 1.0  # for signs of a login


class LoginWait:
    def __init__(self, environ: Mapping[str, str], env: Environment) -> None:
        self._environ = environ
        self._env = env
        self._began_at = math.inf
        self._ran_at = self._run_at = self._look_at = -math.inf
        self._limits_s = [math.inf]  # on a pause
        self._identity = ""  # after the last run, which may itself have written to the AWS folder
        self._has_left_note = False

    @property
    def is_under_way(self) -> bool:
        return self._began_at < math.inf

    def allows_a_run(self) -> bool:
        if self._look_at <= (now := self._env.now()) < self._run_at:
            self._look_at, note = now + _LOOK_S, self._note()
            was_note_taken = self._has_left_note and note and not os.path.exists(note)
            if was_note_taken or identity_digest(self._environ) != self._identity:
                self._run_at = now
        return now >= min(self._run_at, self._ran_at + min(self._limits_s))

    @contextmanager
    def pausing_at_most(self, seconds: float) -> Iterator[None]:
        self._limits_s.append(seconds)
        try:
            yield
        finally:
            self._limits_s.remove(seconds)

    def note_no_new_keys(self) -> None:
        now = self._ran_at = self._env.now()
        self._began_at = min(self._began_at, now)
        waited_s = now - self._began_at
        self._run_at = now + min(waited_s, max(_LONGEST_PAUSE_S, waited_s / 10), _LONGEST_UNATTENDED_PAUSE_S)
        self._identity, self._has_left_note = identity_digest(self._environ), False
        if note := self._note():
            with suppress(OSError):
                note.touch(0o600)
                self._has_left_note = True

    def note_new_keys(self) -> None:
        self.end()
        if note := self._note():
            with suppress(OSError):
                note.unlink()

    def end(self) -> None:
        self._began_at, self._run_at = math.inf, -math.inf

    def _note(self) -> Path | None:
        """An empty file, which the next process that gets keys for this profile deletes."""
        profile = hashlib.sha256(ascii(self._environ.get("AWS_PROFILE")).encode()).hexdigest()[:16]
        return (folder := self._env.cache_folder()) and folder / f"bucketlog-awaits-login-{profile}"
