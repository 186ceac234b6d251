"""Storms for writers that lag behind the log, that wait in line in a large crowd, and whose values are large."""

import asyncio
import json
import os
import signal
import sys
import threading
import time
import uuid

from promise_check.crowd import Crowd, Writer
from promise_check.drivers import TIMEOUT_S, Async, Blocking, Command, effects
from promise_check.storm import Storm
from promise_check.world import send

import bucketlog
from bucketlog.checkout import noted_ids
from bucketlog_lab.store import Fault

MODULE = "promise_check.strains"


class Lag(Crowd):
    """Large replies reach the far members slowly, in spells, so they are told their verdicts by answers."""

    client_module, least_writers = MODULE, 0
    strikes = ("unanswered", "kill", "pause", "unanswered", "nap", "hang_reply")
    roles = (
        "upkeep",
        "load",
        "load",
        "load",
        "load",
        "load",
        "far",
        "far",
        "far",
        "far-holder",
        "far-runner",
        "holder",
    )

    def __init__(self, world, seed):
        super().__init__(world, seed)
        self.slow = []

    def cast(self, number):
        return self.roles[number % len(self.roles)], f"member-{number}"

    def _set_faults(self, faults):
        super()._set_faults([*self.slow, *faults])

    def _calm(self):
        self.slow = []
        return super()._calm()

    def _harm(self, victim, kind, now):
        far = [member for member in self.members if member.role.startswith("far")]
        if self.random.random() < 0.3:
            self.random.choice(far).restart("same")
        slow = [member for member in far if self.random.random() < 0.8]
        self.slow = [Fault("drip_body", "GET", client=member.site, per_second=20_000) for member in slow]
        if kind == "unanswered":
            self.cut_off = [Fault("hang", "PUT", f"{self.world.url}/inbox/answers/", victim.site)]
            self._set_faults([])
            time.sleep(1)
            self.done["answers that a killed combiner owed"] += self.world.store.fired()[-1]
        super()._harm(victim, "kill" if kind == "unanswered" else kind, now)


class Line(Crowd):
    """Some members have more writes under way than a writer in a crowd may post."""

    client_module = MODULE
    strikes = ("starve", "kill", "pause", "nap", "starve", "outage")

    def cast(self, number):
        return "many" if number % 30 == 7 else super().cast(number)[0], f"member-{number}"

    def _harm(self, victim, kind, now):
        super()._harm(victim, kind, now)
        while kind == "starve" and time.monotonic() < now + 4:
            send(victim.process, signal.SIGSTOP)
            time.sleep(0.15)
            send(victim.process, signal.SIGCONT)
            time.sleep(0.015)


class Heft(Storm):
    client_module = MODULE

    def cast(self, number):
        return ["upkeep", "hefty", "huge", "reader", "reader"][number % 5], f"member-{number}"

    def _draw_fault(self):
        return Crowd._draw_fault(self)

    def _strike(self, has_small_disk):
        if self.random.random() < 0.25:
            super()._strike(has_small_disk)


class Strained(Writer):
    job_share = 0.003

    def put_random(self, driver, size, keys=1):
        id = uuid.uuid4().hex
        put = {f"big/{self.about['role']}/{n}": os.urandom(size // 2).hex() for n in range(keys)} | {self.key(): id}
        txn = {"put": put, "add": {"sum": 1}, "message": id}
        with self.calling("write", id, txn=txn) as answer:
            answer.update(driver.write(**txn))
        return self.random.choice(list(put))

    def write_ahead(self, driver, *others):
        """It seldom reads, since a read waits for the copy. Then it reads through any handle or process."""
        if self.doubts and self.random.random() < 0.3:
            return self.settle(driver)
        with self.writing() as (txn, answer):
            answer.update(driver.write(**txn))
            answer["was_ahead"] = driver.db.position.commit < answer["commit"]
        if self.random.random() < 0.25:
            reader = self.random.choice([driver, *others])
            threading.Thread(target=self.read, args=[reader, "get", self.key()], daemon=True).start()

    async def write_impatiently(self, db):
        with self.writing() as (txn, answer):
            try:
                async with asyncio.timeout(self.random.choice([0.05, 0.5, 2, None, None, None])):
                    answer.update(effects(await db.commit(**txn)))
            except TimeoutError as error:
                if ids := noted_ids(error.__cause__):
                    raise bucketlog.OutcomeUnknown("interrupted", *ids) from None
                raise bucketlog.Unavailable("interrupted") from None

    def write_many(self, driver):
        async def flood():
            await asyncio.gather(*(self.write_impatiently(driver.db) for _ in range(150)))

        for _ in range(2):
            driver._wait(flood)
        del self.doubts[5:]
        while self.doubts and not (self.folder / "calm").exists():
            self.settle(driver)

    def write_large(self, driver, size, keys, rest_s):
        self.read(driver, "get", self.put_random(driver, size, keys))
        time.sleep(rest_s)

    def read_large(self, driver):
        self.read(driver, "get", f"big/{self.random.choice(['hefty', 'huge'])}/{self.random.randrange(3)}")
        if self.random.random() < 0.03:
            self.write(driver)

    def live(self, url, role):
        if role in ("upkeep", "holder", "breaker", "runner", "writer") and not self.about["is_harmed"]:
            return super().live(url, role)
        while not self.join(url):
            time.sleep(0.2)
        staleness = self.about["staleness"]
        if role.startswith("far"):
            staleness = self.about["staleness"] = self.random.choice([None, None, 1, 3])
            self.job_share = 0.1
        driver = (Async if role == "many" else Blocking)(self.path, staleness)
        if role != "many":
            threading.Thread(target=self.repeat, args=[self.announce_combining, driver], daemon=True).start()
        if role == "far-runner":
            threading.Thread(target=self.run_jobs, args=[driver], daemon=True).start()
        if role in ("far", "far-runner"):
            self.repeat(self.write_ahead, driver, Blocking(self.path, staleness), Command(self.path, staleness))
        actions = {
            "load": (self.put_random, driver, 3000),
            "far-holder": (self.hold, driver),
            "many": (self.write_many, driver),
            "hefty": (self.write_large, driver, 40_000, 1, 0),
            "huge": (self.write_large, driver, 900_000, 20, 2 * TIMEOUT_S),
            "upkeep": (self.keep_house, driver),
        }
        self.repeat(*actions.get(role, (self.read_large, driver)))
        self.finish(driver)


if __name__ == "__main__":
    path, url, role, staleness, is_harmed, keep = json.loads(sys.argv[3])
    Strained(sys.argv[2], path, role=role, staleness=staleness, is_harmed=is_harmed, keep=keep).live(url, role)
    os._exit(0)
