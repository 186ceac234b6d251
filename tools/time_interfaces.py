"""Times reads of 1,000 random keys through the command, both APIs and `serve`, on the test store's `s3` profile."""

import argparse
import asyncio
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from dataclasses import asdict, dataclass
from pathlib import Path

import bucketlog
from bucketlog import aio
from bucketlog_lab.bench.dataset import seeded_record
from bucketlog_lab.store import LocalStore

COMMAND = [sys.executable, "-m", "bucketlog"]


@dataclass
class Result:
    state: str
    owner: str
    ts: int


def report(label, read, records):
    """`read` gives the values of some keys. Each try has new keys, so no cache helps."""
    times = []
    for _ in range(5):
        keys, values = zip(*(seeded_record(random.randrange(records)) for _ in range(1000)), strict=True)
        began_at, found = time.perf_counter(), read(keys)
        times.append(1000 * (time.perf_counter() - began_at))
        assert [asdict(it) if isinstance(it, Result) else it for it in found] == list(values)
    print(f"{label:32} median {sorted(times)[2]:5.0f} ms, worst {max(times):5.0f}", flush=True)


def time_serve(name, requests, replies, records):
    def call(method, **params):
        requests.write(json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode() + b"\n")
        requests.flush()
        return json.loads(replies.readline())["result"]

    call("sync")
    report(f"{name}, one by one", lambda keys: [call("get", key=key)["value"] for key in keys], records)
    report(f"{name}, get_many", lambda keys: [it["value"] for it in call("get_many", keys=keys)], records)


def main(records):
    def by_command(keys, *options):
        printed = subprocess.check_output(
            [*COMMAND, "get", "--stdin", "--json", *options], input="\n".join(keys), text=True
        )
        return [json.loads(line)["value"] for line in printed.splitlines()]

    async def one_by_one(keys):
        return [(await async_db.get(key)).value for key in keys]

    with Path("seed.jsonl").open("w") as file:
        file.writelines(json.dumps({"key": k, "value": v}) + "\n" for k, v in map(seeded_record, range(records)))
    with bucketlog.open() as db, asyncio.Runner() as runner:
        db.import_file("seed.jsonl")
        report("Python, one by one", lambda keys: [db.get(key).value for key in keys], records)
        report("Python, get_many", lambda keys: [it.value for it in db.get_many(keys)], records)
        report(
            "Python, get_many with a type", lambda keys: [it.value for it in db.get_many(keys, type=Result)], records
        )
        async_db = runner.run(aio.open().__aenter__())
        report("async, one by one", lambda keys: runner.run(one_by_one(keys)), records)
        report("async, get_many", lambda keys: [it.value for it in runner.run(async_db.get_many(keys))], records)
        runner.run(async_db.close())
    report("get --stdin", by_command, records)
    report("get --stdin --at 0s", lambda keys: by_command(keys, "--at", "0s"), records)
    with subprocess.Popen([*COMMAND, "serve", "--stdio"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        time_serve("serve --stdio", server.stdin, server.stdout, records)
    with subprocess.Popen([*COMMAND, "serve", "--socket", "socket"], stderr=subprocess.PIPE) as server:
        server.stderr.readline()
        try:
            with socket.socket(socket.AF_UNIX) as line:
                line.connect("socket")
                time_serve("serve --socket", line.makefile("wb"), line.makefile("rb"), records)
        finally:
            server.terminate()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=4_000_000)
    with tempfile.TemporaryDirectory() as scratch, LocalStore(Path(scratch, "store"), profile="s3", workers=1) as store:
        os.environ.update(store.environ(), BUCKETLOG_CACHE=f"{scratch}/cache")
        os.chdir(scratch)
        bucketlog.init(store.url("interfaces"))
        main(parser.parse_args().records)
