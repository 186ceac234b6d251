"""Which files, which store and which code a runner and its jobs use."""

import json
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from support.shell import COMMAND
from support.waiting import until

import bucketlog


def define(folder, **settings):
    lines = (f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
    (folder / "bucketlog.toml").write_text("".join(["[jobs.deploy]\n", *lines]))


def test_apply_gives_the_store_a_files_schedule_limit_and_queue(cli, teammate):
    define(cli.folder, command=["true"], schedule="@yearly", limit=1, limit_by="site", queue="prod")
    assert [(line["setting"], line["action"]) for line in cli.json_lines("apply", "--dry-run")] == [
        ("schedule", "added"),
        ("limit", "added"),
        ("queue", "added"),
    ]
    assert teammate.sync().commit == 0
    applied = cli("apply")
    assert "deploy: limit added as 1 at once for each 'site'" in applied.out + applied.err
    assert [change.action for change in teammate.apply(config=cli.folder / "bucketlog.toml")] == ["unchanged"] * 3

    define(cli.folder, command=["true"], limit=4)
    assert cli("work", "--until-idle").err.count("differs from the store's") == 3
    (cli.folder / "bucketlog.toml").write_text("")
    assert "No job is defined" in cli("work", code=2).err
    assert {line["action"] for line in cli.json_lines("apply")} == {"kept"}
    assert {line["action"] for line in cli.json_lines("apply", "--prune", "--allow-removal")} == {"removed"}


def test_max_jobs(cli, teammate):
    define(cli.folder, command=["true"])
    teammate.commit(submit=[{"name": "deploy"}] * 5)
    assert cli.json("work", "--max-jobs", "2", "-j", "4")["done"] == 2
    assert teammate.work({"deploy": lambda job: None}, max_jobs=1).done == 1
    assert len(teammate.jobs.list("pending")) == 2


@pytest.mark.parametrize("words", [["work", "--until-idle"], ["apply"], ["schedule", "apply"]], ids=" ".join)
def test_a_worktree_inside_a_checkout_is_not_given_the_outer_definitions(cli, words):
    (deep := cli.folder / "trees/branch/src").mkdir(parents=True)
    define(cli.folder, command=["true"])
    cli("-C", str(deep), *words)
    define(deep.parent, command=["false"])
    assert f"{deep.parent} has its own bucketlog.toml" in cli("-C", str(deep), *words, code=2).err
    cli("-C", str(deep), *words, "--config", "bucketlog.toml")


def test_python_opens_the_checkout_that_the_variable_names(cli, url, tmp_path, monkeypatch):
    bucketlog.init(f"{url}-other", other := tmp_path / "other")
    monkeypatch.chdir(cli.folder)
    monkeypatch.setenv("BUCKETLOG_DIR", str(other))
    with bucketlog.open() as named, bucketlog.open(".") as here:
        named.put("k", 1)
        assert cli.json("get", "k")["value"] == 1
        assert here.sync().commit == 0


@pytest.mark.parametrize("variable", ["prod", ""], ids=["BUCKETLOG_DIR is another checkout", "unset"])
def test_a_jobs_commands_reach_its_runners_store(cli, teammate, url, tmp_path, variable):
    bucketlog.init(f"{url}-prod", prod := tmp_path / "prod")
    (outside := tmp_path / "outside").mkdir()
    python = f"{sys.executable} -c 'import bucketlog; bucketlog.open().put(\"python\", 1)'"
    script = f"{shlex.join(COMMAND)} put inside 1 && {python} && cd {outside} && {shlex.join(COMMAND)} put outside 1"
    define(cli.folder, command=["sh", "-c", script])
    teammate.jobs.submit("deploy")
    report = cli.json("-C", str(cli.folder), "work", "--until-idle", env={"BUCKETLOG_DIR": variable and str(prod)})
    assert (report["done"], list(teammate.scan().keys())) == (1, ["inside", "outside", "python"])
    with bucketlog.open(prod) as db:
        assert db.sync().commit == 0


def test_a_job_whose_own_join_failed_does_not_fall_through_to_its_runners_store(cli, nowhere, teammate, url):
    env = {"BUCKETLOG_WORKSPACE": str(cli.folder)}
    nowhere("join", f"{url}-typo", env=env, code=7)
    nowhere("put", "k", "1", env=env, code=9)
    assert teammate.sync().commit == 0


@pytest.mark.parametrize("settings", [{"function": "tasks:deploy"}, {"command": ["true"]}], ids=["function", "command"])
@pytest.mark.parametrize("install", ["other code", "half done", "the same code"])
def test_a_runner_whose_code_is_replaced_spends_no_attempt(cli, teammate, tmp_path, monkeypatch, settings, install):
    source, installed = Path(bucketlog.__file__).parent, tmp_path / "site/bucketlog"
    shutil.copytree(source, installed)
    monkeypatch.setenv("PYTHONPATH", str(installed.parent))
    (cli.folder / "tasks.py").write_text("def deploy(job): pass")
    define(cli.folder, **settings)
    runner = cli.start("work", stderr=subprocess.STDOUT)
    until(lambda: any(queue.runners for queue in teammate.queues.list()))
    shutil.rmtree(installed)
    if install != "half done":
        shutil.copytree(source, installed)
    if install == "other code":
        (installed / "supervisor/children.py").write_text("from bucketlog.errors import NewInThisRelease")
    teammate.jobs.submit("deploy", "a")
    if install == "the same code":
        teammate.jobs.wait("a")
        runner.terminate()
    printed = runner.communicate(timeout=60)[0].decode()
    job = teammate.jobs.show("a")
    if install == "the same code":
        assert (runner.returncode, job.state) == (0, "done")
    else:
        assert (runner.returncode, job.state, job.attempts) == (1, "pending", [])
        assert "has changed on disk" in printed and "Traceback" not in printed


def test_import_with_no_header(cli, teammate):
    (cli.folder / "airports.dat").write_text('1,"Goroka, PG",\\N\n2,"Madang",20\n')
    assert cli.json("import", "airports.dat", "--no-header", "--key", "column_1")["records"] == 2
    assert teammate.get("1").value == {"column_1": "1", "column_2": "Goroka, PG", "column_3": "\\N"}


@pytest.mark.parametrize("command", [("apply",), ("schedule", "apply")])
def test_an_old_branchs_file_removes_nothing_unless_that_is_agreed_to(cli, teammate, command):
    define(cli.folder, command=["true"], schedule="@yearly")
    cli("apply")
    define(cli.folder, command=["true"])
    assert "--allow-removal" in cli(*command, *["--yes"] * (command == ("apply",)), code=2).err
    for answer, left in ("n", 1), ("y", 0):
        terminal = cli.on_terminal(*command)
        terminal.expect("remove the schedule of 'deploy'")
        terminal.type(f"{answer}\n")
        terminal.finish()
        assert len(teammate.schedules.list()) == left


def test_a_yes_covers_only_the_removals_that_were_shown(cli, teammate):
    define(cli.folder, command=["true"], schedule="@yearly")
    cli("apply")
    define(cli.folder, command=["true"])
    terminal = cli.on_terminal("apply")
    terminal.expect("[y/N]")
    teammate.apply({"deploy": bucketlog.JobDefinition(command=["true"], schedule="@yearly", limit=1)})
    terminal.type("y\n")
    terminal.finish()
    assert [line["action"] for line in cli.json_lines("apply", "--dry-run")] == ["removed", "removed"]


@pytest.mark.parametrize(
    "code", [{"command": ["./job.py"]}, {"command": [sys.executable, "-u", "job.py"]}, {"function": "job:main"}]
)
def test_a_job_has_its_variables_and_a_fresh_folder_that_is_removed(cli, teammate, code):
    (script := cli.folder / "job.py").write_text(f"""#!{sys.executable}
import json, os
def main(job=None):
    seen = {{"folder": os.getcwd(), "files": os.listdir(), "level": os.environ["LEVEL"]}}
    os.makedirs("cache/inner")
    os.chmod("cache", 0o500)
    print(os.environ["CI_TOKEN"])
    json.dump({{"put": {{os.environ["BUCKETLOG_JOB_ID"]: seen}}}}, open(os.environ["BUCKETLOG_RESULT"], "w"))
if __name__ == "__main__":
    main()
""")
    script.chmod(0o755)
    define(cli.folder, **code, fresh_folder=True, **{"env.LEVEL": "2", "env.CI_TOKEN": "not-to-be-shown"})
    teammate.commit(submit=[{"name": "deploy", "id": id} for id in "ab"])
    assert "not-to-be-shown" not in cli("work", "--until-idle").err
    seen = [record.value for record in teammate.get_many(["a", "b"])]
    assert [(it["files"], it["level"], Path(it["folder"]).exists()) for it in seen] == [([], "2", False)] * 2


def test_a_paused_machine_starts_nothing_until_it_is_resumed(cli, teammate):
    define(cli.folder, command=["false"])
    teammate.jobs.submit("deploy", "a")
    work, env = ("work", "--idle-timeout", "0.2s"), {"BUCKETLOG_AUTHOR": "ci/7"}
    assert "No runner of 'ci/7' is up" in cli("runner", "pause", "ci/7/0123abcd", "-m", "its disk").err
    assert "paused it: its disk" in cli("runners").err
    assert "paused it: its disk" in cli(*work, env=env).err and teammate.jobs.show("a").state == "pending"
    assert cli.json("runner", "resume", "ci/7") == {"name": "ci/7", "is_paused": False, "changed": True}
    assert cli.json(*work, env=env)["failed"] == 1
    assert cli.json("job", "list", "--runner", "ci/7")["id"] == "a"
    assert cli.json("job", "retry", "--runner", "ci/7")["state"] == "pending"
    cli("runner", "reload")
    cli("runner", "reload", "nobody", code=3)


def test_a_failure_is_announced_and_watched(cli, teammate):
    (cli.folder / "bucketlog.toml").write_text("""
        jobs.deploy = {command = ["false"], on_failure = "notify"}
        jobs.notify.command = ["sh", "-c", "echo $BUCKETLOG_JOB_ARGS > heard"]
    """)
    assert "deploy: on_failure added as 'notify'" in cli("apply").out
    teammate.jobs.submit("deploy", "a")
    with cli.start("job", "watch", "--state", "failed,lost", "--after", "0", "--json") as watcher:
        feed = teammate.jobs.watch("done")
        cli("work", "--until-idle")
        assert json.loads(watcher.stdout.readline()).items() >= {"event": "job", "id": "a", "state": "failed"}.items()
        watcher.terminate()
    assert next(feed).args == json.loads((cli.folder / "heard").read_text())
    cli("job", "watch", "--state", "running", code=2)


def test_a_pipeline_is_waited_for_and_its_commands_commits_name_their_job(cli, teammate):
    define(cli.folder, command=[*COMMAND, "put", "key", "1", "-m", "why"])
    cli("job", "wait", "--id-prefix", "ci/", code=3)
    cli("job", "wait", code=2)
    teammate.jobs.submit("deploy", "ci/a", delay="0s")
    cli("job", "wait", "--id-prefix", "ci/", "-w", "0", code=11)
    cli("work", "--until-idle")
    assert cli.json("job", "wait", "--id-prefix", "ci/")["state"] == "done"
    assert "(job ci/a)  why" in cli("log").out


def test_a_jobs_own_path_finds_its_program(cli, teammate):
    (program := cli.folder / "tools/only-here").parent.mkdir()
    program.symlink_to(shutil.which("true"))
    define(cli.folder, command=["only-here"], **{"env.PATH": str(program.parent)})
    teammate.jobs.submit("deploy")
    assert cli.json("work", "--until-idle")["done"] == 1
