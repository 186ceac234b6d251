"""Judges what the first judge does not: conditions, rules, files, lines, reverts, hooks, groups and triggers."""

import bisect
import itertools

from promise_check import team_settings as settings
from promise_check.audit import WRITES, Audit, Newest, commit_of, edited, edited_keys, grouped
from promise_check.team_settings import BROKEN, VANDAL

STREAK, FIRST_TRY_S, RETRY_HERE_S = 3, 60, 30


def meets(record, field, operator, value=None):
    held = (record or {}).get(field)
    return {"==": held == value, "has": value in (held or []) if operator == "has" else 0, "missing": not held}[
        operator
    ]


def fits_schema(issue):
    return issue.get("priority", 0) <= settings.MOST_PRIORITY and len(issue.get("labels", [])) <= settings.MOST_LABELS


def machine(attempt):
    return attempt["runner"].rpartition("/")[0]


class TeamAudit(Audit):
    write_ops = WRITES | {"freeze", "unfreeze", "revert"}
    most_starts = {"build": 2, "check": 5}  # noqa: RUF012

    def __init__(self, calls, jobs):
        self.freezes = [(0, [])]  # those in force from each commit on
        idle = [
            call for call in calls if call["op"] in self.write_ops and call.get("answer", {}).get("commit", 1) is None
        ]
        self.idle = {call["id"] for call in idle}
        super().__init__([call for call in calls if call["id"] not in self.idle], jobs)
        self.require(not self.idle & {entry[1] for entry in self.log.values()}, "commit that was denied")
        self.reverts([*self.answered("revert"), *(call for call in idle if call["op"] == "revert")])
        for check in (self.files, self.lines, self.hooks, self.groups, self.limit, self.triggers, self.machines):
            check()

    def history(self, key, number):
        """The key's changes up to that commit, as commit, version and value."""
        return self.versions[key][: bisect.bisect(self.versions[key], (number, float("inf")))]

    def value(self, key, number):
        at = bisect.bisect(self.versions[key], (number, float("inf")))
        return self.versions[key][at - 1][2] if at else None

    def grounds(self, write, number, keys):
        """The errors that it would deserve if it came just after that commit, and changed those keys."""
        txn = write["txn"]
        for key, conditions in txn.get("where", {}).items():
            yield from ("Conflict" for condition in conditions if not meets(self.value(key, number), *condition))
        yield from ("Conflict" for key in txn.get("exists", ()) if self.value(key, number) is None)
        for key in edited_keys(txn):
            yield from ["Forbidden"] * (not fits_schema(edited(self.value(key, number) or {}, txn, key)))
        yield from ("Forbidden" for key in keys if write.get("is_build") and not key.startswith("out/"))
        for freeze in self.freezes[bisect.bisect(self.freezes, number, key=lambda it: it[0]) - 1][1]:
            if freeze.get("author", write["author"]) == write["author"]:
                yield from ("Frozen" for key in keys if key.startswith(freeze.get("prefix", "")))

    def apply(self, state, number, write, logged):
        if write["op"] == "revert":
            write = write | {"txn": {"put": logged}}
            self.require_only_damage_undone(number, logged)
        elif "freeze" in write:
            others = [freeze for freeze in self.freezes[-1][1] if freeze != write["freeze"]]
            self.freezes.append((number, others + [write["freeze"]] * (write["op"] == "freeze")))
        elif "files" in write:
            ids = {key: {"id": (logged.get(key) or {}).get("$file", {}).get("id")} for key in write["files"]}
            write = write | {"txn": {"put": {key: {"$file": ids[key] | it} for key, it in write["files"].items()}}}
        grounds = set(self.grounds(write, number - 1, logged))
        for error, rule in [
            ("Conflict", "condition ignored"),
            ("Forbidden", "rule passed"),
            ("Frozen", "freeze passed"),
        ]:
            self.require(error not in grounds, rule, number, write)
        super().apply(state, number, write, logged)

    def could_refuse(self, write, since, until):
        txn = write["txn"]
        keys = [
            key for field in ("put", "delete", "add", "patch", "files", "delete_prefix") for key in txn.get(field, ())
        ]
        has_ground = any(write["error"] in self.grounds(write, number, keys) for number in range(since, until))
        return has_ground or super().could_refuse(write, since, until)

    def writer_of(self, number):
        return self.writes[self.log[number][1]]

    def require_only_damage_undone(self, number, logged):
        """Each key goes back to before a write of the vandal's, since which nobody else has written it."""
        for key, value in logged.items():
            earlier = []
            for at, _, _ in reversed(self.history(key, number)):
                writer = self.writer_of(at)
                if writer["op"] == "rewind":
                    earlier.append(value)
                if writer["op"] != "revert" and writer["author"] != VANDAL:
                    break
                earlier += [self.value(key, at - 1)] * (writer["op"] != "revert")
            self.require(value in earlier, "revert undid another's write", number, key, value)

    def reverts(self, calls):
        """No key keeps damage that was saved before the call, unless it is listed as skipped."""
        damage = [it for it in self.answered("write") if it["author"] == VANDAL]
        newest = Newest(self.calls)
        for call in calls:
            after = commit_of(call) or newest.by(call["ended"])
            for write in damage:
                if call["ended"] - call["within_s"] + 2 < write["called"] and write["ended"] < call["called"]:
                    for key in self.changes.get(commit_of(write), {}).keys() - set(call["answer"]["skipped"]):
                        history = self.history(key, after)
                        own = itertools.takewhile(self.is_vandals, reversed(history))
                        is_changed = all(self.value(key, it[0] - 1) != history[-1][2] for it in own)
                        is_left = is_changed and history[-1][0] == commit_of(write)
                        self.require(not is_left, "revert left damage", call, key, commit_of(write))

    def is_vandals(self, change):
        return self.writer_of(change[0])["author"] == VANDAL

    def files(self):
        for call in self.answered("get"):
            if "bytes" in (told := call["answer"]):
                file = told["rows"][0][1]["$file"] if told["rows"] else None
                self.require(
                    told["bytes"] == (file and {it: file[it] for it in ("size", "sha256")}), "wrong file", call
                )

    def lines(self):
        for calls in grouped([call for call in self.calls if "line" in call], lambda call: call["line"][0]).values():
            # A read comes between its commit and the next.
            places = [
                (call["line"][1], self.landed[call["id"]] if call["op"] == "write" else commit_of(call) + 0.5)
                for call in calls
                if call["id"] in self.landed or (call["op"] == "get" and "answer" in call)
            ]
            unknown = {call["line"][1] for call in calls if "answer" not in call}
            reads = {call["line"][1] for call in calls if call["op"] == "get"}
            for (first, earlier), (second, later) in itertools.combinations(sorted(places), 2):
                if not (first in unknown and second in reads):
                    self.require(earlier < later, "out of the order of calls", calls[0]["line"][0], sorted(places))

    def hooks(self):
        hooks = grouped([job for job in self.jobs if job["is_hook"]], lambda hook: hook["args"]["id"])
        for job in self.jobs:
            told = [hook["args"]["state"] for hook in hooks.pop(job["id"], [])]
            if job["name"] in settings.HOOKED and job["state"] in ("failed", "lost"):
                self.require(told == [job["state"]], "not one hook for a failure", job, told)
            else:
                was_lost = job["state"] == "cancelled" and told == ["lost"]
                self.require(not told or was_lost, "hook with no failure", job, told)
        self.require(not hooks, "hook with no failure", hooks)

    def groups(self):
        jobs = {job["id"]: job for job in self.jobs}
        sent = [
            (number, it)
            for id, number in self.landed.items()
            for it in self.writes[id].get("txn", {}).get("submit", [])
        ]
        for group, members in grouped(sorted(sent, key=lambda it: it[0]), lambda it: it[1].get("group")).items():
            for position, (_, submission) in enumerate(members):
                at, newer = next(
                    ((at, it["id"]) for at, it in members[position + 1 :] if it.get("supersede")), (0, None)
                )
                if job := jobs.get(submission["id"]):
                    self.require(job["superseded_by"] in (None, newer), "superseded by the wrong job", job, newer)
                    if group and newer:
                        is_over = job["commit"] < at and job["state"] != "cancelled"  # its hook makes a loss final
                        has_started = any(attempt["generation"] > at for attempt in job["attempts"])
                        self.require(
                            (is_over or job["state"] == "cancelled") and not has_started, "not superseded", job, at
                        )

    def limit(self):
        builds, running = {f"leases/job/{job['id']}" for job in self.jobs if job["name"] == "build"}, set()
        for number, changes in sorted(
            dict(it for call in self.answered("log") for it in call["answer"]["system"]).items()
        ):
            if touched := builds & changes.keys():
                running = (running | touched) - {key for key in touched if changes[key]}
                self.require(len(running) <= settings.BUILDS_AT_ONCE, "over the limit", number, running)

    def triggers(self):
        ranges = [job["args"] for job in self.jobs if job["name"] == "index"]
        keys = {
            number: {key for key in changes if key.startswith(settings.TRIGGERING)}
            for number, changes in self.changes.items()
            if changes
        }
        for number in filter(keys.get, keys):
            covering = [it for it in ranges if it["after"] < number <= it["through"]]
            self.require(len(covering) == 1, "change not in one trigger's range", number, covering)
        for it in ranges:
            if it["keys"] is not None:
                changed = set().union(*(keys.get(number, ()) for number in range(it["after"] + 1, it["through"] + 1)))
                is_right = set(it["keys"]) == changed and not self.has_reset(it["after"], it["through"] + 1)
                self.require(is_right, "wrong keys for a trigger", it, changed)

    def machines(self):
        """Every check fails on the broken machine, and on no other."""
        checks = [job["attempts"] for job in self.jobs if job["name"] == "check"]
        for earlier, later in (pair for attempts in checks for pair in itertools.pairwise(attempts)):
            if earlier["outcome"] == "failed":
                has_waited = later["started_at"] - earlier["ended_at"] >= RETRY_HERE_S
                self.require(machine(later) != machine(earlier) or has_waited, "retry on the same machine", later)
        firsts = [
            next((it for it in each if machine(it) == BROKEN and it["outcome"] == "failed"), None) for each in checks
        ]
        failures = sorted(it["ended_at"] for it in firsts if it)
        attempts = list(itertools.chain(*checks))
        successes = [it["ended_at"] for it in attempts if it["outcome"] == "done"]
        if len(failures) >= STREAK and (sound := [at for at in successes if at > failures[STREAK - 1] + 1]):
            later = [it for it in attempts if machine(it) == BROKEN and it["outcome"] == "failed"]
            later = [it["started_at"] for it in later if it["started_at"] > min(sound)]
            tries = (max(later, default=0) - failures[STREAK - 1]) // FIRST_TRY_S if later else 0
            self.require(len(later) <= settings.SLOTS + tries, "broken runner did not stand aside", failures, later)
