"""The blocking and the async API offer the same, with docstrings and types."""

import inspect
import subprocess
import sys

import pytest

import bucketlog
from bucketlog import aio
from bucketlog.api.blocking import JobLedger, ScheduleBook
from bucketlog.api.jobs import AsyncJobLedger
from bucketlog.api.schedules import AsyncScheduleBook

OWN_FORMS = {"Database", "Lease", "WriteHandle", "init", "join", "open", "recover"}
TWINS = [
    (bucketlog.Database, aio.Database, {"run_locked", "is_combining"}),
    (bucketlog.Lease, aio.Lease, {"held", "lost"}),
    (bucketlog.WriteHandle, aio.WriteHandle, set()),
    (JobLedger, AsyncJobLedger, set()),
    (ScheduleBook, AsyncScheduleBook, set()),
]


def public(owner):
    return {name: getattr(owner, name) for name in dir(owner) if not name.startswith("_")}


def parameters_of(call):
    parameters = [] if isinstance(call, property) else inspect.signature(call).parameters.values()
    return [(parameter.name, parameter.kind, parameter.default) for parameter in parameters]


def test_aio_has_every_name():
    assert set(aio.__all__) == set(bucketlog.__all__) - {"aio"}
    assert {name for name in aio.__all__ if getattr(aio, name) is not getattr(bucketlog, name)} == OWN_FORMS


@pytest.mark.parametrize(("blocking", "awaitable", "only_async"), TWINS)
def test_both_forms_have_the_same_calls(blocking, awaitable, only_async):
    assert public(blocking).keys() == public(awaitable).keys() - only_async
    for name, call in public(blocking).items():
        twin = getattr(awaitable, name)
        assert (call.__doc__, parameters_of(call)) == (twin.__doc__, parameters_of(twin)), name


def test_every_public_call_has_a_docstring_and_plain_arguments():
    classes = [aio.Database, aio.Lease, AsyncJobLedger, AsyncScheduleBook, aio.View, aio.Scan, aio.Transaction]
    calls = [bucketlog.init, bucketlog.join, bucketlog.open, bucketlog.recover]
    calls += [call for owner in classes for call in public(owner).values()]
    assert [call for call in [*classes, *calls] if not call.__doc__] == []
    assert [c for c in calls if any(kind is inspect.Parameter.VAR_KEYWORD for _, kind, _ in parameters_of(c))] == []


def test_a_type_checker_sees_every_name_and_the_blocking_types(tmp_path):
    program = f"""
from typing import assert_type
import bucketlog
from bucketlog import {", ".join(bucketlog.__all__)}
{"; ".join(f"aio.{name}" for name in aio.__all__)}
db = bucketlog.open(".", timeout=3)
assert_type(db.put("k", 1, if_absent=True), Saved)
assert_type(db.scan("k", limit=1), Scan)
assert_type(next(db.log(key="k")), Commit)
assert_type(db.jobs.show("id"), Job | None)
assert_type(db.work(until_idle=True), WorkReport)
assert_type(db.write().jobs.submit("j"), Job)
assert_type(db.write().settle(), Outcome)
db.scan(limit="one")  # type: ignore[arg-type]
async def main() -> None:
    async with aio.open() as db:
        assert_type(db, aio.Database)
        assert_type(await db.get("k"), aio.Record)
        assert_type(await db.write().put("k", 1), aio.Saved)
"""
    (tmp_path / "program.py").write_text(program)
    command = [sys.executable, "-m", "mypy", "--strict", "--follow-imports=silent", "program.py"]
    checked = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert checked.returncode == 0, checked.stdout
