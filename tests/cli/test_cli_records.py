"""Reading and writing records from a shell."""

import gzip
import json
import re

import pytest

AWKWARD_KEYS = [
    "a b",
    "tab\there",
    "line\nbreak",
    "\x1b[2J",
    '"quoted"',
    "back\\slash",
    "%b%d",
    "é😀",
    "\x9b1m",
    "\u202eevil",
]
CONTROL = re.compile("[\x00-\x08\x0b-\x1f\x7f-\x9f\u202e]")


def test_two_checkouts_from_start_to_finish(shells, url):
    one, two = shells("one"), shells("two")
    lineage = one.json("init", url)["lineage"]
    assert one.json("put", "builds/17", '{"ok": true}') == {"commit": 1, "lineage": lineage}
    assert two.json("join", url)["commit"] == 1
    record = {"key": "builds/17", "value": {"ok": True}, "version": 1, "commit": 1, "lineage": lineage}
    assert two.json("get", "builds/17") == two.json("scan") == record
    plain = two("get", "builds/17")
    assert plain.out == '{"ok":true}\n' and "commit 1" in plain.err
    assert two("del", "builds/17", "-q").out == ""
    (one.folder / "deep").mkdir()
    absent = two.error("-C", str(one.folder / "deep"), "get", "builds/17", code=3)
    assert (absent["error"], absent["commit"]) == ("Absent", 2)
    assert two.error("init", url, code=10)["error"] == "JoinRefused"


def test_values_from_arguments_and_standard_input(cli, teammate):
    cli("put", "negative", "-1e3")
    cli("put", "big", str(10**40))
    cli("put", "null", "null")
    cli("put", "piped", "-", stdin=b'\xef\xbb\xbf{\r\n "a": "\xc3\xa9"\r\n}\r\n')
    cli("put", "text", "007", "--string")
    values = {record.key: record.value for record in teammate.scan()}
    assert values == {"negative": -1000, "big": 10**40, "null": None, "piped": {"a": "é"}, "text": "007"}
    assert cli("get", "null").out == "null\n"
    assert cli("get", "text", "--raw").out == "007\n"


@pytest.mark.parametrize(
    ("words", "stdin", "advice"),
    [
        (["put", "a", "hello"], b"", "--string"),
        (["put", "a", "-"], b"", "empty"),
        (["put", "a", "-"], '"é"'.encode("utf-16"), "UTF-8"),
        (["put", b"\xff", "1"], b"", "Unicode"),
        (["put", "k" * 5000, "1"], b"", "limit"),
        (["txn"], b'{"puts": {}}', "no field"),
        (["txn"], b'{"delete": "a"}', "list"),
        (["del", "--prefix", ""], b"", "every record"),
        (["outcome", "17"], b"", "32 hex"),
        (["import", "-"], b'{"key": "a", "value": 1}\n{oops\n', "Line 2"),
        (["import", "missing.jsonl"], b"", "missing.jsonl"),
    ],
)
def test_bad_input_is_explained_and_writes_nothing(cli, teammate, words, stdin, advice):
    assert advice in cli.error(*words, stdin=stdin, code=2)["message"]
    assert teammate.sync().commit == 0


def test_conditions_and_transactions(cli, teammate):
    cli("put", "a", "1", "--if-absent")
    assert cli.error("put", "a", "2", "--if-absent", code=4)["key"] == "a"
    cli("del", "a", "--if-version", "9", code=4)
    cli("put", "a", "2", "--if-version", "1")
    document = json.dumps({"expect": {"a": 2, "b": 0}, "put": {"b": []}, "delete": ["a"], "add": {"n": 5}})
    assert cli.json("txn", "-m", "swap", stdin=document)["commit"] == 3
    cli("txn", stdin=document, code=4)
    assert [(record.key, record.value) for record in teammate.scan()] == [("b", []), ("n", 5)]
    assert next(teammate.log()).message == "swap"


def test_scan_options(cli, teammate):
    teammate.commit(put={f"k/{n}": n for n in range(6)} | {"other": 0})
    assert cli("scan", "k/", "--start", "k/2", "--end", "k/4").out == "k/2\t2\nk/3\t3\n"
    assert cli("scan", "--reverse", "-n", "2", "--keys", "k/").out == "k/5\nk/4\n"
    assert cli("scan", "--count").out == "7\n"
    assert cli.json("scan", "o", "--keys").keys() == {"key", "version", "commit", "lineage"}
    empty = cli("scan", "none", "--json")
    assert empty.out == "" and json.loads(empty.err)["commit"] == 1
    assert cli("scan", "--limit", "0", "--json").out == ""


def test_a_prefix_is_deleted_in_one_commit(cli, teammate):
    teammate.commit(put={f"tmp/{n}": n for n in range(3000)} | {"tmq": 1})
    deleted = cli.json("del", "--prefix", "tmp/")
    assert (deleted["commit"], deleted["deleted"]) == (2, 3000)
    assert cli.json("del", "--prefix", "tmp/")["deleted"] == 0
    assert (list(teammate.scan().keys()), teammate.sync().commit) == (["tmq"], 2)


def test_control_characters_never_reach_the_terminal_and_survive_as_json(cli, teammate):
    records = {key: key for key in AWKWARD_KEYS}
    teammate.commit(put=records, message="\x1b]0;title\x07\nsecond line")
    for words in ["scan"], ["scan", "--json"], ["log"], ["watch", "--from", "1", "--to", "1"], ["top"]:
        assert not CONTROL.search(cli(*words).out)
    exporting = cli.on_terminal("export")
    assert exporting.finish() == 0 and not CONTROL.search(exporting.seen.decode().replace("\r\n", "\n"))
    assert not CONTROL.search(cli("get", "\x1b[1m\x9b", code=3).err)
    assert {line["key"]: line["value"] for line in cli.json_lines("scan")} == records
    rows = [line.split("\t") for line in cli("scan").out.splitlines()]
    assert {json.loads(key) if key[0] == '"' else key: json.loads(value) for key, value in rows} == records


def test_export_then_import_gives_the_same_records(cli, teammate, shells, url):
    records = {key: [key, 10**30, 0.1, None] for key in AWKWARD_KEYS}
    teammate.commit(put=records)
    exported = cli("export").stdout
    assert cli.json("export", "-o", "all.jsonl.gz")["records"] == len(records)
    copy = shells("copy")
    copy("init", f"{url}-copy")
    assert copy.json("import", "-", stdin=gzip.compress(exported))["records"] == len(records)
    assert {line["key"]: line["value"] for line in copy.json_lines("scan")} == records
    copy("import", str(cli.folder / "all.jsonl.gz"))
    assert copy("export").stdout == exported


def test_csv_cells_stay_text_unless_asked(cli, teammate):
    (cli.folder / "people.csv").write_text("id,zip,age\nann,00501,41\n")
    cli("import", "people.csv", "--key", "id", "--type", "age=int")
    assert teammate.get("ann").value == {"id": "ann", "zip": "00501", "age": 41}


def test_history(cli, teammate):
    teammate.put("a", 1, message="first")
    teammate.put("b", 2)
    teammate.delete("a")
    assert [commit["commit"] for commit in cli.json_lines("log")] == [3, 2, 1]
    assert [commit["commit"] for commit in cli.json_lines("log", "--from", "2")] == [2, 3]
    assert re.fullmatch(r"commit 3 .*\n +del a\ncommit 1 .*first\n +put a  1\n", cli("log", "--key", "a").out)
    assert cli("get", "a", "--at", "2").out == "1\n"
    cli("get", "a", "--at", "3", code=3)
    cli("get", "a", "--at", "9", code=2)
    assert cli("watch", "--after", "1", "--to", "3").out == "2\tput\tb\t2\n3\tdel\ta\n"
