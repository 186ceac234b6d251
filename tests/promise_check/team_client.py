"""Clients that work in teams' prefixes, under rules, with files, lines of writes, hooks and groups."""

import contextlib
import json
import os
import sys
import threading
import time
import uuid
from pathlib import Path

from promise_check import team_settings as settings
from promise_check.client import Client
from promise_check.drivers import changed, place
from promise_check.team_drivers import Async, Blocking, Command, Node, downloaded, fingerprint
from promise_check.team_settings import FREEZES, TEAMS

DRIVERS = {"async": Async, "async laptop": Async, "crowd": Async, "command": Command, "node": Node}
CONDITIONS = [["state", "==", "open"], ["labels", "has", "a"], ["owner", "missing"]]
CROWD_CHECKOUTS, PEAK_EVERY_S, SETTLING_S = 5, 4, 20


class TeamClient(Client):
    def __init__(self, folder, path, **about):
        super().__init__(folder, path, author=os.getenv("BUCKETLOG_AUTHOR"), **about)
        self.home = (about.get("keep") or [None])[0]
        self.checkout, self.frozen, self.began_at = None, list(FREEZES), time.monotonic()

    def calling(self, op, id=None, **sent):
        # This and `is_combining` are the only looks inside. They count and aim, and no rule uses them.
        return super().calling(op, id, is_narrow=bool(self.checkout and self.checkout.narrowing.is_on), **sent)

    def uneven(self, count):
        return int(self.random.paretovariate(0.7) - 1) % count

    def team(self):
        return self.home if self.home and self.random.random() < 0.75 else TEAMS[self.uneven(len(TEAMS))]

    def key(self):
        return f"{self.team()}k/{self.uneven(60)}é"

    def any_key(self):
        others = [
            f"{self.team()}issues/{self.uneven(3)}",
            f"{self.team()}count",
            "flags/on",
            f"loose/{self.uneven(90)}",
        ]
        return self.random.choice([self.key(), self.key(), *others])

    def draw_edit(self, id):
        draw, choice, key = self.random.random, self.random.choice, f"{self.team()}issues/{self.uneven(3)}"
        fields = {"by": id, "state": choice(["open", "open", "closed"]), "owner": choice([None, "me"])}
        txn = {"put": {}, "patch": {key: fields | {"priority": choice([0, 1, 2, 3] * 3 + [4])}}}
        txn |= {option: {key: {"labels": [choice("abcde")]}} for option in ("append", "remove") if draw() < 0.6}
        if draw() < 0.4:
            txn["where"] = {key: [choice(CONDITIONS)]}
        return txn | ({"exists": [key]} if draw() < 0.2 else {})

    def draw_change(self, id):
        draw, key = self.random.random, self.key()
        txn = {"put": {key: id}}
        if draw() < 0.3:
            expected = self.random.choice([key, key, self.any_key()])
            txn["expect"] = {expected: self.versions.get(expected, 0)}
        if draw() < 0.3:
            txn["delete"] = list({self.key(), f"loose/{self.uneven(90)}"} - {key})
        elif draw() < 0.3:
            txn["put"][f"loose/{self.uneven(90)}"] = id
        if draw() < 0.3:
            txn["add"] = {f"{self.team()}count": self.random.randint(-5, 9)}
        if draw() < 0.02:
            txn["put"]["flags/on"] = id
        if draw() < 0.02 and not self.home:
            txn["delete_prefix"] = [f"{self.team()}{self.random.choice(['k/1', 'issues/0'])}"]
        return txn

    @contextlib.contextmanager
    def writing(self, txn=None, **sent):
        id = uuid.uuid4().hex
        txn = (txn or (self.draw_edit if self.random.random() < 0.35 else self.draw_change)(id)) | {"message": id}
        with self.calling("write", id, txn=txn, **sent) as answer:
            yield txn, answer

    def write(self, driver, txn=None, **sent):
        with self.writing(txn, **sent) as (txn, answer):
            answer.update(driver.write(**txn))

    def write_file(self, driver):
        key, source = f"{self.team()}files/{self.uneven(4)}", Path(self.path, uuid.uuid4().hex)
        content = self.random.randbytes(self.random.choice([1, 900, 70_000, 300_000]))
        with contextlib.suppress(OSError):  # its disk may be full
            source.write_bytes(content)
            self.write(driver, {"put": {}, "files": {key: str(source)}}, files={key: fingerprint(content)})
        source.unlink(missing_ok=True)

    def read_file(self, driver):
        with self.calling("get", key=(key := f"{self.team()}files/{self.uneven(4)}")) as answer:
            answer.update(downloaded(self.path, lambda to: driver.get_file(key, to)))

    def write_in_line(self, driver):
        """All change one key. Through `serve`, a read of that key keeps its place among them."""
        line, key = uuid.uuid4().hex, self.key()

        def write(number):
            txn = {"put": {key: f"{line} {number}"}} | ({"expect": {key: 1}} if self.random.random() < 0.1 else {})
            if self.random.random() < 0.05 and not self.home:
                txn["put"]["noise/large"] = self.random.randbytes(60_000).hex().translate(LETTERS)
            with self.writing(txn, line=[line, number]) as (txn, answer):
                yield (reply := driver.start(txn))
                answer.update(reply.result())

        def read(number):
            with self.calling("get", key=key, line=[line, number]) as answer:
                yield (reply := driver.start_get(key))
                answer.update(reply.result())

        may_read = isinstance(driver, Node)
        calls = [(read if may_read and n == 2 else write)(n) for n in range(self.random.randint(2, 9))]
        for call in calls * 2:  # the first pass sends, and the second waits
            next(call, None)

    def write_and_interrupt(self, driver):
        with self.writing() as (txn, answer):
            answer.update(driver.interrupt(txn, self.random.random() * 0.5))

    def submit(self, driver):
        id, choice = uuid.uuid4().hex, self.random.choice
        job = {"name": choice(["build", "check"]), "id": id, "args": choice(["pass"] * 6 + ["fail", "trespass"])}
        if self.random.random() < 0.4:
            job |= {"group": f"group {self.uneven(4)}", "supersede": self.random.random() < 0.7}
        self.write(driver, {"put": {f"pushes/{self.uneven(9)}": id}, "submit": [job]})

    def scan(self, driver):
        self.read(driver, "scan", f"{self.home or self.team()}{self.random.choice(['', 'k/1', 'issues/', 'none'])}")

    def hold(self, driver):
        with self.calling("hold"):
            driver.hold(f"lock {self.random.randrange(2)}", self)

    def step(self, driver, share=1):
        is_full = self.home is None
        widening = 1 if is_full else 0.02  # each of those makes a laptop follow the whole log for a minute
        weights = {
            self.write: 30,
            lambda driver: self.read(driver, "get", self.any_key()): 40,
            self.scan: 15 * hasattr(driver, "scan"),
            self.write_file: 3 * widening,
            self.read_file: 4 * hasattr(driver, "get_file"),
            self.write_in_line: 5 * hasattr(driver, "start"),
            self.write_and_interrupt: 12 * widening * hasattr(driver, "interrupt"),
            self.hold: 2 * (is_full and isinstance(driver, Node)),
            lambda driver: self.read(driver, "scan", "loose/"): 2 * widening * hasattr(driver, "scan"),
        }
        self.random.choices(list(weights), weights.values())[0](driver)

    def follow(self, driver):
        """Records a live feed in spans. It leaves out the first commit, of which it cannot tell the start."""
        prefix, after, changes = self.home or self.team(), None, []
        with self.calling("feed"):
            for change in (feed := driver.db.watch(prefix)):
                after = after or change.commit
                changes += changed([change]) * (change.commit > after)
                if len(changes) > 10 and (through := feed.commit) > after:
                    with self.calling("watch", prefix=prefix, after=after, through=through) as answer:
                        answer["changes"] = [it for it in changes if it[0] <= through]
                    after, changes = through, [it for it in changes if it[0] > through]

    def make_noise(self, driver):
        """So much of the log that a team's share is worth following alone."""
        self.write(driver, {"put": {f"noise/{self.uneven(9)}": self.random.randbytes(30_000).hex().translate(LETTERS)}})
        time.sleep(float(os.environ["NOISE_EVERY_S"]))

    def submit_slowly(self, driver):
        self.submit(driver)
        time.sleep(float(os.environ["SUBMIT_EVERY_S"]))

    def set_freeze(self, driver, verb, freeze):
        with self.calling(verb, id := uuid.uuid4().hex, freeze=freeze, txn={"put": {}}) as answer:
            saved = getattr(driver.db, verb)(**freeze, message=id)
            answer.update(place(saved) if saved else {"commit": None})
        return answer

    def thaw(self, driver):
        self.frozen = [freeze for freeze in self.frozen if not self.set_freeze(driver, "unfreeze", freeze)]

    def operate(self, driver):
        draw, id = self.random.random(), uuid.uuid4().hex
        if self.frozen:
            self.thaw(driver)
        elif draw < 0.35:
            self.frozen = [self.random.choice(FREEZES)]
            self.set_freeze(driver, "freeze", self.frozen[0])
        elif draw < 0.6:
            with self.calling("revert", id, within_s=(within_s := 12)) as answer:
                since = time.time() - within_s
                reverted = driver.db.revert(author=settings.VANDAL, since=since, skip_changed=True, message=id)
                answer.update(place(reverted), skipped=reverted.skipped)
        elif draw < 0.7 and self.latest and os.getenv("REWINDS"):
            with self.calling("rewind", id, to=(to := max(1, self.latest - self.random.randrange(60)))) as answer:
                answer.update(place(driver.db.rewind(to, message=id)))
        elif draw < 0.8:
            with self.calling("snapshot"):
                driver.db.snapshot(full=draw > 0.77)
        elif self.archive(driver):
            with self.calling("gc"):
                driver.db.gc(keep_history=40)
        time.sleep(1.5)

    def write_in_peaks(self, driver):
        time.sleep(PEAK_EVERY_S - time.monotonic() % PEAK_EVERY_S)
        if time.monotonic() > self.began_at + SETTLING_S:
            (self.settle if self.doubts else self.write)(driver)
        self.read(driver, "get", self.any_key())

    def announce_combining(self, driver):
        if self.checkout.health.is_combining:
            (self.folder / f"combining-{os.getpid()}").touch()

    def live(self, url, role):
        while not self.join(url):
            time.sleep(0.2)
        driver = DRIVERS.get(role, Blocking)(self.path, self.about["staleness"])
        beside = {"watcher": [self.follow], "blocking": [self.follow], "noise": [self.submit_slowly]}.get(role, [])
        if hasattr(driver, "db"):
            self.checkout = getattr(driver.db, "_inner", driver.db)._checkout
            beside.append(self.announce_combining)
        for action in beside:
            threading.Thread(target=self.repeat, args=[action, driver], daemon=True).start()
        actions = {"upkeep": self.operate, "noise": self.make_noise, "crowd": self.write_in_peaks}
        self.repeat(actions.get(role, self.settle_or_step), driver)
        while role == "upkeep" and self.frozen:
            self.thaw(driver)
        while self.doubts:
            self.settle(driver)
        while True:  # once the faults have stopped, the same process must write and read again
            with self.writing({"put": {"finished": self.name}}) as (txn, answer):
                answer.update(driver.write(**txn))
            if answer and self.read(driver, "get", self.key()):
                return
            time.sleep(0.2)

    def do_job(self, driver):
        """Gives the result, or None to fail."""
        id, name, generation = (os.environ[f"BUCKETLOG_{it}"] for it in ("JOB_ID", "JOB_NAME", "GENERATION"))
        args, fence = json.loads(os.environ["BUCKETLOG_JOB_ARGS"]), [id, int(generation)]
        self.note(id=uuid.uuid4().hex, op="start", job=id, generation=fence[1], called=time.monotonic())
        if name == "check" and self.about["author"] == settings.BROKEN:
            return None
        txn = {"put": {f"out/{id}": fence[1]}, "add": {"out/count": 1}, "message": uuid.uuid4().hex}
        if name == "build":
            self.write(driver, {"put": {self.random.choice(["out/log", self.key()]): id}}, fence=fence, is_build=True)
            if args == "fail":
                return None
            txn["put"] |= {self.key(): id} if args == "trespass" else {}
        sent = {"txn": txn, "fence": fence, "is_build": name == "build", **self.about}
        self.note(id=txn["message"], op="result", called=time.monotonic(), **sent)
        return txn


LETTERS = str.maketrans("0123456789", "ghijghijgh")


def main(mode, folder, member=None):
    if mode == "job":
        client = TeamClient(folder, os.getcwd(), role="job", staleness=0, is_harmed=True)
        if not (result := client.do_job(Command(os.getcwd(), 0))):
            sys.exit(1)
        Path(os.environ["BUCKETLOG_RESULT"]).write_text(json.dumps(result))
        return
    path, url, role, staleness, is_harmed, keep = json.loads(member)
    threads = []
    for number in range(CROWD_CHECKOUTS if role == "crowd" else 1):
        own = f"{path}/{number}" if role == "crowd" else path
        client = TeamClient(folder, own, role=role, staleness=staleness, is_harmed=is_harmed, keep=keep)
        client.random.seed(f"{os.environ['CLIENT_SEED']} {number}")
        threads.append(threading.Thread(target=client.live, args=[url, role]))
        threads[-1].start()
    for thread in threads:
        thread.join()
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
