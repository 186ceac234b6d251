"""`retire` is killed and misled while writers go on at the old place. Each saved write must outlive that place."""

import collections
import json
import random
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from promise_check.marks import pytestmark as pytestmark
from promise_check.storm import recorded_calls
from promise_check.team_drivers import downloaded, fingerprint
from promise_check.world import SEED, send, until

import bucketlog
from bucketlog_lab.store import Fault

FILES_FAULTS = ["missing", "denied", "corrupt_body"]  # each strikes every file, until a try has given up
KINDS = ["missing", "slow_down", "lost_reply", "applied_500", "late_write", "cut_body", "corrupt_body", "empty_page"]


def saved_writes(world):
    return [call for call in recorded_calls(world.folder) if call["op"] == "write" and "answer" in call]


def start_writers(world):
    (world.folder / "events").mkdir()
    argv = [sys.executable, "-m", "promise_check.stranded", world.folder]
    environ = {"PYTHONPATH": str(Path(__file__).parents[1])}
    return [
        world.start([*argv, world.folder / f"w{n}", world.url, "1" * (n % 2)], environ | {"CLIENT_SEED": f"{SEED} {n}"})
        for n in range(6)
    ]


def retire_through_harm(world, draw, writers):
    """Gives how each try ended. The harm dies down, so that one gets through."""
    endings, files = collections.Counter(), f"{world.url}/lineages/uploads/"
    while not endings[0]:
        share = 0.8 ** endings.total()
        faults = [Fault(kind, probability=0.2 * share, seconds=1) for kind in draw.sample(KINDS, 2)]
        unreadable = [Fault(kind, "GET", files) for kind in FILES_FAULTS[endings[1] :][:1]]
        world.store.set_faults([*unreadable, *faults])
        retiring = world.start_command("a", "--timeout", 3, "retire", world.url, "--yes", "-o", world.folder / "export")
        send(victim := draw.choice(writers), signal.SIGSTOP)
        with suppress(subprocess.TimeoutExpired):
            print(retiring.communicate(timeout=draw.uniform(1, 8) / share)[1][-300:])
        send(retiring, signal.SIGKILL)
        send(victim, signal.SIGCONT)
        endings[retiring.wait()] += 1
    world.store.clear_faults()
    return endings


def survivors(world):
    """Each key's file, or None for a plain record."""
    found = {}
    for line in map(json.loads, (world.folder / "export").read_text().splitlines()):
        if "key" in line:
            file = world.folder / "export.files" / line["value"]["$file"]["id"] if "$file" in line["value"] else None
            found[line["key"]] = file and (fingerprint(file.read_bytes()) if file.exists() else "no bytes")
    with bucketlog.open(world.folder / "a", max_staleness=0) as db:

        def fetch(key):
            return downloaded(world.folder, lambda to: {"record": db.get_file(key, to)})["bytes"]

        return found | {it.key: fetch(it.key) if "$file" in it.value else None for it in db.scan()}


def test_a_retirement_keeps_every_saved_write_and_file(world):
    draw, writers = random.Random(SEED), start_writers(world)
    until(lambda: len(saved_writes(world)) > 30)
    world.run("a", "sync")
    world.run("a", "recover", "--to", f"{world.url}-new", "--force", "--failover", "--yes")
    before = len(saved_writes(world))
    until(lambda: len(saved_writes(world)) > before + 30)
    endings = retire_through_harm(world, draw, writers)
    retired_at = time.monotonic()
    until(lambda: len({it["client"] for it in recorded_calls(world.folder) if it["called"] > retired_at}) == 6)
    (world.folder / "calm").touch()
    assert [writer.wait(60) for writer in writers] == [0] * 6

    for key in world.store.list(f"{world.url}/"):  # as the manual says to
        if key != f"{world.url}/head":
            world.store.delete(key)
    found, writes = survivors(world), [call for call in recorded_calls(world.folder) if call["op"] == "write"]
    print("tries, by exit:", dict(endings), "writes:", collections.Counter(it.get("error", "ok") for it in writes))
    for write in writes:
        assert write.get("error") != "Crash", write["text"]
        if "answer" in write:
            assert found.get(write["id"], "lost") == write["file"], write
        elif write["error"] != "OutcomeUnknown":
            assert write["id"] not in found, write
