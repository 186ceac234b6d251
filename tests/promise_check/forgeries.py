"""Lies to plant in a true record, one for each kind of promise. Each gives the rule that must then break."""

import copy

from promise_check.audit import commit_of
from promise_check.team_audit import TeamAudit, machine
from promise_check.team_settings import BROKEN, TRIGGERING, VANDAL


class Record:
    """A lie raises `StopIteration` if the storm left nothing for it to work on."""

    def __init__(self, calls, jobs):
        self.calls, self.jobs = copy.deepcopy((calls, jobs))

    def answered(self, op, wanted=lambda call: True):
        return next(call for call in self.calls if call["op"] == op and commit_of(call) and wanted(call))

    def job(self, wanted):
        return next(filter(wanted, self.jobs))

    def logged(self, part):
        return [it for call in self.calls if call["op"] == "log" for it in call.get("answer", {}).get(part, ())]


def false_absence(record):
    record.answered("get", lambda call: call["keep"] and call["answer"]["rows"])["answer"]["rows"] = []
    return "wrong read"


def short_scan(record):
    record.answered("scan", lambda call: call["keep"] and call["answer"]["rows"])["answer"]["rows"].pop()
    return "wrong read"


def gap_in_a_feed(record):
    next(call for call in record.calls if call["op"] == "watch" and "answer" in call)["answer"]["changes"].pop()
    return "wrong watch"


def writes_out_of_order(record):
    lines = {}
    for call in record.calls:
        if call["op"] == "write" and "line" in call and commit_of(call):
            lines.setdefault(call["line"][0], []).append(call)
    first, second, *_ = next(line for line in lines.values() if len(line) > 1)
    first["line"], second["line"] = second["line"], first["line"]
    return "out of the order of calls"


def handle_denies_a_write(record):
    record.answered("outcome", lambda call: "by_handle" in call["answer"])["answer"]["commit"] = None
    return "wrong outcome"


def condition_ignored(record):
    where = record.answered("write", lambda call: "where" in call["txn"])["txn"]["where"]
    where[next(iter(where))] = [["state", "==", "never"]]
    return "condition ignored"


def member_not_appended(record):
    [fields] = record.answered("write", lambda call: "append" in call["txn"])["txn"]["append"].values()
    fields["other"] = ["z"]
    return "wrong changes"


def schema_passed(record):
    [fields] = record.answered("write", lambda call: "patch" in call["txn"])["txn"]["patch"].values()
    fields["priority"] = 9
    return "rule passed"


def refused_by_no_rule(record):
    next(call for call in record.calls if call.get("error") == "Forbidden")["txn"] = {"put": {"out/free": 1}}
    return "groundless refusal"


def freeze_passed(record):
    record.answered("freeze")["freeze"] = {"prefix": "noise/"}
    return "freeze passed"


def job_writes_elsewhere(record):
    record.answered("write", lambda call: call["role"] == "noise")["is_build"] = True
    return "rule passed"


def wrong_bytes(record):
    record.answered("get", lambda call: call["answer"].get("bytes"))["answer"]["bytes"]["sha256"] = "0"
    return "wrong file"


def revert_of_the_innocent(record):
    record.answered("revert")
    for call in record.calls:
        if call.get("author") == VANDAL:
            call["author"] = "innocent"
    return "revert undid another's write"


def revert_that_stops_short(record):
    record.answered("revert")
    for call in record.calls:
        if call.get("role") == "noise":
            call["author"] = VANDAL
    return "revert left damage"


def revert_repeats_a_step(record):
    id, commits = record.answered("revert")["id"], record.logged("commits")
    step, last = next(it for it in commits if it[2] == id), max(commits, key=lambda it: it[0])
    log = next(call for call in record.calls if call["op"] == "log" and "answer" in call)
    log["answer"]["commits"].append([last[0] + 1, last[1], *step[2:]])
    return "applied twice"


def second_hook(record):
    record.jobs.append(record.job(lambda job: job["is_hook"]) | {"id": "second"})
    return "not one hook for a failure"


def missing_hook(record):
    record.jobs.remove(record.job(lambda job: job["is_hook"] and job["args"]["state"] == "failed"))
    return "not one hook for a failure"


def superseded_job_starts(record):
    record.job(lambda job: job["superseded_by"])["attempts"].append({"generation": 10**9, "runner": "", "outcome": ""})
    return "not superseded"


def trigger_misses_a_change(record):
    record.jobs.remove(record.job(lambda job: job["name"] == "index" and job["args"]["keys"]))
    return "change not in one trigger's range"


def trigger_invents_a_key(record):
    record.job(lambda job: job["name"] == "index" and job["args"]["keys"])["args"]["keys"].append(TRIGGERING)
    return "wrong keys for a trigger"


def builds_never_end(record):
    for _, changes in record.logged("system"):
        changes.update(dict.fromkeys(changes, False))
    return "over the limit"


def retry_on_the_broken_machine(record):
    job = record.job(
        lambda job: job["name"] == "check" and [it["outcome"] for it in job["attempts"][:-1]] == ["failed"]
    )
    job["attempts"][1] |= {"runner": job["attempts"][0]["runner"], "started_at": job["attempts"][0]["ended_at"]}
    return "retry on the same machine"


def broken_runner_goes_on(record):
    checks = [job for job in record.jobs if job["name"] == "check" and job["state"] == "done"]
    for job in sorted(checks, key=lambda job: job["commit"])[::2]:
        job["attempts"][-1] |= {"runner": f"{BROKEN}/0", "outcome": "failed"}
    next(job for job in checks[15:] if machine(job["attempts"][-1]) == BROKEN)
    return "broken runner did not stand aside"


LIES = [
    false_absence,
    short_scan,
    gap_in_a_feed,
    writes_out_of_order,
    handle_denies_a_write,
    condition_ignored,
    member_not_appended,
    schema_passed,
    refused_by_no_rule,
    freeze_passed,
    job_writes_elsewhere,
    wrong_bytes,
    revert_of_the_innocent,
    revert_that_stops_short,
    revert_repeats_a_step,
    second_hook,
    missing_hook,
    superseded_job_starts,
    trigger_misses_a_change,
    trigger_invents_a_key,
    builds_never_end,
    retry_on_the_broken_machine,
    broken_runner_goes_on,
]


def require_that_forgeries_are_caught(calls, jobs):
    untried = []
    for lie in LIES:
        try:
            rule = lie(record := Record(calls, jobs))
        except StopIteration:
            untried.append(lie.__name__)
        else:
            assert rule in dict(TeamAudit(record.calls, record.jobs).broken), lie.__name__
    print(f"forgeries caught: {len(LIES) - len(untried)}, with nothing to forge: {untried}")
