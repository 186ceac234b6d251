"""Runs a storm, judges its record, and prints what happened."""

import collections
import json
import os

import pytest
from promise_check.storm import Storm
from promise_check.world import IS_LARGE, SEED

MEMBERS, SECONDS = (24, int(os.environ.get("PROMISE_CHECK_SECONDS", 90))) if IS_LARGE else (6, 7)


def weather(world, monkeypatch, seconds, kind=Storm, members=MEMBERS):
    seed = f"{SEED} {os.environ['PYTEST_CURRENT_TEST']}" if IS_LARGE else SEED  # large storms all differ
    storm = kind(world, seed)
    for name, value in world.environ.items():
        monkeypatch.setenv(name, value)
    try:
        calls, jobs, stuck = storm.run(members, seconds)
    finally:
        world.close()
    (world.folder / "record.json").write_text(json.dumps([calls, jobs]))
    audit = storm.judge(calls, jobs)
    endings = collections.Counter(
        f"{call['op']} {call.get('error', 'ok' if 'answer' in call else 'with no answer')}" for call in calls
    )
    print(f"\nseed {seed} in {world.folder}: {len(calls)} calls, {len(audit.log)} commits")
    for counts in (storm.done, endings, collections.Counter(job["state"] for job in jobs)):
        print(", ".join(f"{name}: {count}" for name, count in sorted(counts.items())))
    print("judged:", ", ".join(f"{rule}: {count}" for rule, count in sorted(audit.tried.items())))
    for rule, evidence in dict(audit.broken).items():
        print("BROKEN", sum(rule == other for other, _ in audit.broken), rule, evidence)
    if audit.broken or stuck:
        pytest.fail(f"seed {seed}: broken {sorted(dict(audit.broken))}, stuck {stuck}")
    assert endings["write ok"] >= members / 2
    return calls, jobs
