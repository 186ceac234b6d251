"""Runs the command as users do, in a process of its own."""

import json
import os
import pty
import subprocess
import sys
from functools import partial

from support import waiting

COMMAND = [sys.executable, "-m", "bucketlog"]
PATIENCE_S = 120


class Shell:
    def __init__(self, folder):
        folder.mkdir(exist_ok=True)
        self.folder = folder
        self.started = []

    def __call__(self, *words, stdin=b"", code=0, env=None):
        """The finished process, with `.out` and `.err` as text, once its exit code is as expected."""
        done = subprocess.run(
            [*COMMAND, *words],
            input=stdin.encode() if isinstance(stdin, str) else stdin,
            capture_output=True,
            cwd=self.folder,
            env=os.environ | (env or {}),
            timeout=PATIENCE_S,
        )
        done.out, done.err = done.stdout.decode(), done.stderr.decode()
        assert "Traceback" not in done.err, done.err
        assert done.returncode == code, done.err
        return done

    def json(self, *words, **options):
        [document] = self.json_lines(*words, **options)
        return document

    def json_lines(self, *words, **options):
        return [json.loads(line) for line in self("--json", *words, **options).stdout.splitlines()]

    def error(self, *words, code, **options):
        failed = self("--json", *words, code=code, **options)
        error = json.loads(failed.stderr.splitlines()[-1])
        assert error["exit_code"] == code
        return error

    def start(self, *words, command=COMMAND, **streams):
        streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | streams
        self.started.append(subprocess.Popen([*command, *words], cwd=self.folder, **streams))
        return self.started[-1]

    def on_terminal(self, *words):
        return Terminal(self, words)

    def close(self):
        for process in self.started:
            process.kill()
            with process:
                pass


class Terminal:
    def __init__(self, shell, words):
        self.ours, theirs = pty.openpty()
        self.process = shell.start(*words, stdin=theirs, stdout=theirs, stderr=theirs)
        os.close(theirs)
        self.seen = b""

    def type(self, keys):
        os.write(self.ours, keys.encode())

    def expect(self, text):
        while text.encode() not in self.seen:
            assert self._read(), self.seen

    def finish(self):
        while self._read():
            pass
        os.close(self.ours)
        return self.process.wait(PATIENCE_S)

    def _read(self):
        assert waiting.readable([self.ours], PATIENCE_S), self.seen
        try:
            chunk = os.read(self.ours, 1 << 16)
        except OSError:  # how Linux says that the other side has closed
            return False
        self.seen += chunk
        return bool(chunk)


def next_event(process, name):
    """The next line of that event in a JSON log."""
    for line in process.stderr:
        if line.startswith(b"{") and (event := json.loads(line)).get("event") == name:
            return event
    raise AssertionError(f"it ended with no {name!r} event")


until = partial(waiting.until, limit_s=PATIENCE_S)
