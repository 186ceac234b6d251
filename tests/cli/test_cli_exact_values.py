"""The command stores and prints what it was given, or refuses it."""

import pytest

LONG = "12345678901234567890.12"


def test_every_command_shows_every_digit(cli):
    cli("put", "a", LONG)
    cli("txn", stdin=f'{{"put": {{"b": {LONG}}}, "add": {{"c": {LONG}}}}}')
    cli("import", "-", "--key", "id", "--type", "n=number", "--type", "j=json", stdin=f"id,n,j\nd,{LONG},[{LONG}]\n")
    assert cli("get", "a").out == cli("get", "c").out == cli("get", "a", "--at", "1").out == f"{LONG}\n"
    assert cli("get", "d", "--json").out.count(LONG) == 2
    for words in ["scan"], ["export"], ["log", "--json"]:
        assert cli(*words).out.count(LONG) == 5, words


def test_a_jobs_args_keep_every_digit(cli):
    cli("job", "submit", "pay", "--id", "j", "--args", f'{{"sum": {LONG}}}')
    assert LONG in cli("job", "show", "j", "--json").out
    cli("job", "submit", "pay", "--id", "j", "--args", f'{{"sum": {LONG}1}}', code=4)


@pytest.mark.parametrize(
    ("words", "stdin", "message"),
    [
        (["put", "k", '{"a": 1, "a": 2}'], "", "The value repeats a field: 'a'"),
        (["txn"], '{"put": {"k": 1, "k": 2}}', "The transaction repeats a field: 'k'"),
        (["txn"], '{"add": {"k": 1, "k": 2}}', "The transaction repeats a field: 'k'"),
        (["put", "k", "-", "--string"], "", "Standard input is empty"),
        (["put", "k", "-"], "[" * 99999 + "]" * 99999, "The value is nested more than 200"),
    ],
    ids=range(5),
)
def test_what_would_lose_something_is_refused(cli, words, stdin, message):
    assert cli.error(*words, stdin=stdin, code=2)["message"].startswith(message)
    assert cli("scan").out == ""


def test_empty_text_can_be_stored_on_purpose(cli):
    cli("put", "k", "", "--string")
    assert cli("get", "k").out == '""\n'


def test_an_import_says_what_it_left_out(cli):
    words = "import", "-", "--key", "id", "--prefix", "p/", "--encoding", "cp1252", "--quoting", "none"
    data = 'id;name\na;old\na;"Zoë"\n'.encode("cp1252")
    assert "2 records but only 1 distinct key: 'p/a'" in cli(*words, stdin=data, code=2).err
    done = cli(*words, "--duplicates", "last", stdin=data)
    assert done.out == "Imported 1 record in commit 1. Left out 1 earlier record of the same keys.\n"
    assert cli.json("get", "p/a")["value"] == {"id": "a", "name": '"Zoë"'}
