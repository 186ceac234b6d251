"""The drivers, with files, handles and writes that overlap, and one more for the client for Node."""

import asyncio
import hashlib
import itertools
import json
import subprocess
import threading
import time
import uuid
from concurrent.futures import Future
from pathlib import Path

from promise_check import drivers
from promise_check.drivers import TTL_S, CommandError, effects, shown


def fingerprint(content):
    return {"size": len(content), "sha256": hashlib.sha256(content).hexdigest()}


def downloaded(path, fetch):
    """What `fetch` answers, with the bytes that it left."""
    target = Path(path, uuid.uuid4().hex)
    try:
        return fetch(str(target)) | {"bytes": fingerprint(target.read_bytes()) if target.exists() else None}
    finally:
        target.unlink(missing_ok=True)


class Blocking(drivers.Blocking):
    def get_file(self, key, to):
        record = self.db.get_file(key, to, missing_ok=True)
        return shown(record, [record])

    def log(self, after):
        commits = list(self.db.log(after=after, system=True))
        return {
            "commits": [
                # A freeze puts its own words before the message.
                [c.commit, c.lineage, c.message.rpartition("': ")[2], c.kind, {x.key: x.value for x in c.changes}]
                for c in commits
            ],
            "system": [[c.commit, {x.key: x.deleted for x in c.system_changes}] for c in commits],
        }


class Async(drivers.Async):
    def start(self, txn):
        async def write():
            return effects(await self.db.commit(**txn))

        return asyncio.run_coroutine_threadsafe(write(), self.loop)

    def interrupt(self, txn, after_s):
        async def write():
            handle = self.db.write()
            try:
                async with asyncio.timeout(after_s):
                    return effects(await handle.commit(**txn))
            except TimeoutError:
                raise CommandError({"error": "OutcomeUnknown", "message": "interrupted", "id": handle}) from None

        return self._wait(write)

    def outcome(self, id):
        if isinstance(id, str):
            return super().outcome(id)
        outcome = self._wait(id.settle)
        return {"commit": outcome.commit if outcome.saved else None, "by_handle": True}

    def get_file(self, key, to):
        record = self._wait(lambda: self.db.get_file(key, to, missing_ok=True))
        return shown(record, [record])


class Command(drivers.Command):
    def write(self, **txn):
        if "patch" not in txn or txn["put"]:
            return super().write(**txn)
        [(key, fields)] = txn["patch"].items()
        words = ["--if-exists"] * ("exists" in txn)
        for option in ("append", "remove"):
            words += [f"--{option}=labels={it}" for it in txn.get(option, {}).get(key, {}).get("labels", ())]
        words += [f"--if={' '.join(condition)}" for condition in txn.get("where", {}).get(key, ())]
        return self._run("patch", key, json.dumps(fields), *words, "-m", txn["message"])[0][0]


class Node:
    def __init__(self, path, staleness):
        self.staleness, self.ids, self.replies, self.sending = staleness, itertools.count(), {}, threading.Lock()
        argv = ["node", Path(__file__).with_name("relay.mjs")]
        self.relay = subprocess.Popen(argv, cwd=path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self):
        for reply in map(json.loads, self.relay.stdout):
            future, convert = self.replies.pop(reply["id"])
            if "error" in reply:
                future.set_exception(CommandError(reply["error"]))
            else:
                future.set_result(convert(reply.get("result")))

    def _send(self, method, convert=lambda result: result, **params):
        with self.sending:
            self.replies[id := next(self.ids)] = (future := Future()), convert
            print(json.dumps([id, method, params]), file=self.relay.stdin, flush=True)
        return future

    @staticmethod
    def _shown(record):
        rows = [[record["key"], record["value"], record["version"]]] * bool(record["version"])
        return {"commit": record["commit"], "lineage": record["lineage"], "rows": rows}

    def start(self, txn):
        return self._send("commit", **txn)

    def start_get(self, key):
        return self._send("get", self._shown, key=key, max_staleness=self.staleness)

    def write(self, **txn):
        return self.start(txn).result()

    def get(self, key):
        return self.start_get(key).result()

    def outcome(self, id):
        return {"commit": self._send("outcome", id=id).result().get("commit")}

    def hold(self, name, client):
        generation = self._send("lease", name=name, ttl=TTL_S, wait=2).result()["generation"]
        for _ in range(client.random.randint(1, 4)):
            client.note_holding(name, generation, lambda: self._lease("renew", name, generation))
            time.sleep(0.2)
            with client.writing(fence=[name, generation]) as (txn, answer):
                answer.update(self.write(**txn, lease=name, generation=generation))
        self._lease("release", name, generation)

    def _lease(self, verb, name, generation):
        self._send(f"lease.{verb}", name=name, generation=generation).result()
