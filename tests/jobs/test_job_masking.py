import json
import re
import shlex
import subprocess
from itertools import pairwise
from urllib.parse import quote, urlencode

import pytest
from hypothesis import given
from hypothesis import strategies as st

from bucketlog.jobs.output.masking import Masker, Secrets, secrets_in


def text(least, most):
    return st.text("abc", min_size=least, max_size=most).map(str.encode)


@given(st.lists(text(1, 5), max_size=3), text(0, 40), st.lists(st.integers(0, 40)))
def test_every_byte_of_every_secret_is_masked_wherever_the_stream_is_cut(secrets, data, cuts):
    hidden = {
        at + n for each in secrets for at in range(len(data)) if data.startswith(each, at) for n in range(len(each))
    }
    expected = re.sub(rb"#+", b"***", bytes(ord("#") if at in hidden else byte for at, byte in enumerate(data)))
    masker = Masker(secrets)
    parts = [masker.feed(data[start:end]) for start, end in pairwise([0, *sorted(cuts), 40])]
    assert b"".join(parts) + masker.feed(b"", is_last=True) == expected


def test_only_what_could_start_a_secret_is_held_back():
    masker = Masker([b"hunter22"])
    assert [masker.feed(part) for part in (b"done\n", b"a hun", b"t\n")] == [b"done\n", b"a ", b"hunt\n"]


def test_which_variables_are_secret():
    variables = {"GH_TOKEN": "ghp_123456\n", "USE_TOKEN": "1", "KEYBOARD": "dvorak", "PIN": "42", "EMPTY": ""}
    variables["SSH_KEY"] = "first line\n  second line"
    expected = {b"ghp_123456", b"42", b"first line\n  second line", b"first line", b"second line"}
    assert secrets_in(variables, ["PIN", "EMPTY", "UNSET"]) == expected


def bash(script, locale):
    def run(secret):
        variables = {"S": secret, "LC_ALL": locale, "PATH": "/usr/bin:/bin"}
        done = subprocess.run(["bash", "-c", script], env=variables, capture_output=True, text=True, check=True)
        return done.stdout + done.stderr

    return run


PRINTERS = {
    "json": lambda secret: json.dumps({"password": secret}),
    "json of json": lambda secret: json.dumps({"body": json.dumps([secret], ensure_ascii=False)}),
    "traceback": lambda secret: repr(KeyError(secret)),
    "traceback with both quotes": lambda secret: repr(KeyError(f"'{secret}' is \"bad\"")),
    "traceback in json": lambda secret: json.dumps(repr(KeyError(secret))),
    "bytes": lambda secret: repr(secret.encode()),
    "failed command": lambda secret: str(subprocess.CalledProcessError(1, shlex.join(["login", secret]))),
    "url": lambda secret: f"{quote(secret)} {urlencode({'p': secret})}",
    "trace": bash('set -x; : "$S" --password="$S"', "C.UTF-8"),
    "trace without utf-8": bash('set -x; : "$S"', "C"),
    "export": bash('declare -p S; printf %q "$S"', "C.UTF-8"),
}


@pytest.mark.parametrize("printer", PRINTERS)
@pytest.mark.parametrize("middle", ["'", '"', "\\", "$", " ", "é", "/+=", "<&>", "'\"\\$é `!"])
def test_a_secret_is_masked_however_it_is_escaped(printer, middle):
    secret = f"hunter{middle}zebra"
    masked = Secrets({"DB_PASSWORD": secret}, []).masked(PRINTERS[printer](secret))
    assert "***" in masked and "hunter" not in masked and "zebra" not in masked


@pytest.mark.parametrize(
    ("value", "printed", "shown"),
    [
        ("postgres://app:hunter22@db/app", "as app with hunter22", "as app with ***"),
        ("postgres://app:hun%40ter22@db/app", "hun@ter22 hun%40ter22", "*** ***"),
        ("postgres://app:hun@t/er22@db/app", "hun@t/er22", "***"),
        ("redis://:abc@cache,redis://:hunter22@b", "redis://:abc@cache abc hunter22", "redis:***cache abc ***"),
        ("https://0123456789abcdef@host/1", "0123456789abcdef@host", "***@host"),
        ("jdbc:mysql://db/app?user=app&password=hunter22&ssl=1", "app hunter22", "app ***"),
        ("Server=db;Uid=someone;Pwd=hunter22;AccountKey=zebra22==", "someone hunter22 zebra22==", "someone *** ***"),
        ("host=db password='hun ter22'", "hun ter22", "***"),
        ('{"user": "someone", "private_key": "line one\\nline two"}', "someone\nline two", "someone\n***"),
        ("https://example.test:8080/a/path", "https://example.test:8080/a/path", "https://example.test:8080/a/path"),
    ],
)
def test_a_password_inside_any_variable_is_masked(value, printed, shown):
    assert Secrets({"DATABASE_URL": value}, []).masked(printed) == shown


def test_a_message_that_cuts_a_secret_short_shows_none_of_it():
    secrets = Secrets({"API_TOKEN": "hunter2-hunter3-hunter4"}, [])
    assert secrets.masked_in_part("The key 'a/hunter2-hunt'... is long") == "The key 'a/***'... is long"


@pytest.mark.parametrize(
    "form",
    [
        '{\n  "user" : "app",\n  "password" :\t"%s"\n}',
        "{'password': '%s'}",
        "host = db user = app password = %s",
        "host=db password='it\\'s %s'",
        "Server=db;User Id=app;Password=x7&%s;",
        "Server=db;Password=x7 %s;User Id=app",
        'Server=db;Password="x7""%s"',
        "Driver={SQL Server};UID=app;PWD={x7;}}%s};",
        "app:%s@tcp(db:3306)/shop",
        "app:x7@%s@/shop",
        "jdbc:oracle:thin:app/%s@//db:1521/shop",
        "app/%s@//db:1521/shop",
    ],
)
def test_a_password_is_masked_in_each_kind_of_connection_string(form):
    value = form % "hunter22"
    assert b"hunter22" not in Masker(secrets_in({"DB": value}, [])).feed(value.encode(), is_last=True)


@pytest.mark.parametrize(
    "value", ["team/project@sha256:0a1b", "git@example.com:team/project", "app:stable@sha256:0a1b"]
)
def test_a_name_with_an_at_sign_is_no_password(value):
    assert secrets_in({"SOURCE": value}, []) == set()


@pytest.mark.parametrize(
    ("value", "password"),
    [
        ("host=db password={k9}hunter22 user=app", "{k9}hunter22"),
        ("password={noop}hunter22", "hunter22"),
        ("Password='hunter''22';User=a", "hunter'22"),
        ('Password="hunter""22";User=a', 'hunter"22'),
        (r"Password='hunter22\';User='a'", "hunter22\\"),
        ("PWD={hunter}}2;2};UID=a", "hunter}2;2"),
        (r"password='hunter\'22'", "hunter'22"),
        (r'{"password":"hunter\u0026\/22"}', "hunter&/22"),
    ],
)
def test_a_password_is_masked_as_its_program_would_read_it(value, password):
    assert password.encode() in secrets_in({"DB": value}, [])
