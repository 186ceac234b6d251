"""Runs client processes while the store, the processes and their disks fail, and gathers what they recorded."""

import collections
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import msgspec
from promise_check.audit import Audit
from promise_check.client import Client
from promise_check.drivers import TTL_S, Blocking
from promise_check.world import COMMAND, fill, send, small_disk

import bucketlog
from bucketlog_lab.store import Fault

# Every documented fault but the two that break the stated assumption that conditions are enforced.
FAULTS = [
    "denied",
    "missing",
    "no_bucket",
    "conflict",
    "internal",
    "slow_down",
    "request_timeout",
    "expired_token",
    "wrong_region",
    "rate_limit",
    "html_200",
    "html_404",
    "outage",
    "hang",
    "lost_reply",
    "applied_500",
    "hang_reply",
    "late_write",
    "latency",
    "hold",
    "hold_reply",
    "cut_body",
    "corrupt_body",
    "drip_body",
    "short_page",
    "empty_page",
    "denied_if_missing",
]
ROLES = ["upkeep", "async", "command", "runner", "work", "blocking", "async", "blocking"]
SITES = ["north", "south", "east"]


class Member:
    def __init__(self, storm, number):
        self.storm, self.number = storm, number
        self.role, self.site = storm.cast(number)
        self.path = storm.folder / ("small" if number == 5 else "") / f"member-{number}"
        self.staleness = 0 if self.role == "upkeep" else storm.random.choice(storm.stalenesses)
        self.keep = storm.kept_by(number)
        self.is_harmed, self.wakes_at, self.backup = False, None, None
        self.starts = itertools.count()
        self.start()

    def start(self):
        world, folder = self.storm.world, self.storm.folder
        self.path.mkdir(exist_ok=True)
        if self.role == "work":
            self.storm.define_jobs(self.path)
            script = 'until "$0" join "$1" $3; do sleep 1; done; until "$0" work -j 2 --ttl "$2"; do sleep 1; done'
            options = [] if self.keep is None else ["--on-demand", *(f"--keep={prefix}" for prefix in self.keep)]
            argv = ["sh", "-c", script, COMMAND, world.url, self.storm.ttl_s]
            argv.append(" ".join(options + ["--set-aside"] * self.is_harmed))
        else:
            settings = json.dumps([str(self.path), world.url, self.role, self.staleness, self.is_harmed, self.keep])
            argv = [sys.executable, "-m", self.storm.client_module, "member", folder, settings]
        environ = {"AWS_ACCESS_KEY_ID": self.site} if world.store else {}
        environ["CLIENT_SEED"] = f"{self.storm.seed} {self.number} {next(self.starts)}"
        if self.number % 2:
            environ["BUCKETLOG_CACHE"] = str(folder / "cache")
        environ |= self.storm.environ_of(self)
        with open(folder / f"member-{self.number}.log", "a") as log:
            self.process = world.start(argv, environ, cwd=self.path, stdout=log, stderr=log)
        self.wakes_at = None

    def _copy(self, source):
        target = self.path.with_name(f"member-{self.number}-{self.storm.random.getrandbits(32):x}")
        subprocess.run(["cp", "-r", source, target], capture_output=True)
        return target

    def restart(self, disk):
        send(self.process, signal.SIGKILL)
        self.process.wait()
        draw = self.storm.random
        if disk == "old":
            self.path, self.backup = self.backup or self.path, self._copy(self.path)
        elif disk == "empty":
            self.path = self.path.with_name(f"member-{self.number}-{draw.getrandbits(32):x}")
        elif disk == "cloned":
            # Copied while its owner runs, so it may be torn.
            self.path, self.is_harmed = self._copy(draw.choice(self.storm.members).path), True
        elif disk == "damaged":
            self.path, self.is_harmed = self._copy(self.path), True
            if files := [file for file in self.path.glob(".bucketlog/s*/**/*") if file.is_file()]:
                damage(draw.choice(files), draw)
        self.start()


def damage(file, draw):
    content = bytearray(file.read_bytes())
    how = draw.choice(["flip", "flip", "cut", "remove"])
    if how == "remove" or not content:
        file.unlink()
    elif how == "cut":
        file.write_bytes(content[: len(content) // 2])
    else:
        for _ in range(5):
            content[draw.randrange(len(content))] ^= 1 << draw.randrange(8)
        file.write_bytes(content)


def recorded_calls(folder):
    calls = {}
    for file in (folder / "events").iterdir():
        for line in file.read_text().split("\n")[:-1]:
            event = json.loads(line)
            calls.setdefault(event["id"], {}).update(event)
    return list(calls.values())


class Storm:
    client_module = "promise_check.client"
    stalenesses = 0, 0, 1, None
    judge, ttl_s = Audit, TTL_S

    def __init__(self, world, seed):
        self.world, self.folder, self.random = world, world.folder, random.Random(seed)
        self.seed, self.home = seed, world.url
        self.done, self.faults, self.kinds, self.members = collections.Counter(), [], [], []
        world.environ["PYTHONPATH"] = str(Path(__file__).parents[1])
        (self.folder / "events").mkdir()
        (self.folder / "archived").write_text("0")

    def cast(self, number):
        """A member's role, and the access key by which faults single it out."""
        return ROLES[number % len(ROLES)] if number % len(ROLES) or not number else "command", SITES[number % 3]

    def kept_by(self, number):
        """The prefixes of a member that joins on demand, or None for a full one."""

    def environ_of(self, member):
        return {}

    def define_jobs(self, path):
        command = json.dumps([sys.executable, "-m", "promise_check.client", "job", str(self.folder)])
        (path / "bucketlog.toml").write_text(
            f"[jobs.child]\ncommand = {command}\n[jobs.once]\ncommand = {command}\nattempts = 1\n"
        )

    def _set_faults(self, faults):
        for fault, count in zip(self.faults, self.world.store.fired(), strict=True):
            self.done[f"fault {fault.kind}"] += count
        self.faults = faults
        self.world.store.set_faults(faults)

    def _draw_faults(self):
        return [self._draw_fault() for _ in range(self.random.randrange(4))]

    def _draw_fault(self):
        draw = self.random
        self.kinds = self.kinds or draw.sample(FAULTS, len(FAULTS))
        kind = self.kinds.pop()
        site = draw.choice([None, *SITES])
        return Fault(
            kind,
            client=site,
            method=draw.choice([None, None, "PUT"]) if "body" not in kind and "page" not in kind else None,
            probability=draw.choice([0.1, 0.5, 1.0] if site else [0.03, 0.1, 0.3]),
            seconds=draw.choice([0.3, 2, 5]),
            per_second=3 if kind == "rate_limit" else 4000,
        )

    def disk_for(self, member):
        """On which it starts again, or None to spare it."""
        disk = self.random.choice(["same", "old", "empty", "cloned", "damaged"])
        return "same" if member.number == 5 else disk

    def _strike(self, has_small_disk):
        draw, member = self.random.random(), self.random.choice(self.members)
        if draw < 0.3 and member.wakes_at is None:
            send(member.process, signal.SIGSTOP)
            member.wakes_at = time.monotonic() + self.ttl_s + self.random.random() * 4
            self.done["paused"] += 1
        elif draw < 0.65:
            if disk := self.disk_for(member):
                member.restart(disk)
                self.done[f"killed, {disk} disk"] += 1
        elif draw < 0.68 and self.world.store:
            self._set_faults([])
            self.world.store.kill()
            time.sleep(self.random.random())
            self.world.store.restart()
            self.done["store killed"] += 1
        elif draw < 0.8 and has_small_disk:
            if (self.folder / "small/filler").exists():
                (self.folder / "small/filler").unlink()
            else:
                fill(self.folder / "small")
                self.done["disk filled"] += 1

    def create(self):
        bucketlog.init(self.world.url, self.folder / "first")

    def is_finished(self):
        """Once its time is up."""
        return True

    def run(self, members, seconds):
        self.create()
        with small_disk(self.folder / "small", 64) as has_small_disk:
            self.members = [Member(self, number) for number in range(members)]
            end, next_faults = time.monotonic() + seconds, time.monotonic() + 2
            while (now := time.monotonic()) < end or not self.is_finished():
                time.sleep(self.random.uniform(0.3, 1) * min(1, 16 / members))
                self._strike(has_small_disk)
                if self.world.store and now > next_faults:
                    self._set_faults(self._draw_faults())
                    next_faults = now + self.random.uniform(1, 5)
                for member in self.members:
                    if member.wakes_at and member.wakes_at < now:
                        send(member.process, signal.SIGCONT)
                        member.wakes_at = None
            stuck = self._calm()
        jobs = self._finish_jobs()
        stuck += [f"{log.name} has a traceback" for log in self.folder.glob("*.log") if "Traceback" in log.read_text()]
        return recorded_calls(self.folder), jobs, stuck

    def _calm(self):
        if self.world.store:
            self._set_faults([])
        (self.folder / "small/filler").unlink(missing_ok=True)
        (self.folder / "calm").touch()
        for member in self.members:
            send(member.process, signal.SIGCONT)
        stuck, deadline = [], time.monotonic() + 60
        for member in sorted(self.members, key=lambda member: member.role == "work"):
            try:
                if member.role != "work" and member.process.wait(max(0, deadline - time.monotonic())):
                    stuck.append(f"{member.path} exited with {member.process.returncode}")
            except subprocess.TimeoutExpired:
                stuck.append(f"{member.path} ({member.role}) never wrote and read again")
            send(member.process, signal.SIGKILL)
        return stuck

    def _finish_jobs(self):
        """Every checkout is lost. A new one finishes the jobs, and must hold every saved write."""
        shutil.rmtree(self.folder / "first")
        path = self.folder / "last"
        bucketlog.join(self.world.url, path)
        self.define_jobs(path)
        client, driver = Client(self.folder, path, role="last", staleness=0, is_harmed=False), Blocking(path, 0)
        with driver.db as db:
            inline = {"inline": lambda job: client.run_job(job.id, job.generation, driver)}
            db.work(inline, ttl=10, concurrency=8, until_idle=True)
            jobs = msgspec.to_builtins(db.jobs.list())
            assert client.read(driver, "scan", "")
            assert client.archive(driver)
            assert not db.verify(bucket=True).repaired
        return jobs
