"""Writes that a member makes through a new process, as a user's shell would."""

import asyncio
import sys
import sysconfig
from asyncio.subprocess import PIPE
from collections.abc import Sequence

import msgspec

import bucketlog
from bucketlog_lab.bench import dataset
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.records import Write

COMMAND = (f"{sysconfig.get_path('scripts')}/bucketlog",)
_SCRIPT = """
import json, sys, bucketlog
_, _, checkout, _, key, value, _ = sys.argv
try:
    print(json.dumps({"commit": bucketlog.open(checkout).put(key, json.loads(value)).commit}))
except bucketlog.Error as error:
    sys.exit(error.exit_code)
"""
UNCLOSED_SCRIPT = (sys.executable, "-c", _SCRIPT)  # it stands in for `bucketlog put`, and ends without `close()`


async def put(actor: Actor, program: Sequence[str] = COMMAND, label: str = "") -> None:
    key, value = actor.key(dataset.zipf_rank(actor.random)), actor.value()
    write = Write(actor.index, 0.0, {key: value}, label=label)
    await _run(actor, write, program, "put", key, msgspec.json.encode(value))


async def delete_prefix(actor: Actor, prefix: str, label: str) -> None:
    await _run(
        actor, Write(actor.index, 0.0, {}, label=label, delete_prefix=prefix), COMMAND, "del", "--prefix", prefix
    )


async def _run(actor: Actor, write: Write, program: Sequence[str], *arguments: str | bytes) -> None:
    with actor.writing(write):
        line = *program, "-C", actor.checkout, *arguments, "--json"
        command = await asyncio.create_subprocess_exec(*line, stdout=PIPE, stderr=PIPE)
        try:
            output, complaint = await command.communicate()
        except asyncio.CancelledError:
            command.kill()
            raise
        gave_up = write.delete_prefix and command.returncode == bucketlog.Conflict.exit_code  # on a changing range
        if gave_up or command.returncode == bucketlog.Unavailable.exit_code:
            raise bucketlog.Unavailable(complaint.decode())
        if command.returncode == bucketlog.OutcomeUnknown.exit_code:
            raise bucketlog.OutcomeUnknown(complaint.decode(), "")
        if command.returncode:
            raise RuntimeError(f"`bucketlog {arguments[0]!s}` exited with {command.returncode}: {complaint.decode()}")
        write.commit = msgspec.json.decode(output)["commit"]
