"""A job's secrets stay out of the log, the bucket and the terminal, and can be erased."""

import json
import sys

import pytest
import zstandard

import bucketlog

PASSWORD = "hunter22'zebra\"horse\\staple-and-more-than-forty-characters-giraffe"
VARIABLES = {"DB_PASSWORD": PASSWORD, "DATABASE_URL": "postgres://app:walrus99@db/app"}
WORDS = "hunter22", "zebra", "horse", "staple", "giraffe", "walrus99"
RESULTS = {
    "fail": "json.dumps({'fail': 'no login as ' + secret})",
    "malformed": "'{\"put\": ' + secret",
    "field": "json.dumps({secret: 1})",
    "long key": "json.dumps({'put': {secret * 100: 1}})",
    "patch": "json.dumps({'patch': {'k': secret}})",
}


def define(cli, commands, **settings):
    lines = [f"{name} = {json.dumps(value)}" for name, value in settings.items()]
    tables = ([f"[jobs.{json.dumps(name)}]", f"command = {json.dumps(it)}", *lines] for name, it in commands.items())
    (cli.folder / "bucketlog.toml").write_text("\n".join(line for table in tables for line in table))


def unpacked(data):
    """With the contents of every Zstandard frame in it."""
    parts, at = [data], -1
    while (at := data.find(zstandard.FRAME_HEADER, at + 1)) >= 0:
        try:
            parts.append(zstandard.ZstdDecompressor().decompressobj().decompress(data[at:]))
        except zstandard.ZstdError:
            continue
    return b"".join(parts).decode(errors="replace")


def in_bucket(store, url):
    return "".join(unpacked(store.read(key)) for key in store.list(url + "/"))


def on_disk(folder):
    return "".join(unpacked(path.read_bytes()) for path in (folder / ".bucketlog").rglob("*") if path.is_file())


def leaked(text):
    return [word for word in WORDS if word in text]


def test_a_result_takes_no_secret_into_the_log(cli, teammate, store, url):
    writing = "import json, os; secret = os.environ['DB_PASSWORD']; open(os.environ['BUCKETLOG_RESULT'], 'w').write(%s)"
    define(cli, {name: [sys.executable, "-c", writing % result] for name, result in RESULTS.items()})
    teammate.commit(submit=[{"name": name, "id": name} for name in RESULTS])
    worked = cli("work", "--until-idle", env=VARIABLES)
    assert [job.state for job in teammate.jobs.list()] == ["failed"] * len(RESULTS)
    assert teammate.jobs.show("fail").attempts[0].error == "no login as ***"
    assert leaked(worked.err + in_bucket(store, url)) == []


@pytest.mark.parametrize("is_shared", [False, True])
def test_the_runner_masks_what_it_shows_and_keeps_as_well_as_what_it_shares(cli, teammate, store, url, is_shared):
    traced = ["bash", "-xc", 'x=${DATABASE_URL#*app:}; : "$DB_PASSWORD" "${x%@*}"; printf "ends with hun"']
    define(cli, {"traced": traced}, share_output=is_shared)
    teammate.jobs.submit("traced", "one")
    printed = [cli("work", "--until-idle", env=VARIABLES).err]
    printed += (cli("job", command, "one").out for command in ("show", "wait", "logs"))
    assert all("***" in text and "ends with hun" in text for text in printed)
    assert leaked("".join(printed) + in_bucket(store, url) + on_disk(cli.folder)) == []


def test_a_callables_exception_and_result_are_masked(teammate, store, url, monkeypatch):
    def raises(job):
        raise KeyError(PASSWORD)

    monkeypatch.setenv("DB_PASSWORD", PASSWORD)
    functions, events = {"raises": raises, "fails": lambda job: {"fail": PASSWORD}}, []
    teammate.commit(submit=[{"name": name, "id": name} for name in functions])
    assert teammate.work(functions, until_idle=True, on_event=events.append).failed == 2
    shown = repr([events, *map(teammate.jobs.show, functions)])
    assert "KeyError: '***'" in shown and leaked(shown + in_bucket(store, url)) == []


@pytest.mark.parametrize("size", [1, 7000])
def test_delete_snapshot_and_gc_leave_a_secret_in_no_object_and_no_checkout(cli, shells, teammate, store, url, size):
    define(cli, {"echo": ["sh", "-c", 'echo "$BUCKETLOG_JOB_ARGS"']}, share_output=True)
    teammate.jobs.submit("echo", "kept", "harmless")
    teammate.jobs.submit("echo", "leak", ["walrus99"] * size)
    for option in "--yes", "--dry-run":
        assert "is pending" in cli("job", "delete", "leak", option, code=4).err
    cli("work", "--until-idle")
    cli("snapshot")
    assert leaked(in_bucket(store, url)) == leaked(on_disk(cli.folder)) == ["walrus99"]
    assert "pass --yes" in cli("job", "delete", "leak", code=2).err
    assert cli.json("job", "delete", "leak", "--dry-run") == {"id": "leak", "deleted": False}
    cli("job", "delete", "no such job", "--dry-run", code=3)
    assert leaked(cli("--json", "job", "delete", "leak", "--yes").out) == []
    cli("snapshot")
    cli("gc", "--keep-history", "0", "--yes")
    bucketlog.join(url, (new := shells("new")).folder)
    assert leaked(in_bucket(store, url) + on_disk(cli.folder) + on_disk(new.folder)) == []
    new("job", "show", "leak", code=3)
    new("job", "delete", "leak", "--yes", code=3)
    assert "harmless" in new("job", "logs", "kept").out
    assert (teammate.jobs.delete("kept"), teammate.jobs.delete("kept")) == (True, False)
