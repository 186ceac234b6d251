"""A store and folders as a user has them: only the command, the public APIs and the documented test store."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

IS_LARGE = os.environ.get("PROMISE_CHECK") == "large"
SEED = int(os.environ.get("PROMISE_CHECK_SEED", 1))
COMMAND = str(Path(sys.executable).with_name("bucketlog"))


class World:
    def __init__(self, folder, url, environ, store=None):
        self.folder, self.url, self.store = folder, url, store
        self.environ = {**os.environ, **environ, "BUCKETLOG_CACHE": "off"}
        self._started = []

    def run(self, checkout, *words, code=0, stdin="", **environ):
        """Run the command to its end, and require that exit code (or one of those)."""
        done = subprocess.run(
            [COMMAND, "-C", str(self.folder / checkout), *map(str, words)],
            input=stdin,
            env={**self.environ, **environ},
            cwd=self.folder,
            capture_output=True,
            encoding="utf-8",
            timeout=120,
        )
        assert done.returncode in (code if isinstance(code, tuple) else (code,)), done
        assert "Traceback" not in done.stderr, done.stderr
        return done

    def lines(self, checkout, *words, **options):
        return [json.loads(line) for line in self.run(checkout, "--json", *words, **options).stdout.split("\n")[:-1]]

    def one(self, checkout, *words, **options):
        [document] = self.lines(checkout, *words, **options)
        return document

    def start(self, argv, environ=None, **options):
        process = subprocess.Popen(
            list(map(str, argv)),
            env={**self.environ, **(environ or {})},
            stdin=subprocess.DEVNULL,
            start_new_session=True,
            **options,
        )
        self._started.append(process)
        return process

    def start_command(self, checkout, *words):
        argv = [COMMAND, "-C", self.folder / checkout, *words]
        return self.start(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def close(self):
        for process in self._started:
            send(process, signal.SIGKILL)
            process.communicate()


def send(process, number):
    if process.poll() is None:
        os.killpg(process.pid, number)


def until(condition, seconds=90):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return result


@contextlib.contextmanager
def small_disk(folder, megabytes):
    """Mount a tmpfs there, and say whether this user may."""
    folder.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", folder]
    is_mounted = os.geteuid() == 0 and subprocess.run(mount, capture_output=True).returncode == 0
    try:
        yield is_mounted
    finally:
        if is_mounted:
            subprocess.run(["umount", "--lazy", folder], check=True)


def fill(disk, leave_bytes=0):
    with contextlib.suppress(OSError), open(disk / "filler", "ab", buffering=0) as filler:
        while True:
            filler.write(bytes(1 << 20))
    if leave_bytes:
        os.truncate(disk / "filler", max(0, (disk / "filler").stat().st_size - leave_bytes))
