"""`get` of several keys."""


def test_each_key_gets_an_answer_in_order(cli, teammate):
    teammate.commit(put={"a": "x", "b\nc": 2, "-d": None})
    found = cli.json_lines("get", "a", "no", "a", "--", "-d")
    assert [(it["key"], it["version"]) for it in found] == [("a", 1), ("no", 0), ("a", 1), ("-d", 1)]
    assert cli("get", "-r", "no", "a", code=3).out == "a\tx\n"
    assert cli("get", "a", "--json", "b\nc").out == cli("get", "a", "b\nc", "--json").out
    assert cli("--json", "get", "no", code=3).out == ""


def test_standard_input_takes_keys_as_scan_prints_them(cli, teammate):
    teammate.commit(put={"a": "x", "b\nc": 2, '"d': 3})
    assert cli("get", "--stdin", stdin=cli("scan", "--keys").out).out == cli("scan").out
    assert cli.json("get", "--stdin", "--at", "0", stdin="a\r\n")["version"] == 0
    assert cli("get", "--stdin").out == ""
    for words, stdin in (["--stdin", "a"], b""), ([], b""), (["--stdin"], b"\xff"), (["--stdin"], b"a\n\nb"):
        cli("get", *words, stdin=stdin, code=2)


def test_a_first_key_that_starts_with_a_byte_order_mark_keeps_it_through_a_pipe(cli, teammate):
    teammate.commit(put={"ann": 1, "\ufeffann": 2})
    assert cli.json("get", "--stdin", stdin=cli("scan", "--keys", "--start", "b").out)["value"] == 2
