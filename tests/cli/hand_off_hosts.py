"""A checkout's open process, and the commands that are handed off to it."""

import os
import subprocess
import sys
from pathlib import Path

from support.shell import PATIENCE_S, next_event, until

from bucketlog.handoff.line import address_of
from bucketlog_lab.chaos.scenarios.commands import BY_ITSELF, TELLING_COMMAND

# A busy test machine must not pass for a stopped host, except in the tests of one.
PATIENT = "import bucketlog.handoff.line as line; line.SILENCE_S = 60\n"
CALLER = [sys.executable, "-c", PATIENT + TELLING_COMMAND[-1]]

HOST = """
import os, pkgutil, signal, sys
import bucketlog.cli
step, when, name = sys.argv[1:4]
del sys.argv[1:4]
if step:
    place, _, attribute = step.rpartition(".")
    owner = pkgutil.resolve_name(f"bucketlog.{place}")
    original, signals = getattr(owner, attribute), [getattr(signal, name)]

    def striking(*args, **options):
        result = original(*args, **options) if when == "after" else None
        while signals:
            os.kill(os.getpid(), signals.pop())
        return result if when == "after" else original(*args, **options)

    setattr(owner, attribute, striking)
bucketlog.cli.main()
"""


def start_host(cli, step=("", ""), fault=""):
    host = cli.start(*step, fault, "--json", "follow", command=[sys.executable, "-c", PATIENT + HOST])
    next_event(host, "following")
    name = address_of(cli.folder / ".bucketlog")[1:]
    until(lambda: name in Path("/proc/net/unix").read_text(errors="replace"))
    return host


def run(cli, *words, stdin=b"", env=None, command=CALLER, **options):
    """Its exit code and what it printed, and whether a host did the work."""
    options = {"cwd": cli.folder, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
    done = subprocess.run([*command, *words], input=stdin, env=os.environ | (env or {}), timeout=PATIENCE_S, **options)
    return (done.returncode, done.stdout, done.stderr.replace(BY_ITSELF, b"")), BY_ITSELF not in done.stderr
