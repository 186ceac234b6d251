"""One client process. It records each call before making it, and each answer after, so a kill hides nothing."""

import contextlib
import json
import os
import random
import re
import sys
import threading
import time
import traceback
import uuid
from pathlib import Path
from zlib import crc32

from promise_check.drivers import TIMEOUT_S, Async, Blocking, Command, CommandError, place, shown

import bucketlog
from bucketlog.leases.fencing.blocks import losses

PADDING = "".join(random.Random(0).choices("abcdefghij", k=30_000))
LONG_TEXT = re.compile(r'(?<=")[0-9a-j]{500,}')  # recorded as its checksum


class Client:
    job_share = 0.04  # of writes

    def __init__(self, folder, path, **about):
        self.folder, self.path, self.name = Path(folder), path, uuid.uuid4().hex[:10]
        self.about = {"client": self.name, "path": str(path), **about}
        self.file = os.open(self.folder / "events" / self.name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.random = random.Random(f"{os.getenv('CLIENT_SEED')} {os.getenv('BUCKETLOG_GENERATION')}")
        self.versions, self.doubts, self.latest = {}, [], 0

    def note(self, **event):
        os.write(self.file, (LONG_TEXT.sub(lambda it: f"{crc32(it[0].encode()):x}", json.dumps(event)) + "\n").encode())

    @contextlib.contextmanager
    def calling(self, op, id=None, **sent):
        id, answer = id or uuid.uuid4().hex, {}
        self.note(id=id, op=op, called=time.monotonic(), **self.about, **sent)
        try:
            yield answer
        except (bucketlog.Error, CommandError) as error:
            name = error.name if isinstance(error, CommandError) else type(error).__name__
            self.note(id=id, ended=time.monotonic(), error=name, text=str(error))
            if name == "OutcomeUnknown" and op in ("write", "transact"):
                self.doubts.append((id, error.id))
        except Exception:
            self.note(id=id, ended=time.monotonic(), error="Crash", text=traceback.format_exc())
        else:
            self.note(id=id, ended=time.monotonic(), answer=answer)
            self.latest = max(self.latest, answer.get("commit") or 0)

    def key(self):
        return f"k/{int(self.random.paretovariate(0.7)) % 40}é"

    @contextlib.contextmanager
    def writing(self, **sent):
        id, draw, key = uuid.uuid4().hex, self.random.random, self.key()
        txn = {"put": {key: id, f"last/{self.random.randrange(20)}": [id]}, "message": id}
        if draw() < 0.3:
            txn["expect"] = {key: self.versions.get(key, 0)}
        if draw() < 0.3:
            txn["delete"] = list({self.key()} - {key})
        if draw() < 0.5:
            txn["add"] = {"sum": self.random.randint(-5, 9)}
            if draw() < 0.3:
                txn |= {"at_least": {"sum": -20}, "at_most": {"sum": 20 + self.latest // 2}}
        if draw() < 0.2:
            txn["patch"] = {"last/patched": {self.random.choice("abc"): self.random.choice([None, id])}}
        if draw() < 0.05:
            txn["delete_prefix"] = [self.random.choice(["last/1", "last/p"])]
        if draw() < self.job_share:
            txn["submit"] = [{"name": self.random.choice(["inline", "child", "once"]), "id": id}]
        if draw() < 0.01:
            txn["put"]["bulk/0"] = [PADDING] * 10
        with self.calling("write", id, txn=txn, **sent) as answer:
            yield txn, answer

    def note_holding(self, name, generation, check=lambda: None):
        # A pause may fall on either side of the check, so it proves only that the lease was held between the two.
        before = time.monotonic()
        check()
        self.note(id=uuid.uuid4().hex, op="holding", fence=[name, generation], called=before, ended=time.monotonic())

    def run_job(self, job, generation, driver):
        self.note(id=uuid.uuid4().hex, op="start", job=job, generation=generation, called=time.monotonic())
        time.sleep(self.random.random() * 0.6)
        with self.writing(fence=[job, generation]) as (txn, answer):
            answer.update(driver.write(**txn))
        id = uuid.uuid4().hex
        txn = {"put": {f"result/{job}": generation}, "add": {"results": 1}, "message": id}
        self.note(id=id, op="result", txn=txn, fence=[job, generation], called=time.monotonic(), **self.about)
        return txn

    def read(self, driver, op, key):
        with self.calling(op, key=key) as answer:
            answer.update(getattr(driver, op)(key))
            self.versions.update({key: version for key, _, version in answer["rows"]})
        return answer

    def settle(self, driver):
        write, id = self.doubts.pop(0)
        with self.calling("outcome", write=write) as answer:
            answer.update(driver.outcome(id))

    def step(self, driver, share=1):
        draw = self.random.random() * share
        if draw < 0.35:
            with self.writing() as (txn, answer):
                answer.update(driver.write(**txn))
        elif draw < 0.55:
            self.read(driver, "get", self.key())
        elif draw < 0.8:
            self.read(driver, "scan", self.random.choice(["k/", "k/1", "t/", "sum", "last/", "bulk/1", "none"]))
        elif draw < 0.87 and hasattr(driver, "transact"):
            id, key = uuid.uuid4().hex, f"t/{self.random.randrange(12)}"
            with self.calling("transact", id, txn={"put": {key: id}}) as answer:
                answer.update(driver.transact(key, id))
        elif draw < 0.91 and self.latest:
            span = {"after": max(0, self.latest - 30), "through": self.latest}
            with self.calling("watch", **span) as answer:
                answer.update(driver.watch(**span))
        elif draw > 0.94:
            with self.calling("hold"):
                driver.hold(f"lock {self.random.randrange(3)}", self)

    def archive(self, driver):
        """Record the log so far, so that collection cannot take the evidence."""
        mark = self.folder / "archived"
        with self.calling("log") as answer:
            answer.update(driver.log(int(mark.read_text())))
        if answer.get("commits"):
            mark.with_suffix(".new").write_text(str(answer["commits"][-1][0]))
            mark.with_suffix(".new").replace(mark)
        return answer

    def upkeep(self, driver):
        id, draw = uuid.uuid4().hex, self.random.random()
        if draw < 0.25 and self.latest:
            to = max(0, self.latest - self.random.randrange(40))
            with self.calling("rewind", id, to=to) as answer:
                answer.update(place(driver.db.rewind(to, message=id)))
        elif draw < 0.5:
            put = {f"bulk/{n}": [id, PADDING] for n in range(self.random.choice([2, 60]))} | {self.key(): id}
            with self.calling("import", id, txn={"put": put}) as answer:
                answer.update(driver.load(put, id))
        elif draw < 0.6 and self.latest:
            with self.calling("past", key="k/") as answer:
                scan = driver.db.scan("k/", at=max(0, self.latest - self.random.randrange(40)))
                answer.update(shown(scan, scan))
        elif draw < 0.75:
            with self.calling("snapshot"):
                driver.db.snapshot()
        elif self.archive(driver):
            with self.calling("gc"):
                driver.db.gc(keep_history=4)
        self.read(driver, "get", "sum")
        time.sleep(0.5)

    def repeat(self, action, driver, *arguments):
        while not (self.folder / "calm").exists():
            with clear_of_losses(driver):
                action(driver, *arguments)
            time.sleep(self.random.random() * 0.1)

    def join(self, url):
        keep = self.about.get("keep")
        options = {"on_demand": keep is not None, "keep": keep or (), "timeout": TIMEOUT_S}
        with self.calling("join") as answer:
            try:
                answer.update(place(bucketlog.join(url, self.path, **options)))
            except (bucketlog.JoinRefused, bucketlog.Diverged):
                if not self.about["is_harmed"]:
                    raise
                answer.update(place(bucketlog.join(url, self.path, set_aside=True, **options)))
        return answer

    def live(self, url, role):
        driver = None
        while driver is None:
            with self.calling("open"):
                opened = {"async": Async, "command": Command}.get(role, Blocking)(self.path, self.about["staleness"])
                opened.get("sum")
                driver = opened
            if driver is None:
                self.join(url)
                time.sleep(0.2)
        if role == "runner":
            threading.Thread(target=self.run_jobs, args=[driver], daemon=True).start()
        # The last thread never waits for a lease or a turn, so the load stays up while the others do.
        shares = [1] if role == "command" else [1, 0.8]
        threads = [threading.Thread(target=self.repeat, args=[self.step, driver, share]) for share in shares]
        for thread in threads:
            thread.start()
        self.repeat(self.upkeep if role == "upkeep" else self.settle_or_step, driver)
        for thread in threads:
            thread.join()
        self.finish(driver)

    def settle_or_step(self, driver):
        (self.settle if self.doubts else self.step)(driver)

    def run_jobs(self, driver):
        while True:
            with self.calling("work"):
                driver.work(lambda job: self.run_job(job.id, job.generation, driver))
            time.sleep(0.5)

    def finish(self, driver):
        """Once the faults have stopped, the same process must write and read again."""
        while self.doubts:
            self.settle(driver)
        answer = None
        while not answer:
            with clear_of_losses(driver), self.writing() as (txn, answer):
                answer.update(driver.write(**txn))
            self.read(driver, "get", self.key())
        while not self.read(driver, "scan", ""):
            time.sleep(0.2)


def clear_of_losses(driver):
    """Wraps a step that is no part of the work under a lost lease."""
    return driver.db.unfenced() if losses and not isinstance(driver, Command) else contextlib.nullcontext()


def main(mode, folder, *arguments):
    if mode == "member":
        path, url, role, staleness, is_harmed, keep = json.loads(arguments[0])
        Client(folder, path, role=role, staleness=staleness, is_harmed=is_harmed, keep=keep).live(url, role)
        os._exit(0)
    generation = int(os.environ["BUCKETLOG_GENERATION"])
    path = arguments[0] if arguments else os.getcwd()
    client, driver = Client(folder, path, role=mode, staleness=0, is_harmed=True), Command(path, 0)
    if mode == "job":
        result = client.run_job(os.environ["BUCKETLOG_JOB_ID"], generation, driver)
        Path(os.environ["BUCKETLOG_RESULT"]).write_text(json.dumps(result))
        return
    for _ in range(2):
        client.note_holding(arguments[1], generation)
        with client.writing(fence=[arguments[1], generation]) as (txn, answer):
            answer.update(driver.write(**txn))


if __name__ == "__main__":
    main(*sys.argv[1:])
