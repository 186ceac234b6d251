"""Scripts run commands beside a `follow`, which takes them over and is stopped or killed at any moment of one."""

import asyncio
import json
import os
import signal
import sys
from asyncio.subprocess import PIPE, Process
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

from bucketlog import errors
from bucketlog_lab.chaos.client import Activity, Client
from bucketlog_lab.chaos.host import Host
from bucketlog_lab.simulation import records
from bucketlog_lab.store import Fault

SIZES = {"checkouts": (4, 16), "seconds": (12, 120), "ttl": (3, 5)}
ACTIVITIES: dict[Activity, float] = {
    **dict.fromkeys((records.put, records.add, records.get), 3),
    **dict.fromkeys((records.swap, records.patch, records.transfer, records.delete_prefix), 1),
}

# A command that was handed off exits at once, and so never says this.
BY_ITSELF = b"it ran by itself\n"
TELLING_COMMAND = [
    sys.executable,
    "-c",
    f"import atexit, os, bucketlog.cli; atexit.register(os.write, 2, {BY_ITSELF!r}); bucketlog.cli.main()",
]
_FAULTS = {
    "none": 10,
    "host stopped": 3,
    "host killed": 2,
    "host ended": 1,
    "caller interrupted": 1,
    "caller killed": 1,
}
_USUAL_COMMAND_S = 0.2


def play(host: Host) -> None:
    host.variables |= {"PYTHONDONTWRITEBYTECODE": "", "PYTHONPYCACHEPREFIX": str(host.scratch / "bytecode")}
    host.begin(dict.fromkeys(range(host.options["checkouts"]), act))
    host.store.set_profile("s3")
    kinds = "internal", "lost_reply", "applied_500", "late_write"
    host.store.set_faults([Fault(kind, method="PUT", probability=0.03, seconds=1.0) for kind in kinds])
    host.sleep_until(host.options["seconds"])
    host.store.clear_faults()


async def act(client: Client) -> None:
    await client.open()
    script = client.twin(max_staleness=0)
    script.db = commands = _Commands(client)
    try:
        await script.repeat(ACTIVITIES, 0.1)
    finally:
        client.in_doubt = {id: store_id for id, store_id in client.in_doubt.items() if store_id}
        await commands.close()


class _Commands:
    """As much of a database as the activities use."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._host: Process | None = None

    async def get(self, key: str) -> Any:
        found = await self._run(["get", key], b"", ["none", "host stopped", "host killed"])
        return SimpleNamespace(**{"value": None, "version": 0, "exists": "error" not in found} | found)

    async def commit(self, **changes: Any) -> Any:
        document = json.dumps({name: part for name, part in changes.items() if part}).encode()
        return SimpleNamespace(**await self._run(["txn"], document, list(_FAULTS)))

    async def close(self) -> None:
        if self._host:
            _signal(self._host, signal.SIGKILL)
            await self._host.wait()

    async def _start(self, *words: str) -> Process:
        line = *TELLING_COMMAND, "-C", self._client.role.path, "--json", *words
        return await asyncio.create_subprocess_exec(*line, stdin=PIPE, stdout=PIPE, stderr=PIPE)

    async def _run(self, words: list[str], input: bytes, faults: list[str]) -> dict[str, Any]:
        client = self._client
        if self._host is None or self._host.returncode is not None:
            self._host = await self._start("follow")
            await (self._host.stderr or asyncio.StreamReader()).readline()
        host, command = self._host, await self._start(*words)
        ending = asyncio.create_task(command.communicate(input))
        [fault] = client.rng.choices(faults, [_FAULTS[name] for name in faults])
        if (await asyncio.wait([ending], timeout=client.rng.uniform(0, _USUAL_COMMAND_S)))[0]:
            fault = "none"
        if fault != "none":
            who, what = fault.split()
            number = {"stopped": signal.SIGSTOP, "killed": signal.SIGKILL}.get(what, signal.SIGTERM)
            _signal(host if who == "host" else command, number)
            await asyncio.wait([ending], timeout=client.rng.uniform(0, 1.5))
            _signal(host, signal.SIGCONT)
        output, complaints = await ending
        client.tally(f"fault: {fault}; {'ran by itself' if BY_ITSELF in complaints else 'handed off, or cut short'}")
        return _result(command.returncode, output, complaints.replace(BY_ITSELF, b""))


def _result(code: int | None, output: bytes, complaints: bytes) -> dict[str, Any]:
    if code is None or code < 0:
        raise errors.OutcomeUnknown("It was killed, and so named no id", "")
    said: dict[str, Any] = json.loads(complaints.splitlines()[-1] if code else output)
    if code == 0 or said["error"] == "Absent":
        return said
    if said["error"] == "Interrupted":
        raise errors.OutcomeUnknown(said["message"], said["ids"][-1]) if said["ids"] else errors.Unavailable()
    raise getattr(errors, said["error"])(said["message"], *([said["id"]] if "id" in said else []))


def _signal(process: Process, number: int) -> None:
    """Not `send_signal`, which may reap it behind the event loop's back."""
    if process.returncode is None:
        with suppress(ProcessLookupError):
            os.kill(process.pid, number)
