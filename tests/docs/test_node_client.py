"""The manual's client for Node keeps the promises of the Python library."""

import json
import os
import shutil
import subprocess
import sys
from decimal import Decimal
from pathlib import Path

import pytest
from manual import blocks_of

import bucketlog

pytestmark = pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js")


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, max_staleness=0, follow=False) as db:
        yield db


@pytest.fixture
def node(db, tmp_path):
    """Runs a program, and gives the JSON that it prints."""

    def run(program):
        client = next(text for language, text in blocks_of("docs/serve.md") if language == "js")
        (tmp_path / "bucketlog.mjs").write_text(client)
        (tmp_path / "main.mjs").write_text(f'import {{ connect }} from "./bucketlog.mjs";\n{program}')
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
        await db.call("sync");
        process.kill(parseInt(readFileSync(`/proc/self/task/${process.pid}/children`, "utf8")), "SIGKILL");
        process.on("exit", () => console.log(JSON.stringify(events)));
    """)
    assert events == [[1, "end"], [2, "error"]]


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
