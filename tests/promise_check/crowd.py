"""A storm of so many writers that the combiner works as in a burst. Most of the harm is done to the combiner."""

import json
import os
import signal
import sys
import threading
import time
import uuid

from promise_check.client import Client
from promise_check.drivers import TTL_S, Blocking, place
from promise_check.storm import Storm
from promise_check.world import send

import bucketlog
from bucketlog.protocol.head import HeadBytes
from bucketlog_lab.store import Fault

STRIKES = ["kill", "pause", "nap", "outage", "hang_reply", "store"]
KINDS = ["slow_down", "internal", "lost_reply", "applied_500", "late_write", "short_page", "empty_page", "missing"]


class Crowd(Storm):
    client_module = "promise_check.crowd"
    strikes, least_writers = STRIKES, 40

    def __init__(self, world, seed):
        super().__init__(world, seed)
        self.notes = Client(self.folder, "", role="observer")
        self.strikes_at, self.cut_off = 0, []

    def cast(self, number):
        return ["upkeep", "holder", "holder", "breaker", "runner", "writer"][min(number, 5)], f"member-{number}"

    def _draw_fault(self):
        draw = self.random
        return Fault(draw.choice(KINDS), probability=draw.choice([0.01, 0.03, 0.1]), seconds=draw.choice([0.3, 2]))

    def _set_faults(self, faults):
        super()._set_faults([*faults, *self.cut_off])

    def _calm(self):
        self.cut_off = []
        return super()._calm()

    def _finish_jobs(self):
        """The crowd's last combiners died one after another, so the next write may take longer than `TIMEOUT_S`."""
        with bucketlog.open(self.folder / "first") as db:
            db.sync()
            began, id = time.monotonic(), uuid.uuid4().hex
            with self.notes.calling("write", id, txn={"put": {"after": id}}) as answer:
                answer.update(place(db.put("after", id, message=id)))
            assert answer
            self.done["ms to write after the crowd"] = round(1000 * (time.monotonic() - began))
        return super()._finish_jobs()

    def _combiner(self):
        marks = sorted(self.folder.glob("combining-*"), key=lambda mark: mark.stat().st_mtime)
        return next((it for it in self.members if marks and marks[-1].name == f"combining-{it.process.pid}"), None)

    def _strike(self, has_small_disk):
        store, now = self.world.store, time.monotonic()
        # This and `is_combining` are the only looks inside. They aim the harm, and the judge uses neither.
        writers = HeadBytes(store.read(f"{self.world.url}/head")).whole().combining.crowd
        self.notes.note(id=uuid.uuid4().hex, op="crowd", called=now, writers=writers)
        self.done["looks at a crowd" if writers >= 40 else "looks at no crowd"] += 1
        if now < self.strikes_at or writers < self.least_writers or not (victim := self._combiner()):
            return
        self.strikes_at = now + self.random.uniform(2, 5)
        self.kinds = self.kinds or self.random.sample(self.strikes, len(self.strikes))
        self.done[f"strike {(kind := self.kinds.pop())}"] += 1
        self.notes.note(id=uuid.uuid4().hex, op="strike", called=now, kind=kind)
        self._harm(victim, kind, now)

    def _harm(self, victim, kind, now):
        self.cut_off = [Fault(kind, client=victim.site)] if kind in ("outage", "hang_reply") else []
        self._set_faults([])
        if kind == "kill":
            victim.restart(self.random.choice(["same", "empty"]))
        elif kind in ("pause", "nap"):
            send(victim.process, signal.SIGSTOP)
            victim.wakes_at = now + self.random.random() + (TTL_S if kind == "pause" else 0.2)
        elif kind == "store":
            self.world.store.restart()


class Writer(Client):
    def key(self):
        return f"k/{self.random.randrange(3)}é"

    def write(self, driver):
        """Besides the hot keys, it swaps one that nobody else writes, where a conflict would have no cause."""
        if self.doubts:
            self.settle(driver)
        elif self.random.random() < 0.4:
            id, own = uuid.uuid4().hex, f"own/{self.name}"
            txn = {"put": {own: id}, "expect": {own: self.versions.get(own, 0)}, "add": {"sum": 1}, "message": id}
            with self.calling("write", id, txn=txn) as answer:
                answer.update(driver.write(**txn))
                self.versions[own] = answer["commit"]
            if not answer:
                self.read(driver, "get", own)
        else:
            self.read(driver, "get", self.key())
            with self.writing() as (txn, answer):
                answer.update(driver.write(**txn))

    def keep_house(self, driver):
        with self.calling("snapshot"):
            driver.db.snapshot()
        if self.archive(driver):
            with self.calling("gc") as answer:
                answer["objects"] = driver.db.gc(keep_history=4).objects
        self.upkeep(driver)

    def hold(self, driver):
        with self.calling("hold"):
            driver.hold("lock", self)

    def break_lease(self, driver):
        with self.calling("break", id := uuid.uuid4().hex) as answer:
            if lease := driver.db.break_lease("lock", message=id):
                answer["broke"] = [lease.name, lease.generation]
        time.sleep(2 * TTL_S)

    def announce_combining(self, driver):
        if driver.db._inner.is_combining:
            (self.folder / f"combining-{os.getpid()}").touch()

    def live(self, url, role):
        while not self.join(url):
            time.sleep(0.2)
        driver = Blocking(self.path, self.about["staleness"])
        threading.Thread(target=self.repeat, args=[self.announce_combining, driver], daemon=True).start()
        if role == "runner":
            threading.Thread(target=self.run_jobs, args=[driver], daemon=True).start()
        actions = {"upkeep": self.keep_house, "holder": self.hold, "breaker": self.break_lease}
        self.repeat(actions.get(role, self.write), driver)
        self.finish(driver)


if __name__ == "__main__":
    path, url, role, staleness, is_harmed, keep = json.loads(sys.argv[3])
    Writer(sys.argv[2], path, role=role, staleness=staleness, is_harmed=is_harmed, keep=keep).live(url, role)
    os._exit(0)
