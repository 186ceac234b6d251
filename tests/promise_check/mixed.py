"""A storm with a mirror, checkouts on demand, expiry and throw-away runners, whose store is rewound and moved.

The judge needs all of the log. So the store is erased only at the end, and is never recovered.
"""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from promise_check.audit import commit_of, grouped
from promise_check.drivers import TTL_S
from promise_check.mirrored import MirroredStorm
from promise_check.on_demand import OnDemandStorm
from promise_check.world import COMMAND, send, until

import bucketlog

KEEP_S = 10
EXPIRING = "k/", "cold/"
PATIENCE_S = 240


class MixedStorm(MirroredStorm, OnDemandStorm):
    stalenesses = 0, 1, 3, 3

    def __init__(self, world, seed):
        super().__init__(world, seed)
        self.places = [f"{world.url}-third", f"{world.url}-second"]
        self.operator, self.moving, self.move_at = ThreadPoolExecutor(1), None, None
        self.throwaway, self.throw_away_at, self.throwaways = None, 0, itertools.count()

    def create(self):
        super().create()
        rules = "".join(f'[prefixes."{prefix}"]\nkeep = "{KEEP_S}s"\n' for prefix in EXPIRING)
        (self.folder / "first/bucketlog.toml").write_text(rules)
        self.world.run("first", "apply", "--yes")

    def is_finished(self):
        return not (self.places or self.moving) and time.monotonic() > self.move_at

    def run(self, members, seconds):
        with self.operator:
            calls, jobs, stuck = super().run(members, seconds)
        stuck += self._erase()
        return calls + list(expiries(calls, stuck, self.done)), jobs, stuck

    def _strike(self, has_small_disk):
        now = time.monotonic()
        if self.moving and self.moving.done():
            self.moving.result()
            self.moving = self.move_at = None
        self.move_at = self.move_at or now + KEEP_S
        if self.places and not self.moving and now > self.move_at:
            self.moving = self.operator.submit(self._move, self.places.pop())
        if now > self.throw_away_at or self.throwaway.poll() is not None:
            self._replace_throwaway()
            self.throw_away_at = now + self.random.uniform(0.5, 3) * TTL_S
        super()._strike(has_small_disk)

    def _calm(self):
        send(self.throwaway, signal.SIGKILL)
        return super()._calm()

    def _replace_throwaway(self):
        if self.throwaway:
            send(self.throwaway, signal.SIGKILL)
        (path := self.folder / f"throwaway-{next(self.throwaways)}").mkdir()
        self.define_jobs(path)
        script = '"$0" join "$1" --on-demand && "$0" work --max-jobs 1 --ttl "$2"'
        with open(self.folder / "throwaways.log", "a") as log:
            argv = ["sh", "-c", script, COMMAND, self.home, TTL_S]
            self.throwaway = self.world.start(argv, cwd=path, stdout=log, stderr=log)
        self.done["throw-away runners"] += 1

    def _move(self, url):
        def is_moved():
            unfinished = bucketlog.Unavailable, bucketlog.OutcomeUnknown, bucketlog.Unfinished
            with suppress(*unfinished), bucketlog.open(self.folder / "first", follow=False) as db:
                db.move(url)
                return True

        until(is_moved, PATIENCE_S)
        self.home = url
        self.done["moved"] += 1

    def _erase(self):
        """A new checkout must then hold what an old one does, but for what expires."""

        def lasting(checkout):
            records = self.world.lines(checkout, "scan")
            return [(it["key"], it["value"], it["version"]) for it in records if not it["key"].startswith(EXPIRING)]

        before = lasting("last")
        self.world.run("last", "gc", "--keep-history", 0, "--yes")
        self.world.run("erased", "join", self.home, "--on-demand")
        return ["an erasure changed the records"] * (lasting("erased") != before)


def expiries(calls, broken, done):
    """Gives the judge each of expiry's commits as a write, and notes any record that surely went too soon."""
    entries = [entry for call in calls if call["op"] == "log" for entry in call.get("answer", {}).get("commits", ())]
    by_id, written_at = {call["id"]: call for call in calls}, {}
    for number, copies in sorted(grouped(entries, lambda entry: entry[0]).items()):
        _, _, message, kind, changes = copies[0]
        if call := by_id.get(message):
            is_rewind = kind == "rewind"  # which may put back records of any age
            written_at |= (
                dict.fromkeys(written_at, 0) if is_rewind else dict.fromkeys(call["txn"]["put"], call["called"])
            )
        elif message.startswith("expire records") and changes:
            done["records expired"] += len(changes)
            known_at = min((call["ended"] for call in calls if (commit_of(call) or 0) >= number), default=float("inf"))
            early = [key for key in changes if not key.startswith(EXPIRING) or known_at < written_at[key] + KEEP_S]
            broken += [f"commit {number} expired {key} too soon" for key in early]
            for entry in copies:
                entry[2] = f"expiry {number}"
            yield {"id": f"expiry {number}", "op": "import", "called": 0, "txn": {"put": {}, "delete": list(changes)}}
