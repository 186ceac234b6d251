"""`patch`, `add`, `del --prefix`, and the same in `txn`."""

import json


def test_patch_merges_fields(cli, teammate):
    teammate.put("doc", {"a": 1, "b": {"c": 2}})
    assert cli.json("patch", "doc", '{"a": null, "b": {"d": 0.10000000000000000001}}').keys() == {"commit", "lineage"}
    cli("patch", "doc", "-", "--if-version", "2", stdin='{"e": "é"}')
    assert cli("get", "doc").out == '{"b":{"c":2,"d":0.10000000000000000001},"e":"é"}\n'
    assert cli.error("patch", "doc", "{}", "--if-version", "2", code=4)["key"] == "doc"
    assert "not JSON" in cli("patch", "doc", "{a: 1}", code=2).err


def test_add_prints_the_total_and_keeps_its_bounds(cli):
    assert [cli("add", "n").out, cli("-q", "add", "n", "0.1").out] == ["1\n", "1.1\n"]
    assert cli.json("add", "n", "-3", "--at-least", "-1.9")["totals"] == {"n": -1.9}
    refused = cli.error("add", "n", "3", "--at-most", "1", code=4)
    assert refused["key"] == "n" and "'n' would be above 1" in refused["message"]
    for amount in "one", '"1"', "true":
        cli("add", "n", amount, code=2)
    assert cli("get", "n").out == "-1.9\n"


def test_a_document_takes_them_all(cli, teammate):
    teammate.commit(put={"a": 10, "tmp/1": 1, "tmp/2": 2})
    document = {"add": {"a": -4}, "at_least": {"a": 0}, "at_most": {"a": 6}, "patch": {"p": {"x": 1}}}
    saved = cli.json("txn", stdin=json.dumps(document | {"delete_prefix": ["tmp/"]}))
    assert (saved["totals"], saved["deleted"]) == ({"a": 6}, 2)
    plain = cli("txn", stdin=json.dumps(document))
    assert (plain.out, plain.err) == ("Saved as commit 3.\n", "a is now 2.\n")
    assert cli.error("txn", stdin=json.dumps(document), code=4)["key"] == "a"
    assert {record.key: record.value for record in teammate.scan()} == {"a": 2, "p": {"x": 1}}


def test_deleting_a_prefix_counts_and_asks_first(cli, teammate):
    teammate.commit(put={f"tmp/{n}": n for n in range(1200)} | {"tmq": 1})
    plan = cli.json("del", "--prefix", "tmp/", "--dry-run")
    assert (plan["deleted"], plan["dry_run"]) == (1200, True)
    cli("del", "tmq", "--dry-run", code=2)
    for answer, code, left in ("n", 1, 1201), ("y", 0, 1):
        terminal = cli.on_terminal("del", "--prefix", "tmp/")
        terminal.expect("deletes 1,200 records under 'tmp/'")
        terminal.type(answer + "\n")
        assert (terminal.finish(), teammate.scan().count()) == (code, left)
    terminal = cli.on_terminal("del", "--prefix", "tm", "--yes")
    assert terminal.finish() == 0 and b"Deleted 1 record in commit 3" in terminal.seen


def test_patch_takes_conditions_and_edits_lists(cli, teammate):
    teammate.commit(put={"issues/7": {"status": "open", "labels": ["ci"], "n": 1}, "issues/8": {"n": 2}})
    claim = "patch", "issues/7", "--if", "status=open", '{"assignee": "me"}', "--if", "assignee missing"
    cli(*claim)
    assert cli.error(*claim, code=4)["key"] == "issues/7"
    cli("patch", "issues/7", "--append", "labels=env=prod", "--append", "labels=7", "--remove", "labels=ci")
    cli("patch", "issues/9", "--append", "labels=bug", "--if-exists", code=4)
    for words in (), ("null", "--append", "labels=x"), ("--append", "labels="):
        cli("patch", "issues/7", *words, code=2)
    found = cli("-q", "scan", "--where", "labels has env=prod", "--where", "assignee ~ ME", "--fields", "labels")
    assert found.out == 'issues/7\t{"labels":["env=prod",7]}\n'
    assert cli("-q", "scan", "--sort", "-n,status", "--keys").out == "issues/8\nissues/7\n"
