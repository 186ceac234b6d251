"""Storms of narrow laptops, runners and every interface, in a store with channels, rules, hooks and a trigger."""

import os
import shutil
import signal
import time
from pathlib import Path

import msgspec
from promise_check import team_settings as settings
from promise_check.mirrored import MirroredStorm
from promise_check.storm import Storm
from promise_check.team_audit import TeamAudit
from promise_check.team_client import TeamClient
from promise_check.team_drivers import Blocking
from promise_check.team_settings import FREEZES, TEAMS
from promise_check.world import COMMAND, send, until

import bucketlog
from bucketlog_lab.store import Fault, SiteLink

COMBINERS_HARMS = ["kill", "pause", "starve", "outage", "hang_reply"]
MISLEADING = ["missing", "slow_down", "lost_reply", "applied_500", "late_write"]


class TeamStorm(Storm):
    client_module, judge, ttl_s = "promise_check.team_client", TeamAudit, 6
    roles = (
        *("upkeep", "noise", "blocking", "async", "command", "node", "node", "work", "work", "work", "work"),
        *("laptop", "async laptop") * 4,
        *("watcher",) * 2,
    )
    vandal, broken = 2, 7  # members' numbers
    stalenesses = 0, 0, 1, 3
    strike_share, combiner_every_s, quiet_s = 0.6, 8, 15
    timeout_s, submit_every_s, noise_every_s, has_rewinds = 3, 0.7, 0.3, False

    def __init__(self, world, seed):
        super().__init__(world, seed)
        world.environ["PATH"] = f"{Path(COMMAND).parent}{os.pathsep}{world.environ['PATH']}"
        self.combiner_due_at, self.combiners_harms, self.cut_off = time.monotonic() + self.quiet_s, [], []

    def cast(self, number):
        return self.roles[number], f"member-{number}"

    def kept_by(self, number):
        role = self.roles[number]
        if role in ("laptop", "async laptop", "watcher", "crowd"):
            return [TEAMS[number % 5], "flags/", *[TEAMS[6]] * (number % 4 == 0)]
        return [] if role == "work" and number % 2 else None

    def environ_of(self, member):
        author = {self.vandal: settings.VANDAL, self.broken: settings.BROKEN}.get(member.number, member.site)
        terms = {"SUBMIT_EVERY_S": str(self.submit_every_s), "NOISE_EVERY_S": str(self.noise_every_s)}
        terms |= {"CLIENT_TIMEOUT_S": str(self.timeout_s), "REWINDS": "1" * self.has_rewinds}
        # A laptop is never narrow on a machine where another checkout follows the whole log.
        return {"BUCKETLOG_AUTHOR": author, **terms, **({"BUCKETLOG_CACHE": "off"} if member.keep else {})}

    def define_jobs(self, path):
        settings.define(path, self.folder)

    def create(self):
        super().create()
        self.define_jobs(self.folder / "first")
        self.world.run("first", "apply", "--yes")

    def _draw_fault(self):
        fault, draw = super()._draw_fault(), self.random
        if draw.random() < 0.4:
            return Fault(draw.choice(MISLEADING), probability=draw.choice([0.02, 0.1]), seconds=2)
        return msgspec.structs.replace(fault, client=fault.client and draw.choice(self.members).site)

    def _set_faults(self, faults):
        super()._set_faults([*faults, *self.cut_off])
        self.cut_off = []

    def _strike(self, has_small_disk):
        marks = sorted(self.folder.glob("combining-*"), key=lambda mark: mark.stat().st_mtime)
        victim = next((it for it in self.members if marks and marks[-1].name == f"combining-{it.process.pid}"), None)
        if victim and time.monotonic() > self.combiner_due_at:
            self.combiners_harms = self.combiners_harms or self.random.sample(COMBINERS_HARMS, len(COMBINERS_HARMS))
            self._harm_combiner(victim, self.combiners_harms.pop())
            self.combiner_due_at = time.monotonic() + self.combiner_every_s
        elif self.random.random() < self.strike_share:
            super()._strike(has_small_disk=False)

    def disk_for(self, member):
        """A watcher is only paused, since it follows the whole log for a minute after its feed begins."""
        return None if member.role == "watcher" else super().disk_for(member)

    def _harm_combiner(self, victim, harm):
        self.done[f"combiner {harm}"] += 1
        began = time.monotonic()
        if harm == "kill":
            victim.restart(self.random.choice(["same", "old", "empty"]))
        elif harm == "pause":
            send(victim.process, signal.SIGSTOP)
            victim.wakes_at = began + self.random.uniform(0.2, 5)
        elif harm == "starve":
            while time.monotonic() < began + 4:
                send(victim.process, signal.SIGSTOP)
                time.sleep(0.15)
                send(victim.process, signal.SIGCONT)
                time.sleep(0.015)
        else:
            self.cut_off = [Fault(harm, client=victim.site)]
            self._set_faults([])

    def _finish_jobs(self):
        """Every checkout is lost. A new one finishes the jobs, and must hold every saved write and file."""
        shutil.rmtree(self.folder / "first")
        bucketlog.join(self.world.url, path := self.folder / "last")
        self.define_jobs(path)
        client, driver = TeamClient(self.folder, path, role="last", staleness=0, is_harmed=False), Blocking(path, 0)
        driver.db.close()
        with bucketlog.open(path, max_staleness=0) as driver.db:
            for freeze in FREEZES:
                assert client.set_freeze(driver, "unfreeze", freeze)
            driver.db.work(concurrency=8, until_idle=True)
            jobs = msgspec.to_builtins(driver.db.jobs.list())
            assert client.read(driver, "scan", "")
            assert client.archive(driver)
            assert not driver.db.verify(bucket=True).repaired
        return jobs


class RewoundTeams(TeamStorm):
    has_rewinds = True


class FarTeams(TeamStorm):
    """The laptops share a link that cannot carry the whole log to them all."""

    timeout_s, noise_every_s = 15, 1

    def cast(self, number):
        role, site = super().cast(number)
        return role, f"far.{site}" if self.kept_by(number) else site

    def _set_faults(self, faults):
        super()._set_faults(faults)
        self.world.store.set_links({"far": SiteLink(0.2, 250_000)})

    def _calm(self):
        self._set_faults = super()._set_faults
        self.world.store.set_links({})
        return super()._calm()


class MirroredTeams(MirroredStorm, TeamStorm):
    pass


class NarrowCrowd(TeamStorm):
    """Over a hundred narrow laptops write at the same moments, so each round owes as many answers."""

    roles = ("upkeep", "noise", "blocking", "work", *["crowd"] * 26)
    broken, strike_share, submit_every_s, stalenesses = None, 0.15, 5, (0, 3, 3)
    timeout_s, noise_every_s, quiet_s = 30, 1.5, 35  # a laptop that must settle a write follows the whole log

    def _draw_faults(self):
        return [Fault(kind, probability=0.02, seconds=2) for kind in self.random.sample(MISLEADING, 2)]


class RunnersRace(TeamStorm):
    """Nothing fails but the broken runner's checks, so nothing else may start a job twice."""

    roles = ("noise", "noise", "noise", *["work"] * 10)
    vandal, ttl_s, submit_every_s = None, 30, 0.5

    def _strike(self, has_small_disk):
        pass

    def _draw_faults(self):
        return []

    def _calm(self):
        """The jobs end first, since a kill would be a reason to start a job again."""
        (self.folder / "calm").touch()
        for member in self.members:
            if member.role != "work":
                member.process.wait(60)
        with bucketlog.open(self.folder / "first", max_staleness=0) as db:
            until(lambda: all(job.has_ended for job in db.jobs.list()), 240)
        return super()._calm()
