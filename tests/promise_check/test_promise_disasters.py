"""Membership, outages, damage, full disks and recovery, one at a time so that the right answer is known."""

import contextlib
import json
import random
import shutil
import signal
import sys
import threading
import time

import pytest
from promise_check.storm import FAULTS, damage
from promise_check.world import COMMAND, IS_LARGE, SEED, fill, send, small_disk, until

import bucketlog
from bucketlog_lab.store import Fault

large_only = pytest.mark.skipif(not IS_LARGE, reason="set PROMISE_CHECK=large")


def lines_of(count, seed=0):
    draw = random.Random(seed)
    return "".join(f'{{"key":"r/{n:07}","value":"{draw.randbytes(50).hex()}"}}\n' for n in range(count))


def objects(world):
    return {key: world.store.read(key) for key in world.store.list(world.url + "/") if "/probe/" not in key}


def test_a_rolled_back_bucket_is_noticed_and_recovered(world):
    head = world.store.read(f"{world.url}/head")
    saved = world.one("a", "put", "k", 1)
    world.store.write(f"{world.url}/head", head)
    before = objects(world)
    world.run("a", "put", "k", 2, code=10)
    world.run("a", "join", world.url, code=10)
    assert objects(world) == before
    assert world.one("a", "recover", "--yes")["lineage"] != saved["lineage"]
    world.run("b", "join", world.url)
    assert world.one("b", "get", "k")["version"] == saved["commit"]
    world.run("b", "lock", "n", "-n", "--", "true", code=5)


@large_only
@pytest.mark.parametrize("kind", FAULTS)
def test_no_fault_gives_a_wrong_answer(world, kind):
    with bucketlog.open(world.folder / "a") as db:
        world.run("b", "join", world.url)
        db.put("k", 1)
        with db.lease("n", ttl=30):
            world.store.set_faults([Fault(kind, client="victim", seconds=0.5, per_second=300)])
            victim = {"AWS_ACCESS_KEY_ID": "victim", "BUCKETLOG_TIMEOUT": "1"}
            assert [r["value"] for r in world.lines("b", "get", "k", code=(0, 7), **victim)] in ([], [1])
            world.run("b", "lock", "n", "-n", "--", "true", code=(5, 7), **victim)
            world.run("b", "put", "k", 2, "--if-absent", code=(4, 7, 8), **victim)
            world.run("b", "job", "show", "none", code=(3, 7), **victim)
            world.run("c", "init", world.url, code=(7, 8, 10), **victim)
            has_joined = world.run("d", "join", world.url, code=(0, 7), **victim).returncode == 0
            world.run("d", "get", "k", "--offline", code=0 if has_joined else (0, 9))
            world.run("b", "recover", "--yes", code=(1, 4, 7, 8), **victim)
            world.store.clear_faults()
            db.put("after", 1)
    assert world.one("b", "get", "k")["version"] == 1


@large_only
@pytest.mark.parametrize("kind", ["ignore_if_match", "ignore_if_none_match"])
def test_a_server_that_ignores_conditions_is_refused(world, kind):
    world.store.set_faults([Fault(kind)])
    world.run("b", "init", world.url + "-2", code=10)
    world.run("c", "join", world.url, code=10)
    world.run("a", "doctor", code=1)


@large_only
def test_membership(world):
    world.run("a", "import", "-", stdin=lines_of(20_000))
    world.run("other", "init", world.url + "-other")
    world.run("other", "put", "foreign", 1)
    before = objects(world)
    world.run("other", "join", world.url, code=10)
    world.run("new", "init", world.url, code=10)
    world.run("typo", "--timeout", 2, "join", world.url + "-typo", code=(1, 2, 7, 10))
    assert objects(world) == before
    assert world.one("other", "get", "foreign")["value"] == 1
    world.store.set_faults([Fault("hang", prefix=f"{world.url}/lineages")])
    joining = world.start_command("b", "join", world.url)
    until(lambda: world.store.fired()[0])
    send(joining, signal.SIGKILL)
    world.store.clear_faults()
    reads = ["get k", "get k --offline", "scan", "scan --offline", "export", "log", "leases", "job list", "status"]
    for checkout in ("b", "typo", "new"):
        for words in [*reads, "put k 1", "lock n -- true", "snapshot", "gc", "recover --yes", "watch"]:
            assert world.run(checkout, *words.split(), code=9).stdout == ""
        with pytest.raises(bucketlog.NotRestored), bucketlog.open(world.folder / checkout, max_staleness=None) as db:
            db.get("k")
    for checkout in ("b", "typo", "new"):
        world.run(checkout, "join", world.url + "/")
        assert world.run(checkout, "export").stdout == lines_of(20_000)


@large_only
def test_a_damaged_checkout_answers_rightly_or_not_at_all(world):
    with bucketlog.open(world.folder / "a", follow=False) as db:
        world.run("a", "import", "-", stdin=lines_of(15_000))
        for number in range(30):
            db.put(f"k/{number}", number)
    truth, draw = world.run("a", "export").stdout, random.Random(SEED)
    files = [file.relative_to(world.folder / "a") for file in (world.folder / "a").rglob("*") if file.is_file()]
    for number, file in enumerate([file for file in files if (world.folder / "a" / file).stat().st_size] * 3):
        name = f"copy-{number}"
        shutil.copytree(world.folder / "a", world.folder / name)
        damage(world.folder / name / file, draw)
        told = world.run(name, "export", code=(0, 1, 9, 10))
        assert told.stdout == truth if told.returncode == 0 else truth.startswith(told.stdout), file
        if told.returncode:
            world.run(name, "join", "--set-aside", world.url)
        assert world.run(name, "export").stdout == truth, file


@large_only
@pytest.mark.parametrize("free_bytes", [0, 8192, 100_000, 1_500_000])
def test_a_full_disk_costs_no_right_answer(world, free_bytes):
    with small_disk(world.folder / "small", 32) as is_mounted:
        if not is_mounted:
            pytest.skip("this user may not mount a tmpfs")
        world.run("small/b", "join", world.url)
        world.run("a", "import", "-", stdin=lines_of(30_000))
        world.run("small/b", "sync")
        world.run("a", "put", "new", 1)
        fill(world.folder / "small", free_bytes)
        assert [r["value"] for r in world.lines("small/b", "get", "new", code=(0, 1))] in ([], [1])
        writes = {
            "put": (["put", "put", 1], ""),
            "import": (["import", "-"], lines_of(30_000, seed=1) + '{"key":"import","value":1}'),
            "lock": (["lock", "n", "--", "sh", "-c", f"{COMMAND} -C {world.folder}/small/b put lock 1"], ""),
        }
        for key, (words, stdin) in writes.items():
            told = world.run("small/b", *words, stdin=stdin, code=(0, 1))
            assert told.returncode == 0 or "space" in told.stderr.lower() or "full" in told.stderr.lower(), told
            world.run("a", "get", key, code=3 if told.returncode else 0)
        if world.run("small/c", "join", world.url, code=(0, 1)).returncode:
            world.run("small/c", "scan", "--offline", code=(1, 9))
        world.run("a", "export", "-o", "small/out.jsonl", code=1)
        assert not list((world.folder / "small").glob("*out*"))
        (world.folder / "small/filler").unlink()
        world.run("small/c", "join", world.url)
        assert len({world.run(name, "export").stdout for name in ("a", "small/b", "small/c")}) == 1


@large_only
@pytest.mark.parametrize("loss", ["head deleted", "head garbled", "head emptied", "everything deleted"])
@pytest.mark.parametrize("has_spare", [False, True])
def test_recover_keeps_what_a_checkout_holds(world, loss, has_spare):
    world.run("a", "import", "-", stdin=lines_of(15_000))
    world.run("behind", "join", world.url)
    world.run("a", "put", "k", 1)
    world.run("ahead", "join", world.url)
    before = objects(world)
    world.run("ahead", "put", "left out", 1)
    for key in objects(world).keys() - before.keys() if not has_spare else ():
        world.store.delete(key)
    is_kept = has_spare and loss != "everything deleted"
    truth, head = world.run("ahead" if is_kept else "a", "export", "--offline").stdout, f"{world.url}/head"
    for key in {"head deleted": [head], "everything deleted": objects(world)}.get(loss, []):
        world.store.delete(key)
    if loss in ("head garbled", "head emptied"):
        world.store.write(head, world.store.read(head)[::-1] if loss == "head garbled" else b"")
    world.run("behind", "--timeout", 1, "get", "k", code=7)
    if loss != "everything deleted":
        world.run("new", "--timeout", 3, "init", world.url, code=(7, 10))
    world.run("a", "recover", code=2)
    world.run("a", "recover", "--yes")
    world.run("new", "join", world.url)
    assert {world.run(name, "export").stdout for name in ("a", "behind", "new")} == {truth}
    if is_kept:
        assert world.run("ahead", "export").stdout == truth
    else:
        world.run("ahead", "get", "k", code=10)
        assert world.one("ahead", "status", code=10)["state"] == "diverged"
        world.run("ahead", "get", "left out", "--offline", code=10)
    assert "left out" in str(world.run("ahead", "export", "--offline").stdout)
    assert world.one("behind", "put", "k", 2, "--if-version", 2)["commit"] > 10**9
    world.run("new", "verify", "--bucket")


@large_only
def test_a_damaged_bucket_is_repaired_as_the_manual_says(world):
    world.run("old", "join", world.url)
    world.run("a", "import", "-", stdin=lines_of(15_000))
    for key, body in objects(world).items():
        if "/parts/" in key:
            world.store.write(key, body[:-9] + bytes(9))
    world.run("a", "--timeout", 3, "verify", "--bucket", code=1)
    world.run("b", "--timeout", 3, "join", world.url, code=(1, 7))
    world.run("b", "scan", code=9)
    world.run("old", "--timeout", 3, "scan", code=(1, 7))
    for words in ["snapshot --full", "gc --keep-history 0 --yes", "verify --bucket"]:
        world.run("a", *words.split())
    world.run("b", "join", world.url)
    assert world.run("b", "export").stdout == world.run("old", "export").stdout == lines_of(15_000)
    assert json.loads(world.run("a", "--json", "watch", "--from", 1, code=1).stderr)["error"] == "HistoryGone"


@large_only
def test_a_cut_off_holder_stops_before_its_ttl_and_staleness_is_bounded(world):
    with bucketlog.open(world.folder / "a", max_staleness=1, timeout=1) as db:
        with pytest.raises(bucketlog.LeaseLost), db.lease("n", ttl=3) as lease:
            world.store.set_faults([Fault("hang")])
            time.sleep(3)
            assert lease.is_lost
            with pytest.raises(bucketlog.LeaseLost):
                db.put("late", 1)
        with pytest.raises(bucketlog.Unavailable):
            db.get("k")
    with bucketlog.open(world.folder / "a", max_staleness=None) as db:
        assert not db.get("late").exists


def test_a_crowd_of_dead_transactions_costs_one_turn(world):
    """Each used to hold up the key for a turn of its own, so a crowd's death stalled it far past any timeout."""
    script = (
        "import bucketlog, sys, threading, time\n"
        "db = bucketlog.open(sys.argv[1])\n"
        "def count():\n"
        "    while True: db.transact(lambda tx: (tx.add('n', 1), time.sleep(0.05)))\n"
        "for _ in range(12): threading.Thread(target=count).start()"
    )

    def tickets(db):
        """For each commit, whether each ticket that it changed was removed."""
        commits = db.log(after=0, system=True)
        return [[x.deleted for x in commit.system_changes if "turns/" in x.key] for commit in commits]

    with bucketlog.open(world.folder / "a", max_staleness=0) as db:
        crowd = world.start([sys.executable, "-c", script, world.folder / "a"])
        until(lambda: sum(-1 if is_removed else 1 for commit in tickets(db) for is_removed in commit) >= 8)
        send(crowd, signal.SIGKILL)
        crowd.wait()
        killed_at = db.sync().commit
        db.transact(lambda tx: tx.add("n", 1))
        removals = [commit for commit in tickets(db)[killed_at:] if any(commit)]
    assert len(removals) <= 3  # one that was on its way at the kill, the dead tickets, and our own


def test_a_listing_that_never_advances_is_given_up(world):
    world.store.set_faults([Fault("empty_page")])
    world.run("b", "--timeout", 0.5, "init", world.url, code=7)


@large_only
@pytest.mark.parametrize("loss", ["deleted", "rolled back"])
@pytest.mark.parametrize("rescuer", [0, 1, 2])
def test_a_recovery_under_load_loses_no_write_silently(world, loss, rescuer):
    """A checkout whose saved write is left out must say that it has diverged."""
    saved, is_over = {number: {} for number in range(6)}, threading.Event()

    def write(number):
        with bucketlog.open(world.folder / str(number), timeout=2) as db:
            while not is_over.wait(0.02 * number):
                key = f"{number}/{time.monotonic()}"
                with contextlib.suppress(bucketlog.Error):
                    saved[number][key] = db.put(key, 1).commit

    for number in saved:
        bucketlog.join(world.url, world.folder / str(number))
    threads = [threading.Thread(target=write, args=[number]) for number in saved]
    holder = world.start_command("a", "lock", "n", "--ttl", 3, "--", "sh", "-c", "echo held; sleep 100")
    holder.stdout.readline()
    for thread in threads:
        thread.start()
    try:
        until(lambda: all(saved.values()))
        head, counts = world.store.read(f"{world.url}/head"), [len(keys) for keys in saved.values()]
        until(lambda: all(len(saved[number]) > count + 3 for number, count in enumerate(counts[:3])))
        world.store.delete(f"{world.url}/head") if loss == "deleted" else world.store.write(f"{world.url}/head", head)
        time.sleep(1)
        # A writer that was behind may have gone on from the rolled-back head.
        world.run(str(rescuer), "recover", "--yes", *["--discard"] * (loss == "rolled back"))
        until(lambda: max(list(saved[rescuer].values())) > 10**9)
    finally:
        is_over.set()
        for thread in threads:
            thread.join()
    assert holder.wait(30) == 6
    world.run("new", "join", world.url)
    kept = {record["key"]: record["version"] for record in world.lines("new", "scan")}
    assert saved[rescuer].items() <= kept.items()
    for number, writes in saved.items():
        world.run(str(number), "sync", code=(0, 10) if writes.items() <= kept.items() else 10)


@large_only
@pytest.mark.parametrize(("number", "code"), [(signal.SIGINT, 130), (signal.SIGTERM, 143)])
def test_an_interrupted_write_can_be_settled(world, number, code):
    world.store.set_faults([Fault("hold", method="PUT", count=1)])
    writer = world.start_command("a", "put", "k", 1, "--json")
    world.store.wait_until_held()
    send(writer, number)
    assert writer.wait(60) == code
    [id] = json.loads(writer.stderr.readlines()[-1])["ids"]
    world.run("a", "outcome", id, code=3)
    world.store.release()
    world.run("a", "get", "k", code=3)


@large_only
def test_every_kind_of_write_is_fenced(world):
    """With the environment of a child whose lease has ended."""
    lines = world.run("a", "lock", "n", "--", "env").stdout.splitlines()
    fences = dict(line.split("=", 1) for line in lines if line.startswith("BUCKETLOG_"))
    world.run("a", "job", "submit", "j", "--id", "j")
    before = world.one("a", "put", "k", 1)["commit"]
    for words in ["put k 2", "del k", "del k --prefix", "job submit j", "job cancel j", "rewind --to 0 --yes"]:
        world.run("a", *words.split(), code=6, **fences)
    for count in (1, 20_000):
        world.run("a", "import", "-", stdin=lines_of(count), code=6, **fences)
    script = "import bucketlog as b\ntry: b.open().transact(lambda tx: tx.put('k', 2))\nexcept b.LeaseLost: exit(6)"
    assert world.start([sys.executable, "-c", script], fences, cwd=world.folder / "a").wait(60) == 6
    assert world.one("a", "sync")["commit"] == before


@pytest.mark.parametrize("name", ["leases", "inbox", "lineages"])
def test_collection_spares_a_store_nested_under_one_of_its_folders(world, name):
    inner = f"{world.url}/{name}"
    bucketlog.init(inner, world.folder / "inner")
    with bucketlog.open(world.folder / "inner", follow=False) as db:
        db.put("k", 1)
        db.snapshot()
    before = world.store.list(f"{inner}/lineages/")
    world.store.set_clock_offset(600)  # past the life of a post
    with bucketlog.open(world.folder / "a", follow=False) as db:
        for number in range(3):
            db.put("k", number)
            db.snapshot()
        assert db.gc(keep_history=0).objects
    assert world.store.list(f"{inner}/lineages/") == before != []


def test_a_write_called_just_after_a_rewind_is_saved(world):
    bucketlog.join(world.url, world.folder / "b")
    with bucketlog.open(world.folder / "a", follow=False) as a, bucketlog.open(world.folder / "b", follow=False) as b:
        for _ in range(8):
            a.put("k", 1)
            lineage = b.rewind(0).lineage
            assert (a.commit(add={"n": 1}).lineage, a.get("n").value) == (lineage, 1)
