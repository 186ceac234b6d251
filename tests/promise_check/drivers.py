"""The same few operations through the blocking API, the async API and the command, with answers as plain data."""

import asyncio
import io
import json
import os
import subprocess
import sys
import threading
import time

from promise_check.world import COMMAND

import bucketlog
from bucketlog import aio

TTL_S = 3
TIMEOUT_S = int(os.environ.get("CLIENT_TIMEOUT_S", 3))
EXIT_CODES = {
    **dict.fromkeys(["Error", "Corrupt", "DiskError", "HistoryGone"], 1),
    "InvalidInput": 2,
    "Absent": 3,
    "Conflict": 4,
    "LeaseHeld": 5,
    "LeaseLost": 6,
    "Unavailable": 7,
    "NotFetched": 7,
    "OutcomeUnknown": 8,
    "NotRestored": 9,
    "JoinRefused": 10,
    "Diverged": 10,
    "Forbidden": 14,
    "Frozen": 15,
}


class CommandError(Exception):
    def __init__(self, document):
        super().__init__(document["message"])
        self.name, self.id, self.document = document["error"], document.get("id"), document


def place(answer):
    return {"commit": answer.commit, "lineage": answer.lineage}


def effects(saved):
    return {**place(saved), "totals": saved.totals, "deleted": saved.deleted}


def shown(answer, records):
    return {**place(answer), "rows": [[r.key, r.value, r.version] for r in records if r.exists]}


def changed(changes):
    return [[c.commit, getattr(c, "key", None), getattr(c, "value", None)] for c in changes]


def rotate(key, message, seen):
    """A transaction whose legality rests on a whole range."""

    def function(tx):
        seen[:] = [[r.key, r.value, r.version] for r in tx.scan("t/")]
        tx.put(key, message)

    return function


class Blocking:
    def __init__(self, path, staleness):
        self.db = bucketlog.open(path, max_staleness=staleness, timeout=TIMEOUT_S)

    def write(self, **txn):
        return effects(self.db.commit(**txn))

    def transact(self, key, message):
        seen = []
        return {**place(self.db.transact(rotate(key, message, seen), message=message)), "seen": seen}

    def get(self, key):
        record = self.db.get(key)
        return shown(record, [record])

    def scan(self, prefix):
        with self.db.view() as view:
            return shown(view, view.scan(prefix))

    def watch(self, after, through):
        return {"changes": changed(self.db.watch("k/", after=after, through=through))}

    def outcome(self, id):
        outcome = self.db.outcome(id)
        return {"commit": outcome.commit if outcome.saved else None}

    def hold(self, name, client):
        with self.db.lease(name, ttl=TTL_S, wait=2) as lease:
            for _ in range(client.random.randint(1, 4)):
                client.note_holding(name, lease.generation, lease.check)
                time.sleep(0.2)
                with client.writing(fence=[name, lease.generation]) as (txn, answer):
                    answer.update(place(self.db.commit(**txn)))

    def work(self, function):
        self.db.work({"inline": function}, ttl=TTL_S, concurrency=2)

    def load(self, put, message):
        lines = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in put.items())
        return place(self.db.import_file(io.BytesIO(lines.encode()), message=message))

    def log(self, after):
        return {
            "commits": [
                [c.commit, c.lineage, c.message, c.kind, {x.key: x.value for x in c.changes}]
                for c in self.db.log(after=after, system=True)
            ]
        }


class Async:
    def __init__(self, path, staleness):
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.db = self._wait(lambda: aio.open(path, max_staleness=staleness, timeout=TIMEOUT_S))

    def _wait(self, start):
        async def run():
            return await start()

        return asyncio.run_coroutine_threadsafe(run(), self.loop).result()

    def write(self, **txn):
        return effects(self._wait(lambda: self.db.commit(**txn)))

    def transact(self, key, message):
        seen = []
        saved = self._wait(lambda: self.db.transact(rotate(key, message, seen), message=message))
        return {**place(saved), "seen": seen}

    def get(self, key):
        record = self._wait(lambda: self.db.get(key))
        return shown(record, [record])

    def scan(self, prefix):
        async def read():
            async with self.db.view() as view:
                await view.fetch(prefix=prefix)
                return shown(view, view.scan(prefix))

        return self._wait(read)

    def watch(self, after, through):
        async def read():
            return [change async for change in self.db.watch("k/", after=after, through=through)]

        return {"changes": changed(self._wait(read))}

    def outcome(self, id):
        outcome = self._wait(lambda: self.db.outcome(id))
        return {"commit": outcome.commit if outcome.saved else None}

    def hold(self, name, client):
        async def run():
            async with self.db.lease(name, ttl=TTL_S, wait=2) as lease:
                for _ in range(client.random.randint(1, 4)):
                    client.note_holding(name, lease.generation, lease.check)
                    await asyncio.sleep(0.2)
                    with client.writing(fence=[name, lease.generation]) as (txn, answer):
                        answer.update(place(await lease.commit(**txn)))

        self._wait(run)


class Command:
    def __init__(self, path, staleness):
        self.prefix = [COMMAND, "-C", str(path), "--timeout", str(TIMEOUT_S), "--json"]
        self.offline = ["--offline"] if staleness is None else []

    def _run(self, *words, stdin=""):
        done = subprocess.run([*self.prefix, *map(str, words)], input=stdin, capture_output=True, text=True)
        notes = [json.loads(line) for line in done.stderr.splitlines() if line.startswith("{")]
        errors = [note for note in notes if "exit_code" in note]
        lines = [json.loads(line) for line in done.stdout.splitlines()]
        if done.returncode == 3 and words[0] == "outcome":
            return [{"commit": None}], notes
        if "Traceback" in done.stderr or done.returncode != (EXIT_CODES[errors[-1]["error"]] if errors else 0):
            raise RuntimeError(f"exit {done.returncode}: {done.stderr}")
        if errors:
            raise CommandError(errors[-1])
        return lines, notes

    def _read(self, *words):
        try:
            lines, notes = self._run(*words, *self.offline)
        except CommandError as error:
            if error.name != "Absent":
                raise
            lines, notes = [], [error.document]
        [(commit, lineage)] = {(line["commit"], line["lineage"]) for line in lines or notes[-1:]}
        return {"commit": commit, "lineage": lineage, "rows": [[r["key"], r["value"], r["version"]] for r in lines]}

    def write(self, **txn):
        return self._run("txn", stdin=json.dumps(txn))[0][0]

    def get(self, key):
        return self._read("get", key)

    def scan(self, prefix):
        return self._read("scan", prefix)

    def watch(self, after, through):
        lines, _ = self._run("watch", "k/", "--after", after, "--to", through)
        return {"changes": [[line["commit"], line.get("key"), line.get("value")] for line in lines]}

    def outcome(self, id):
        return {"commit": self._run("outcome", id)[0][0]["commit"]}

    def hold(self, name, client):
        child = [sys.executable, "-m", "promise_check.client", "locked", client.folder, client.path, name]
        self._run("lock", name, "--ttl", TTL_S, "-w", 2, "--", *child)
