"""Runs the manual's examples against the test store, and compares what they print with what it shows."""

import os
import re
import shlex
import shutil
import subprocess
import sys
import uuid
from pathlib import Path

import pytest
from support.manual import ROOT, blocks_of, text_of

import bucketlog
from bucketlog_lab.store import Fault
from bucketlog_lab.store.server.ports import reserved_port

REAL_URL = "s3://my-bucket/team/log"
REAL_MIRROR, TEST_MIRROR = "s3://my-mirror--use1-az4--x-s3", "s3://bucketlog--lab1-az1--x-s3"


@pytest.fixture(autouse=True)
def own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}")
    monkeypatch.setenv("TMPDIR", str(tmp_path))


def run(*command):
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=300)
    assert done.returncode == 0, f"{command[-1]}\n{done.stdout}"
    return done.stdout


def run_shell(script):
    return run("bash", "-euo", "pipefail", "-c", script)


def run_console(transcript):
    """`...` stands for any text."""
    for command, shown in re.findall(r"^\$ (.*)\n((?:(?!\$ ).*\n)*)", transcript, re.MULTILINE):
        printed = run("bash", "-c", command)
        assert re.fullmatch(re.escape(shown).replace(r"\.\.\.", ".*"), printed, re.DOTALL), f"{command}\n{printed}"


def comments_on_prints(code):
    return re.findall(r"print\(.*\)  # (.*)", code)


def run_python(code):
    """The comment after each `print` is its output."""
    assert run(sys.executable, "-c", code).splitlines() == comments_on_prints(code)


def test_the_readme_brings_up_its_own_store(monkeypatch):
    local, watched, python, *tasks, _ = (text for _, text in blocks_of("README.md"))
    for name in [name for name in os.environ if name.startswith(("AWS_ENDPOINT", "AWS_REGION", "AWS_DEFAULT_REGION"))]:
        monkeypatch.delenv(name)
    assert "export AWS_ENDPOINT_URL_S3=http://127.0.0.1:9000 " in local  # or the commands would reach for AWS
    with reserved_port("127.0.0.1", 0) as port:
        script = local.replace("./run setup && source .venv/bin/activate\n", "").replace("9000", str(port))
        printed = run_shell(
            f"trap 'kill $(jobs -p); wait' EXIT\n{script}wait $!\npython - <<'END'\n{python}END\n{''.join(tasks)}"
        )
    assert watched in printed
    assert set(comments_on_prints(python)) <= set(printed.splitlines())
    assert 'tests/17/login\t{"status":"fail","ms":310}\n' in printed  # the job's result, as the scan finds it
    assert "Jobs: 2 done." in printed


def test_the_readme_with_a_bucket_that_is_already_there(url):
    *_, (_, real) = blocks_of("README.md")
    assert '{"text":"hello"}' in run_shell(real.replace(REAL_URL, url))


def test_the_tutorial(url):
    runners = {"console": run_console, "sh": run_shell, "python": run_python}
    for language, text in blocks_of("docs/tutorial.md"):
        runners[language](text.replace("s3://bucketlog/tutorial", url))


def run_page(page, first=0):
    runners = {"console": run_console, "sh": run_shell, "python": run_python, "toml": Path("bucketlog.toml").write_text}
    for language, text in blocks_of(page)[first:]:
        runners[language](text)


def test_the_page_on_pipelines(url):
    bucketlog.init(url)
    run_page("docs/pipelines.md", first=4)  # test_docs_ci.py runs those before
    assert "Jobs: 0 done." in run("bucketlog", "work", "--until-idle", "--queue", "none")


@pytest.mark.parametrize("topic", ["files", "import-export", "jobs", "leases", "queries", "rules", "schedules"])
def test_a_page_that_starts_in_a_new_checkout(topic, url):
    bucketlog.init(url)
    run_page(f"docs/{topic}.md")


def test_the_page_on_the_mirror(url):
    bucketlog.init(url)
    [(_, script)] = blocks_of("docs/mirror.md")
    mirror = f"{TEST_MIRROR}/{uuid.uuid4().hex}"
    assert re.search(rf"^mirror .*{mirror}/log", run_shell(script.replace(REAL_MIRROR, mirror)), re.MULTILINE)


def test_records_on_demand(url):
    bucketlog.init(url, "other")
    runners = {"sh": run_shell, "python": run_python, "toml": Path("bucketlog.toml").write_text}
    for language, text in blocks_of("docs/on-demand.md"):
        runners[language](text.replace(REAL_URL, url))
    run_shell("bucketlog apply | grep teams")


def test_the_python_reference(url):
    run_python("".join(text for _, text in blocks_of("docs/python.md")).replace(REAL_URL, url))


def section_of(page, title):
    return text_of(page).partition(f"\n## {title}\n")[2].partition("\n## ")[0]


def scripts_in(text):
    return re.findall(r"^```sh\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)


def recipe(title, url, page="docs/recipes.md"):
    [script] = scripts_in(section_of(page, title))
    return script.replace(REAL_URL, url)


@pytest.fixture
def db(url):
    bucketlog.init(url)
    with bucketlog.open(max_staleness=0, follow=False) as db:
        yield db


@pytest.fixture
def git(monkeypatch):
    for name in "GIT_AUTHOR_NAME", "GIT_AUTHOR_EMAIL", "GIT_COMMITTER_NAME", "GIT_COMMITTER_EMAIL":
        monkeypatch.setenv(name, "test")
    monkeypatch.setenv("GIT_CONFIG_GLOBAL", os.devnull)


def test_the_recipe_for_ci(url, git):
    bucketlog.init(url, "other")
    assert "Jobs: 1 done." in run_shell(recipe("CI and containers", url))


def test_the_recipe_for_worktrees(url, git):
    bucketlog.init(url, "other")
    assert '"hotfix"' in run_shell(recipe("Git worktrees", url))


def test_the_recipe_for_a_deploy_lock(db, url):
    assert "fencing token 1\n" in run_shell(recipe("A deploy lock", url))
    assert (db.get("deploys/production").value, db.leases()) == ("v42", [])


def test_the_recipe_for_a_deploy_lock_ends_a_deploy_that_hangs(db, url):
    script = recipe("A deploy lock", url).replace("set -e\n", "sleep 1000; exit\n").replace(" 1800 ", " 1 ")
    assert run_shell(f"{script.rstrip()} || echo exit $?").endswith("exit 142\n")  # so `sleep` has let go of the output
    assert db.leases() == []


@pytest.mark.skipif(not shutil.which("npm"), reason="needs Node.js")
@pytest.mark.parametrize("is_copied", [False, True])
def test_the_client_for_node(db, is_copied):
    install, program = (text for language, text in blocks_of("docs/serve.md") if language in ("sh", "js"))
    if is_copied:
        shutil.copy(Path(__file__).with_name("copied_client.mjs"), "bucketlog.mjs")
    else:
        Path("package.json").write_text("{}")
        run_shell(f"npm_config_offline=true {install.replace('PATH/TO/CLONE', shlex.quote(str(ROOT)))}")
    Path("main.mjs").write_text(program.replace('"bucketlog"', '"./bucketlog.mjs"') if is_copied else program)
    for _ in "absent", "present":
        assert run("node", "main.mjs").splitlines() == re.findall(r"console\.log\(.*; // (.*)", program)
        db.put("owner", "x\u2028" * 500_000)


def test_the_first_example_of_serve(db):
    run_console(blocks_of("docs/serve.md")[0][1])


def test_the_page_on_expiry(db):
    (_, rules), (_, transcript), (_, by_dates) = blocks_of("docs/expiry.md")
    Path("bucketlog.toml").write_text(rules)
    run_console(transcript)
    assert "Deleted" in run_shell(by_dates)


def test_the_recipe_for_being_on_call(db, url):
    db.jobs.submit("nightly", "nightly-17")
    with pytest.raises(bucketlog.LeaseLost), db.lease("deploy"), db.unfenced():  # the shell is an operator's
        printed = run_shell(recipe("On call", url, "docs/operations.md"))
    assert "oldest lease" in printed and [lease.state for lease in db.leases()] == ["broken"]


def test_the_recipes_for_a_tracker_and_for_bad_data(db, url):
    printed = run_shell(recipe("A tracker", url))
    [winner] = re.findall(r"(editor-\d+) won", printed)
    assert f'"assignee":"{winner}","labels":["bug"]}}' in printed and printed.count("does not meet") == 11
    assert "refused with 14" in printed
    nonsense = """BUCKETLOG_AUTHOR=ci@runner-7 bucketlog patch issues/7 '{"status": "closed"}'"""
    run_shell(nonsense)
    db.patch("issues/7", {"priority": 2})
    run_shell(recipe("Bad data", url, "docs/recovery.md"))
    assert [db.get("issues/7").value[field] for field in ("status", "priority")] == ["open", 2]
    assert run_shell(f"{nonsense} || echo exit $?").endswith("exit 15\n")
    run_shell(f"bucketlog unfreeze --author runner-7; {nonsense}")


def test_the_recipe_for_a_leaked_key(db, url):
    looking, undoing = scripts_in(section_of("docs/recovery.md", "A leaked key"))
    for _ in range(17):
        db.add("n")
    db.commit(put={"n": "stolen", "planted": 1}, submit=[{"name": "miner"}])
    db.apply({"miner": bucketlog.JobDefinition(command=["true"], schedule="@daily")})
    Path("bucketlog.toml").write_text("")
    assert "planted" in run_shell(looking)
    with pytest.raises(bucketlog.Frozen):
        db.add("m")
    run_shell(undoing)
    assert (db.add("n"), db.get("planted").exists, db.schedules.list(), db.status().problems) == (18, False, [], [])
    assert [job.state for job in db.jobs.list()] == ["cancelled"]


@pytest.mark.parametrize(("key", "state"), [("reports/1", "done"), ("flags/a", "failed")])
def test_the_recipe_for_code_that_is_not_trusted(db, url, monkeypatch, key, state):
    """With a stand-in for Docker."""
    Path("docker").write_text(f"""#!/bin/sh\necho '{{"{key}": 1}}'\n""")
    Path("docker").chmod(0o755)
    monkeypatch.setenv("PATH", f"{Path.cwd()}{os.pathsep}{os.environ['PATH']}")
    run_shell(recipe("Code that is not trusted", url))
    assert ([job.state for job in db.jobs.list()], bool(db.get(key))) == ([state], state == "done")


def test_the_recipe_for_a_lost_region(db, url, store, monkeypatch):
    section = section_of("docs/recovery.md", "A lost region")
    section = section.replace(REAL_URL, url).replace("s3://my-standby", f"{url}-standby")
    failing_over, retiring, rehearsing = scripts_in(section)
    db.put("backed up", 1)
    run_shell(re.search(r"`(bucketlog backup .*?)`", section)[1])
    assert "REHEARSAL" in run_shell(rehearsing)  # which must leave the way clear for the real one
    mistaken = rehearsing.replace("-C drill-1", "-C other").replace("--rehearsal --yes", "--failover --yes || true")
    assert "If it was a rehearsal" in run_shell(mistaken)
    db.put("stranded", 2)
    monkeypatch.setenv("BUCKETLOG_TIMEOUT", "3")
    store.set_faults([Fault("outage", prefix=f"{url.split('/', 3)[3]}/")])
    assert f"bucketlog retire {url}" in run_shell(failing_over).rpartition("Recovered from")[2]
    assert "may be open" in run_shell("bucketlog -C rescue doctor")
    with subprocess.Popen(["bash", "-euc", retiring], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as waiting:
        assert b"keep trying" in waiting.stderr.readline()
        store.set_faults([])
        assert b'"key":"stranded","value":2' in waiting.communicate(timeout=120)[0] and waiting.returncode == 0
    assert "may be open" not in run_shell("bucketlog -C rescue status; bucketlog -C rescue doctor")
    with pytest.raises(bucketlog.Diverged):
        db.put("too late", 3)


def test_the_recipe_for_upgrading(db, url):
    Path("bucketlog.toml").write_text('[jobs.nightly]\ncommand = ["true"]\nschedule = "@daily"\n')
    run_shell(recipe("Upgrading", url, "docs/operations.md"))
    assert [schedule.name for schedule in db.schedules.list()] == ["nightly"]


def test_the_commands_for_operators(url):
    bucketlog.init(url)
    text = text_of("docs/operations.md") + text_of("docs/recovery.md")
    for tested_above in "On call", "Upgrading", "Bad data", "A leaked key", "A lost region":
        text = re.sub(rf"\n## {tested_above}\n.*?(?=\n## )", "", text, flags=re.DOTALL)
    for script in scripts_in(text):
        with bucketlog.open(follow=False) as db:
            latest = db.commit(add={"n": 1}).commit
        # An earlier example drops the history.
        numbered = re.sub(r"(--to|show|revert) \d+", rf"\1 {latest - 1}", script)
        run_shell(numbered.replace(REAL_URL, url))
