"""The client for Node keeps the promises of the Python library."""

import json
import os
import runpy
import shutil
import subprocess
import sys
from decimal import Decimal
from importlib.metadata import version
from pathlib import Path

import pytest
from support.manual import ROOT, blocks_of

import bucketlog
from bucketlog.cli.rpc.methods import METHODS

PACKAGE = ROOT / "clients/node"
TSC = PACKAGE / "node_modules/.bin/tsc"

pytestmark = pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js")


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, max_staleness=0, follow=False) as db:
        yield db


@pytest.fixture
def node(db, tmp_path):
    """Runs a program, and gives the JSON that it prints."""
    (tmp_path / "node_modules").mkdir()
    (tmp_path / "node_modules/bucketlog").symlink_to(PACKAGE)

    def run(program):
        (tmp_path / "main.mjs").write_text(f'import {{ connect }} from "bucketlog";\n{program}')
        env = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
        command = ["node", "main.mjs"]
        return json.loads(subprocess.check_output(command, cwd=tmp_path, env=env, start_new_session=True, timeout=120))

    return run


def test_it_refuses_what_json_would_change(db, node):
    errors = node("""
        const db = connect(), odd = [NaN, -Infinity, undefined, 2 ** 60, new Date(NaN), new Map(), [, 1], () => 1];
        const calls = odd.flatMap((it) => [{ value: { it } }, { value: 1, if_version: it }]);
        const errors = calls.map((params) => db.call("put", { key: "a", ...params }).catch((e) => e.error));
        console.log(JSON.stringify(await Promise.all(errors)));
        db.close();
    """)
    assert errors == ["InvalidInput"] * 16 and not db.get("a")


def test_a_value_that_it_reads_and_writes_back_keeps_every_digit(db, node):
    long = [2**53 + 1, -(10**30), Decimal("1234567890123456.789"), Decimal("1E-400"), 1e16]
    plain = [2**53 - 1, 0.1, -1.5e-7, 1e300, 0, 'x\\"12345678901234567890123\\', {"12345678901234567890": None}]
    db.put("a", long + plain)
    kinds = node("""
        const db = connect(), { value } = await db.call("get", { key: "a" });
        await db.call("put", { key: "b", value: [...value, 2n ** 64n] });
        console.log(JSON.stringify(value.map((it) => it.constructor.name)));
        db.close();
    """)
    assert db.get("b").value == [*db.get("a").value, 2**64]
    assert kinds == ["Exact"] * 5 + ["Number"] * 5 + ["String", "Object"]


@pytest.mark.skipif(sys.platform != "linux", reason="finds its child in /proc")
def test_only_open_watches_get_an_error_when_serve_dies(node):
    events = node("""
        import { readFileSync } from "node:fs";
        const events = [], db = connect(({ id, event }) => events.push([id, event]));
        await db.call("watch", { after: 0, through: 0 });
        await db.call("watch");
        await db.call("jobs.watch");
        await db.call("sync");
        process.kill(parseInt(readFileSync(`/proc/self/task/${process.pid}/children`, "utf8")), "SIGKILL");
        process.on("exit", () => console.log(JSON.stringify(events)));
    """)
    assert events == [[1, "end"], [2, "error"], [3, "error"]]


def test_a_handler_of_ctrl_c_can_still_write(node):
    saved = node("""
        const db = connect();
        await db.call("sync");
        await new Promise((resolve) => process.once("SIGINT", resolve).kill(-process.pid, "SIGINT"));
        for (const value of [1, 2]) await db.call("put", { key: "a", value });
        console.log(JSON.stringify(await db.call("put", { key: "a", value: 3 })));
        db.close();
    """)
    assert saved["commit"] == 3


def test_no_copy_turns_a_long_number_into_an_object(db, node):
    db.put("a", {"id": 2**60})
    errors = node("""
        const db = connect(), { value } = await db.call("get", { key: "a" });
        const copies = [structuredClone, (it) => JSON.parse(JSON.stringify(it)), (it) => ({ id: { ...it.id } })];
        const puts = copies.map(async (copy) => db.call("put", { key: "a", value: copy(value) }));
        console.log(JSON.stringify((await Promise.allSettled(puts)).map((it) => it.reason?.name)));
        db.close();
    """)
    assert errors == ["DataCloneError", "RangeError", "TypeError"]
    assert db.get("a").value == {"id": 2**60}


def test_a_length_of_time_may_be_text(db, node):
    delays, left_s, errors = node("""
        const db = connect();
        await db.call("jobs.submit", { name: "j", id: "a", delay: "1h" });
        await db.call("commit", { submit: [{ name: "j", id: "b", delay: "1h", args: { delay: "1h" } }] });
        const jobs = await db.call("jobs.list", { max_staleness: "0s" });
        const { name, generation, left_s } = await db.call("lease", { name: "x", ttl: "4m", wait: "1m" });
        await db.call("lease.release", { name, generation });
        await db.call("jobs.cancel", { id: "a" });
        await db.call("jobs.wait", { id: "a", timeout: "1m" });
        const odd = ["soon", "", "5", "-1h"].map((delay) => db.call("jobs.submit", { name: "j", delay }));
        const errors = (await Promise.allSettled(odd)).map((it) => it.reason?.error);
        console.log(JSON.stringify([jobs.map((job) => job.due_at - job.submitted_at), left_s, errors]));
        db.close();
    """)
    assert delays == pytest.approx([3600, 3600], abs=5) and 120 < left_s <= 240
    assert errors == ["InvalidInput"] * 4 and db.jobs.show("b").args == {"delay": "1h"}


def test_a_value_that_holds_itself_is_refused_but_one_may_repeat_a_part(db, node):
    error = node("""
        const db = connect(), part = [1], value = { a: part, b: part };
        await db.call("put", { key: "a", value });
        part.push(value);
        console.log(JSON.stringify(await db.call("put", { key: "a", value }).catch((it) => it.error ?? it.name)));
        db.close();
    """)
    assert (error, db.get("a").value) == ("InvalidInput", {"a": [1], "b": [1]})


def test_the_package_is_in_step_with_serve():
    assert json.loads((PACKAGE / "package.json").read_text())["version"] == version("bucketlog")
    written = runpy.run_path(str(ROOT / "tools/node_types.py"))["declarations"]()
    assert (PACKAGE / "methods.d.ts").read_text() == written, "run `python tools/node_types.py`"


EVERY_CALL = """
    await db.call("put", { key: "a", value: { n: 1, tags: [] } });
    const watch = db.call("watch", { after: 0 });
    await watch;
    await db.call("jobs.watch", { after: 0 });
    const { name, generation } = await db.call("lease", { name: "deploy", ttl: "5m" });
    await db.call("lease.renew", { name, generation });
    await db.call("leases");
    await db.call("patch", { key: "a", append: { tags: "x" }, where: [["n", "==", 1]], lease: name, generation });
    await db.call("lease.release", { name, generation });
    await db.call("add", { key: "n", amount: 2n });
    await db.call("commit", { put: { b: null }, submit: [{ name: "j", id: "later", delay: "1h" }] });
    await db.call("get", { key: "absent", max_staleness: 0 });
    await db.call("get_many", { keys: ["a"] });
    await db.call("get_at", { key: "a", commit: 1 });
    await db.call("scan", { sort: ["-n"], fields: ["n"] });
    await db.call("scan", { count: true });
    await db.call("scan", { group_by: "n", sum: ["n"] });
    await db.call("ls");
    await db.call("log", { since: "1h" });
    await db.call("show", { commit: 1 });
    await db.call("sync");
    await db.call("status");
    await db.call("delete", { key: "b" });
    await db.call("delete_prefix", { prefix: "n" });
    await db.call("jobs.submit", { name: "j", id: "new", args: { a: 1 } });
    await db.call("jobs.list");
    await db.call("jobs.show", { id: "ran" });
    await db.call("jobs.logs", { id: "ran" });
    await db.call("jobs.cancel", { id: "new" });
    await db.call("jobs.wait", { id: "new", timeout: "1m" });
    await db.call("jobs.wait_many", { id_prefix: "new" });
    await db.call("jobs.retry_many", { state: "cancelled", dry_run: true });
    await db.call("jobs.retry", { id: "new" });
    await db.call("jobs.delete", { id: "ran" });
    await db.call("triggers.list");
    await db.call("put_file", { key: "f", file: "bucketlog.toml" });
    await db.call("get_file", { key: "f", to: "copy.toml" });
    await db.call("freeze", { prefix: "f", message: "why" });
    await db.call("unfreeze", { prefix: "f" });
    await db.call("runners.pause", { name: "box" });
    await db.call("runners.aside");
    await db.call("runners.list");
    await db.call("runners.resume", { name: "box" });
    await db.call("runners.reload");
    await db.call("runners.drain", { name: "box" });
    const failure = await db.call("outcome", { id: "no write's" }).catch((error) => error);
"""
MISTAKES = [
    'db.call("gte", { key: "a" })',
    'db.call("get")',
    'db.call("scan", { where: [["n", "=", 1]] })',
    'db.call("put", { key: "a", value: 1, if_verison: 1 })',
    '(await db.call("scan", { count: true })).length',
    '(await db.call("jobs.show", { id: "a" })).state',
]


@pytest.mark.skipif(not (TSC.exists() or os.environ.get("CI")), reason="needs `npm install` in clients/node")
def test_tsc_accepts_the_client_and_what_every_method_takes_and_gives(db, node, tmp_path):
    (tmp_path / "bucketlog.toml").write_text('[jobs.j]\ncommand = ["echo", "hello"]')
    db.jobs.submit("j", "ran")
    db.work(max_jobs=1)
    replies, events, failure = node(f"""
        const replies = [], events = [], real = connect((event) => events.push(event));
        const db = {{ call(method, params) {{
            const reply = real.call(method, params);
            reply.then((result) => replies.push([method, result]), () => {{}});
            return reply;
        }} }};
        {EVERY_CALL}
        while (!["put", "job"].every((kind) => events.some((it) => it.event === kind))) await real.call("sync");
        await db.call("cancel", {{ id: watch.id }});
        real.close();
        process.on("exit", () => console.log(JSON.stringify([replies, events, failure])));
    """)
    assert {method for method, _ in replies} == set(METHODS) - {"outcome"}
    assert {event["event"] for event in events} >= {"put", "job", "error"}
    lines = [
        'import { connect, type Failure, type Methods, type WatchEvent } from "bucketlog";\nconst db = connect();',
        EVERY_CALL,
        *(f'({json.dumps(result)}) satisfies Methods["{method}"]["result"];' for method, result in replies),
        f"({json.dumps(events)}) satisfies WatchEvent[];",
        f"({json.dumps(failure)}) satisfies Failure;",
        *(f"// @ts-expect-error\n{mistake};" for mistake in MISTAKES),
    ]
    (tmp_path / "typed.mts").write_text("\n".join(lines))
    (tmp_path / "manual.mts").write_text(next(text for kind, text in blocks_of("docs/serve.md") if kind == "js"))
    project = {
        "extends": str(PACKAGE / "tsconfig.json"),
        "compilerOptions": {"typeRoots": [str(PACKAGE / "node_modules/@types")]},
        "include": ["*.mts"],
    }
    (tmp_path / "tsconfig.json").write_text(json.dumps(project))
    for folder in PACKAGE, tmp_path:
        checked = subprocess.run([TSC, "--project", folder], capture_output=True, text=True, timeout=300)
        assert checked.returncode == 0, checked.stdout
