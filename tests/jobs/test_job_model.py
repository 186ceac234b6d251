"""The ledger against a model, under random moves that are planned on one view and judged on a later one."""

import itertools
import math
from collections import Counter
from dataclasses import dataclass, field
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
from support.upkeep import ages_at

from bucketlog import Conflict
from bucketlog.jobs.ledger import holds, hooks, keys, ledger, limits, manage, pruning, submit
from bucketlog.jobs.ledger.holds import HoldsEdit, Limit
from bucketlog.jobs.ledger.ledger import JobClaim, JobRecord
from bucketlog.jobs.ledger.states import MOVES, STORED_AS, Move, Stage
from bucketlog.protocol.judge import derive
from bucketlog.protocol.proposals import Request, is_met
from bucketlog.protocol.records import prefix_end

IDS = "abcdefghij"  # few, so that a pruned id soon comes back
NAMES = "free", "limited"
FOR_EVER_S = 1e9
WEIGHTS = {"start": 6, "end": 4, "submit": 3, "retry": 5, "chore": 2, "lose": 2, "resume": 2, "cancel": 1}
WEIGHTS |= {"rewind": 1, "prune": 1, "delete": 0.5, "set_limit": 0.7}


class Records(dict):
    """Just enough of a local view, and of the judge."""

    commit = 0
    is_whole = True

    @property
    def position(self):
        return SimpleNamespace(commit=self.commit, time=math.inf)

    def scan(self, start, end):
        return iter(sorted((key, *entry) for key, entry in self.items() if start <= key < end))

    def under(self, prefix):
        return [key for key, _, _ in self.scan(prefix, prefix_end(prefix))]

    def accepts(self, request):
        written = dict(zip(request.writes.keys, request.writes.values, strict=True))
        assert len(written) == len(request.writes.keys)
        assert written.keys().isdisjoint(key for key, _ in request.adds)
        derived, failures = derive(request, lambda key: self.get(key, [None])[0], written)
        if failures or not all(is_met(expected, self.get(key)) for key, expected in request.expect):
            return False
        self.commit += 1
        for key, value in (written | derived).items():
            self.pop(key, None) if value is None else self.update({key: (value, self.commit)})
        return True


@dataclass(eq=False)
class Job:
    id: str
    name: str
    when: str
    after: list = field(default_factory=list)  # the jobs themselves, whoever has their ids later
    due_at: float = 0
    state: str = "pending"  # as users see it, or "stopping" or "skipped"
    is_relied_on: bool = False

    def has_ended(self):
        return self.state not in ("pending", "running", "stopping")

    def is_free(self):
        return all(it.state == "done" if self.when == "done" else it.has_ended() for it in self.after)

    def is_doomed(self):
        return self.when == "done" and any(it.has_ended() and it.state != "done" for it in self.after)


class Trial:
    """Each move gives its request, and what the model does if that is accepted."""

    def __init__(self, seed):
        self.random, self.records, self.jobs = Random(seed), Records(), {}
        self.now, self.limit, self.reached = 1000.0, None, Counter()
        self.in_flight = []

    def entry(self, *states):
        ids = [id for id, job in self.jobs.items() if job.state in states]
        return ledger.load(self.records, self.random.choice(ids)) if ids else None

    def submit(self):
        random, new = self.random, {}
        for id in random.sample(IDS, random.randint(1, 3)):
            if id not in self.jobs:
                known = self.jobs | new
                after = random.sample(sorted(known), min(len(known), random.choice((0, 1, 2, 3))))
                job = Job(id, random.choice(NAMES), random.choice(("done", "ended")), [known[it] for it in after])
                job.due_at, new[id] = random.choice((0, 0, 0, self.now + random.choice((20, 100, 250)))), job
        stored = {
            id: JobRecord(it.name, self.now, due_at=it.due_at or None, after=[it.id for it in it.after], when=it.when)
            for id, it in new.items()
        }
        return submit.adding(self.records, stored, self.now), lambda: self.jobs.update(new)

    def claimable(self):
        rows = self.records.scan(keys.WAITING, prefix_end(keys.WAITING))
        return [keys.waiting_id(key) for key, value, _ in rows if msgspec.json.decode(value)[0] <= self.now]

    def start(self):
        if not (ids := self.claimable()):
            return None
        entry = ledger.load(self.records, self.random.choice(ids))
        job, key = self.jobs[entry.id], keys.waiting_key(entry.stored.lane, entry.id)
        if (leave := holds.leave_to_run(self.records, job.id)) is None:
            self.reached["recalled"] += 1
            recall = limits.enforcing(job.name, self.now, self.records)
            assert recall, "nothing would ever move it"
            return recall, None

        def started():
            assert (job.state, job.is_free(), job.due_at <= self.now) == ("pending", True, True)
            self.run(job)
            for other in job.after:
                other.is_relied_on = True

        return self.claiming(job, {key: None}, [(key, self.records[key][1]), *leave]), started

    def resume(self):
        if not (entry := self.entry("lost")):
            return None
        job = self.jobs[entry.id]
        if (leave := HoldsEdit(self.records, 0).leave_to(Move.RESUME, job.id, entry.stored)) is None:
            self.reached["too late to resume"] += 1
            return None

        def resumed():
            assert (job.state, job.is_relied_on) == ("lost", False)
            self.run(job)

        record = {keys.job_key(job.id): ledger.encode(entry.stored.moved(Move.RESUME, self.now))}
        return self.claiming(job, record, entry.unchanged() + leave), resumed

    def claiming(self, job, changes, expect):
        claim = ledger.encode(JobClaim("runner", "", self.now, self.random.choice((1, 1, 9)), 0))
        changes |= {keys.running_key(job.id): claim, keys.grant_key(job.id): b"{}"}
        return Request(ledger.writes_of(changes), expect)

    def run(self, job):
        job.state = "running"
        running = sum(it.name == "limited" and it.state in ("running", "stopping") for it in self.jobs.values())
        assert job.name != "limited" or self.limit is None or running <= self.limit

    def end(self):
        if not (entry := self.entry("running", "stopping")):
            return None
        job = self.jobs[entry.id]
        state = (
            "cancelled"
            if job.state == "stopping"
            else self.random.choice(("done", "done", "failed", "failed", "pending"))
        )
        move = {"done": Move.SUCCEED, "failed": Move.FAIL}.get(state, Move.HAND_BACK)
        stored = entry.stored.with_attempt(entry.claim.attempt("failed", self.now))
        due_at = self.now + self.random.choice((0, 20))  # its backoff
        stored = msgspec.structs.replace(stored, due_at=due_at if state == "pending" else None)
        transition = ledger.transition(entry, stored.moved(move, self.now, is_claimed=True), "")
        edit = HoldsEdit(self.records, self.now)
        edit.assume(job.id, transition)
        request = ledger.joined(edit.request(admits=self.random.random() < 0.8), transition, closing(job.id))
        return request, lambda: vars(job).update(state=state, due_at=due_at)

    def lose(self):
        if not (entry := self.entry("running", "stopping")):
            return None
        job, lost = self.jobs[entry.id], entry.stored.count("lost") + 1 >= entry.claim.attempts
        state = "cancelled" if job.state == "stopping" else "lost" if lost else "pending"

        def taken_back():
            job.state, job.is_relied_on = state, False

        return ledger.joined(hooks.taking_back(self.records, [entry], self.now), closing(job.id)), taken_back

    def change(self, change, refused_in, unchanged_in, effect):
        if not self.jobs:
            return None
        job = self.jobs[self.random.choice(sorted(self.jobs))]
        try:
            request = manage.changing(self.records, change, [job.id], self.now)
        except Conflict:
            is_impossible = job.is_doomed() or any(self.jobs.get(it.id) is not it for it in job.after)
            ties = [self.records[key][0] for key in holds.ties_of(self.records, job.id)]
            is_too_soon = job.has_ended() and b'"done"' in ties  # those dependents must be cancelled first
            assert job.state in refused_in or (change is manage.retry and (is_impossible or is_too_soon))
            return None
        assert job.state not in refused_in
        assert request or job.state in unchanged_in
        return request and (request, lambda: effect(job))

    def cancel(self):
        def cancelled(job):
            job.state = "stopping" if job.state == "running" else "cancelled"

        return self.change(manage.cancel, ("done", "failed"), ("cancelled", "stopping"), cancelled)

    def rewind(self):
        """It cancels a job, and leaves its holds behind."""
        if entry := self.entry("pending"):
            return manage.cancellation(entry, self.now), lambda: setattr(self.jobs[entry.id], "state", "cancelled")
        return None

    def retry(self):
        def retried(job):
            job.state, job.due_at = "pending", 0

        return self.change(manage.retry, ("done", "running", "stopping"), ("pending",), retried)

    def delete(self):
        return self.change(manage.delete, ("pending", "running", "stopping"), (), lambda job: self.jobs.pop(job.id))

    def prune(self):
        old = [each for each in pruning._expired(self.records, ages_at(FOR_EVER_S)) if self.random.random() < 0.5]
        ids = [key.removeprefix(keys.JOB).decode() for key, _ in old if key.startswith(keys.JOB)]

        def pruned():
            assert all(self.jobs.pop(id).has_ended() for id in ids)

        return Request(ledger.writes_of({key: None for key, _ in old}), old), pruned

    def set_limit(self):
        most = self.random.choice((None, 1, 1, 2, 4))
        request = limits.setting("limited", most and Limit(most), self.records)
        return request and (request, lambda: setattr(self, "limit", most))

    def chore(self):
        edit = HoldsEdit(self.records, self.now)
        for key in self.records.under(keys.DELAYS):
            if keys.due_at_of(key) <= self.now:
                edit.end_delay(key)
        for prefix, act in (keys.TIES, edit.follow_up), (keys.LINES, edit.open):
            for key in self.records.under(prefix):
                act(key[len(prefix) : key.index(0)].decode())
        return edit.request(), None

    def land(self, move, planned):
        request, effect = planned or (Request(), None)
        if not (request.writes.keys and self.records.accepts(request)):
            return False
        if effect:
            effect()
        self.reached[move.__name__] += 1
        self.compare()
        return True

    def compare(self):
        """The model leaves it to the ledger when a doomed job is skipped, and checks that it had cause."""
        assert [key.removeprefix(keys.JOB).decode() for key in self.records.under(keys.JOB)] == sorted(self.jobs)
        entries = {id: ledger.load(self.records, id) for id in self.jobs}
        stages = {id: entry.stored.stage(entry.is_held) for id, entry in entries.items()}
        skipped = [job for id, job in self.jobs.items() if stages[id] is Stage.SKIPPED and job.state == "pending"]
        for job in skipped:
            job.state = "skipped"
        for job in skipped:
            [cause] = [it for it in job.after if repr(it.id) in entries[job.id].stored.reason]
            assert (job.when, cause.has_ended(), cause.state == "done") == ("done", True, False)
            cause.is_relied_on = True
        shown = {id: "lost" if stage is Stage.WRITTEN_OFF else stage.name.lower() for id, stage in stages.items()}
        assert shown == {id: job.state for id, job in self.jobs.items()}
        for id, entry in entries.items():
            if stages[id] is Stage.PENDING and keys.waiting_key(entry.stored.lane, id) not in self.records:
                assert keys.permit_key(id) not in self.records, "a held job uses up room"
        self.reached.update(stages.values())

    def step(self):
        self.now += 1
        move = getattr(self, self.random.choices(list(WEIGHTS), list(WEIGHTS.values()))[0])
        self.in_flight.append((move, move()))
        while self.in_flight and self.random.random() < 0.6:
            self.land(*self.in_flight.pop(self.random.randrange(len(self.in_flight))))

    def finish(self):
        """Left alone, every job ends and nothing is left behind."""
        for _ in range(1000):
            self.now += 300
            if not any(self.land(move, move()) for move in (self.chore, self.start, self.end)):
                break
        assert all(job.has_ended() for job in self.jobs.values())
        left = itertools.chain(*map(self.records.under, (keys.WAITING, keys.RUNNING, keys.HOLDS)))
        assert {key for key in left if self.records[key][0] != b"0"} <= {keys.limit_key("limited")}


def closing(id):
    return Request(ledger.writes_of({keys.grant_key(id): None}))


@pytest.mark.parametrize("first_seed", [0, 100, 200])
def test_the_ledger_follows_the_model(first_seed):
    reached = Counter()
    for seed in range(first_seed, first_seed + 100):
        trial = Trial(seed)
        try:
            for _ in range(300):
                trial.step()
            trial.finish()
        except AssertionError as error:
            raise AssertionError(f"seed {seed}, commit {trial.records.commit}") from error
        reached += trial.reached
    assert reached.keys() == {*Stage, *WEIGHTS, "recalled", "too late to resume"}


def test_a_commit_that_found_an_id_taken_is_refused_if_that_job_is_pruned_first():
    job = JobRecord("job", 1.0)
    records = Records({keys.job_key("a"): (ledger.encode(job.ended("done", 1.0)), 1)})
    request = submit.adding(records, {"a": job}, 2.0)
    assert records.accepts(request)
    records.clear()
    assert not records.accepts(request)


@pytest.mark.parametrize("stage", Stage)
def test_a_record_is_in_the_stage_that_the_table_gives(stage):
    is_claimed = stage in (Stage.RUNNING, Stage.STOPPING)
    reason = "why" if stage is Stage.SKIPPED else None
    job = JobRecord("job", 1.0, state=STORED_AS[stage], reason=reason, is_written_off=stage is Stage.WRITTEN_OFF)
    assert job.stage(is_claimed) is stage
    for move, after in MOVES[stage].items():
        if after and move is not Move.SKIP:  # which needs a reason
            assert job.moved(move, 2.0, is_claimed=is_claimed).stage(after in (Stage.RUNNING, Stage.STOPPING)) is after
