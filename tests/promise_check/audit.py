"""Judges a record of calls. The log gives only the order: what each commit holds is worked out from what was sent."""

import bisect
import collections
import itertools

WRITES = {"write", "transact", "import", "rewind", "result"}
MOST_STARTS = {"once": 1}
REFUSALS = {"Conflict", "LeaseLost", "Unavailable", "InvalidInput", "NotRestored", "Diverged", "HistoryGone"}


def rows(state, key, is_prefix=True):
    keys = sorted((k for k in state if k.startswith(key)), key=str.encode) if is_prefix else {key} & state.keys()
    return [[k, *state[k]] for k in keys]


def is_in_bounds(txn, sum_before):
    return "at_least" not in txn or txn["at_least"]["sum"] <= sum_before + txn["add"]["sum"] <= txn["at_most"]["sum"]


def edited_keys(txn):
    return {key for field in ("patch", "remove", "append") for key in txn.get(field, ())}


def edited(record, txn, key):
    merged = record | txn.get("patch", {}).get(key, {})
    record = {name: value for name, value in merged.items() if value is not None}
    for name, members in txn.get("remove", {}).get(key, {}).items():
        if name in record:
            record[name] = [member for member in record[name] if member not in members]
    for name, members in txn.get("append", {}).get(key, {}).items():
        record[name] = record.get(name, []) + [member for member in members if member not in record.get(name, [])]
    return record


def commit_of(call):
    return call.get("answer", {}).get("commit")


class Newest:
    """The newest commit that any of these calls had been told of by a given time."""

    def __init__(self, calls):
        told = sorted((call["ended"], commit_of(call)) for call in calls if commit_of(call))
        self.times = [time for time, _ in told]
        self.commits = [0, *itertools.accumulate((commit for _, commit in told), max)]

    def by(self, time):
        return self.commits[bisect.bisect_left(self.times, time)]


def grouped(calls, key):
    groups = collections.defaultdict(list)
    for call in calls:
        groups[key(call)].append(call)
    return groups


class Audit:
    write_ops, most_starts = WRITES, MOST_STARTS

    def __init__(self, calls, jobs):
        self.calls, self.jobs, self.broken = calls, jobs, []
        self.tried = collections.Counter()
        self.by_op = grouped(calls, lambda call: call["op"])
        self.writes = {call["id"]: call for call in calls if call["op"] in self.write_ops}
        self.log, self.landed, self.changes, self.versions = {}, {}, {}, collections.defaultdict(list)
        self.sums = []  # at each commit
        for check in (self.order, self.replay, self.endings, self.freshness, self.checkouts, self.watches):
            check()
        self.leases()
        self.ledger()

    def require(self, holds, rule, *evidence):
        self.tried[rule] += 1
        if not holds:
            self.broken.append((rule, str(evidence)[:900]))

    def answered(self, *ops):
        return [call for op in ops for call in self.by_op[op] if "answer" in call]

    def order(self):
        for call in self.answered("log"):
            for number, *entry in call["answer"]["commits"]:
                self.require(self.log.setdefault(number, entry) == entry, "two orders", number)
        self.require(sorted(self.log) == list(range(1, len(self.log) + 1)), "gap in the log")
        written = collections.defaultdict(set)
        for number, (_, message, _, changes) in sorted(self.log.items()):
            if message in self.writes:
                write = self.writes[message]  # a revert goes on in steps if it meets other writers
                is_next_step = write["op"] == "revert" and written[message].isdisjoint(changes)
                self.require(message not in self.landed or is_next_step, "applied twice", write)
                written[message].update(changes)
                self.landed[message] = number
            else:
                self.require(not changes, "invented write", number, changes)

    def replay(self):
        reads = grouped(self.answered("get", "scan", "past"), commit_of)
        targets = {call["to"] for call in self.by_op["rewind"]}
        state, past, lineage = {}, {}, None
        for number in [0, *sorted(self.log)]:
            before = lineage
            lineage, message, _, logged = self.log.get(number, [None, "", "", {}])
            if (write := self.writes.get(message)) and write["op"] == "rewind":
                self.require(lineage != before, "rewind kept the lineage", write)
                old, state = state, dict(past[write["to"]])
                self.changes[number] = None
                for key in old.keys() | state.keys():
                    self.versions[key].append((number, *state.get(key, (None, 0))[::-1]))
            elif write:
                self.apply(state, number, write, logged)
            self.sums.append(state.get("sum", (0, 0))[0])
            if number in targets:
                past[number] = dict(state)
            for read in reads.pop(number, []):
                expected = rows(state, read["key"], read["op"] != "get")
                self.require(read["answer"]["rows"] == expected, "wrong read", read, expected)
                self.require(lineage in (None, read["answer"]["lineage"]), "wrong lineage", read)
        self.require(not reads, "read of a commit that the log lacks", reads)

    def apply(self, state, number, write, logged):
        txn = write["txn"]
        for key, version in txn.get("expect", {}).items():
            self.require(state.get(key, (None, 0))[1] == version, "precondition ignored", write)
        if "seen" in write.get("answer", {}):
            self.require(write["answer"]["seen"] == rows(state, "t/"), "not serializable", write)
        doomed = {key for key in state if key.startswith(tuple(txn.get("delete_prefix", [])))}
        totals = {key: state.get(key, (0, 0))[0] + amount for key, amount in txn.get("add", {}).items()}
        changes = dict.fromkeys([*doomed, *txn.get("delete", [])]) | txn["put"] | totals
        for key in edited_keys(txn):
            changes[key] = edited(state[key][0] if key in state and key not in doomed else {}, txn, key)
        self.require(is_in_bounds(txn, state.get("sum", (0, 0))[0]), "bound ignored", write)
        told, deleted = write.get("answer", {}), len(doomed)
        self.require(told.get("totals", totals) == totals, "wrong total", write, totals)
        self.require(told.get("deleted") in (None, deleted), "wrong count", write, deleted)
        self.require(logged == changes, "wrong changes", write, logged)
        self.changes[number] = changes
        for key, value in changes.items():
            state[key] = (value, number)
            self.versions[key].append((number, 0 if value is None else number, value))
            if value is None:
                del state[key]

    def endings(self):
        for id, write in self.writes.items():
            if "answer" in write:
                told = write["answer"]
                is_there = self.landed.get(id) == told["commit"] and self.log[told["commit"]][0] == told["lineage"]
                self.require(is_there, "saved write lost", write)
            elif write.get("error") in REFUSALS:
                self.require(id not in self.landed, "refused write applied", write)
            elif write.get("error") not in (None, "OutcomeUnknown", "Unfinished" if write["op"] == "revert" else None):
                self.require(id not in self.landed, "write applied after an error with no id to settle", write)
        for call in self.answered("outcome"):
            self.require(commit_of(call) == self.landed.get(call["write"]), "wrong outcome", call)
        for call in self.calls:
            error = call.get("error")
            self.require(error not in ("Crash", "InvalidInput", "Error"), "unexplained error", call.get("text"), call)
            if error in ("Diverged", "JoinRefused"):
                self.require(call["is_harmed"], "true member refused", call)

    def freshness(self):
        anyone = Newest(self.calls)
        for id, number in self.landed.items():
            self.require(number > anyone.by(self.writes[id]["called"]), "real-time order", self.writes[id])
        for calls in grouped([call for call in self.calls if "client" in call], lambda call: call["client"]).values():
            own, seen = Newest(calls), Newest(call for call in calls if call["op"] in ("get", "scan"))
            for read in (call for call in calls if call["op"] in ("get", "scan") and "answer" in call):
                number, called = commit_of(read), read["called"]
                if read["staleness"] is not None:
                    staleness = 0 if read["role"] == "command" else read["staleness"]
                    self.require(number >= anyone.by(called - staleness), "stale read", read)
                if read["staleness"] is not None or read["role"] != "command":
                    self.require(number >= own.by(called), "own write not read", read)
                self.require(number >= seen.by(called), "went backwards", read)
        landings = sorted((self.writes[id]["called"], number) for id, number in self.landed.items())
        for write in self.by_op["write"]:
            if write.get("error") in ("Conflict", "Forbidden", "Frozen"):
                later = landings[bisect.bisect(landings, (write["ended"],)) :]
                span = anyone.by(write["called"]), later[0][1] if later else len(self.sums)
                self.require(self.could_refuse(write, *span), "groundless refusal", write)

    def checkouts(self):
        """What holds across all the handles and processes of one checkout."""
        for calls in grouped([call for call in self.calls if "path" in call], lambda call: call["path"]).values():
            writes = [call for call in calls if call["op"] == "write"]
            saved = Newest(writes)
            ended = [it for it in writes if "ended" in it and it["id"] in self.landed]
            earlier = Newest({"ended": it["ended"], "answer": {"commit": self.landed[it["id"]]}} for it in ended)
            for call in calls:
                if call["op"] in ("get", "scan") and "answer" in call:
                    self.require(commit_of(call) >= saved.by(call["called"]), "checkout's write not read", call)
                elif call["op"] == "write" and call["id"] in self.landed:
                    self.require(self.landed[call["id"]] > earlier.by(call["called"]), "checkout's order", call)

    def could_refuse(self, write, since, until):
        """Its cause must come before `until`, the commit of a write that was called after it had been refused."""
        if write["error"] != "Conflict":
            return False
        if not all(is_in_bounds(write["txn"], before) for before in self.sums[since:until]):
            return True
        for key, version in write["txn"].get("expect", {}).items():
            history = [(0, 0, None), *self.versions[key]]
            start = bisect.bisect_right(history, (since, float("inf"))) - 1
            if any(held != version and number < until for number, held, _ in history[start:]):
                return True
        return self.has_reset(since, until)

    def has_reset(self, since, until):
        return any(changes is None and since < number < until for number, changes in self.changes.items())

    def watches(self):
        for call in self.answered("watch"):
            expected, prefix = [], call.get("prefix", "k/")
            for number in range(call["after"] + 1, call["through"] + 1):
                changes = self.changes.get(number, {})
                if changes is None:
                    expected.append([number, None, None])
                else:
                    expected += [[number, key, value] for key, value in changes.items() if key.startswith(prefix)]
            told = call["answer"]["changes"]
            is_same = sorted(map(str, told)) == sorted(map(str, expected))
            self.require(is_same and [c[0] for c in told] == [c[0] for c in expected], "wrong watch", call, expected)

    def leases(self):
        for calls in grouped([call for call in self.calls if "fence" in call], lambda call: call["fence"][0]).values():
            grants = sorted(grouped(calls, lambda call: call["fence"][1]).items())
            for _, under in grants:
                self.require(len({c["client"] for c in under if "client" in c}) < 2, "one grant, two holders", under)
            for (generation, under), (successor, later) in itertools.pairwise(grants):
                began = min((call["ended"] for call in later if call["op"] == "holding"), default=float("inf"))
                for call in under:
                    if call["op"] == "holding":
                        self.require(call["called"] < began, "two holders at once", call, began)
                    elif call["id"] in self.landed:
                        self.require(generation < self.landed[call["id"]] < successor, "zombie write", call, successor)
        numbers = {message: number for number, (_, message, _, _) in self.log.items()}
        breaks = {tuple(it["answer"]["broke"]): numbers.get(it["id"]) for it in self.answered("break") if it["answer"]}
        for id, number in self.landed.items():
            broken_at = breaks.get(tuple(self.writes[id].get("fence", ()))) or float("inf")
            self.require(number < broken_at, "write under a broken lease", self.writes[id])

    def ledger(self):
        starts = grouped(self.by_op["start"], lambda call: call["job"])
        results = grouped([c for c in self.by_op["result"] if c["id"] in self.landed], lambda call: call["fence"][0])
        submitted = {job["id"] for id in self.landed for job in self.writes[id].get("txn", {}).get("submit", [])}
        listed = {job["id"] for job in self.jobs if job["submitted_by"] and not job["is_hook"]}
        self.require(submitted == listed, "ledger differs from what was submitted", submitted ^ listed)
        rewinds = [(call["to"], self.landed[call["id"]]) for call in self.by_op["rewind"] if call["id"] in self.landed]
        undone = [id for id, number in self.landed.items() if any(to < number < at for to, at in rewinds)]
        undone = {job["id"] for id in undone for job in self.writes[id].get("txn", {}).get("submit", [])}
        for job in self.jobs:
            id, state, attempts = job["id"], job["state"], [attempt["generation"] for attempt in job["attempts"]]
            generations = [start["generation"] for start in starts[id]]
            self.require(len(set(generations)) == len(generations), "started twice on one lease", id)
            self.require(set(generations) <= set(attempts), "start that the ledger lacks", id)
            self.require(len(attempts) <= self.most_starts.get(job["name"], 3), "too many attempts", id)
            self.require(len(results[id]) == (state == "done"), "results do not fit the state", id, state)
            may_be_cancelled = id in undone or job["superseded_by"]
            has_ended = state in ("done", "lost", "failed") or (state == "cancelled" and may_be_cancelled)
            self.require(has_ended, "job never ended", id, state)
            for result in results[id]:
                self.require(result["fence"][1] == max(attempts), "finished job started", id)
