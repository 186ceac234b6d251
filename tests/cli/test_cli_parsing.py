"""Parsing, help, completion and the manual, which all follow the handlers' options."""

import inspect
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import bucketlog
from bucketlog.cli.commands import COMMANDS
from bucketlog.cli.options import GLOBAL_OPTIONS
from bucketlog.cli.parsing import Answered, parse

MANUAL = (Path(__file__).parents[2] / "docs" / "commands.md").read_text()
SECTIONS = dict(re.findall(r"^#+ (.+?)\n(.*?)(?=^#+ |\Z)", re.sub(r"(?s)```.*?```", "", MANUAL), re.M | re.S))


def flags_in(section):
    return {flag for cell in re.findall(r"^\| (.+?) \|", section, re.M) for flag in re.findall(r"`(--?[\w-]+)", cell)}


def flags_in_synopsis(command):
    [synopsis] = re.findall(rf"^    bucketlog {command.name}\b(.*(?:\n     .*)*)", MANUAL, re.M)
    return set(re.findall(r"(?<![\w-])--?[a-zA-Z][\w-]*", synopsis))


@pytest.mark.parametrize("command", COMMANDS.values(), ids=COMMANDS)
def test_a_command_has_a_handler_help_and_exactly_its_flags_in_the_manual(command):
    assert inspect.iscoroutinefunction(command.handler().run)
    flags = {flag for option in command.handler().options for flag in option.flags}
    assert flags_in_synopsis(command) == flags
    with pytest.raises(Answered) as help:
        parse(["help", *command.name.split()])
    assert all(flag in str(help.value) for flag in flags)


def test_the_manual_has_the_global_flags():
    assert flags_in(SECTIONS["Options of every command"]) >= {flag for it in GLOBAL_OPTIONS for flag in it.flags}


@pytest.mark.parametrize("command", COMMANDS.values(), ids=COMMANDS)
def test_a_repeated_option_adds_up_or_is_refused(command):
    for option in *command.handler().options, *GLOBAL_OPTIONS:
        if option.flags and option.placeholder and "action" not in option.settings:
            values = option.settings.get("choices") or (["1h", "2h"] if option.placeholder == "TIME" else ["1", "2"])
            with pytest.raises(bucketlog.InvalidInput, match=f"{option.flags[-1]} only once"):
                parse([*command.name.split(), option.flags[0], values[0], option.flags[-1], values[1]])


def test_lists_add_up_and_the_same_value_may_be_repeated():
    _, args = parse(["-C", "x", "job", "submit", "report", "--after", "a", "--after", "b", "-C", "x"])
    assert (args.after, args.directory) == (["a", "b"], "x")


def test_a_column_cannot_be_given_two_types(cli):
    words = "import - --format csv --key k --type n=bool --type n=int"
    assert "more than one type" in cli(*words.split(), stdin="k,n\na,1\n", code=2).err


def test_every_exported_name_exists():
    assert all(hasattr(bucketlog, name) for name in bucketlog.__all__)


@pytest.mark.parametrize(
    "line",
    [
        "-C x --timeout 2m --json job show 7",
        "job -C x show --json 7 --timeout=120",
        "job show 7 -Cx --json --timeout 120",
    ],
)
def test_global_flags_go_anywhere(line):
    command, args = parse(line.split())
    assert (command.name, args.id, args.directory, args.timeout, args.json) == ("job show", "7", "x", 120, True)


@pytest.mark.parametrize(
    ("words", "key", "value"),
    [
        (["put", "-1", "-2.5e3"], "-1", "-2.5e3"),
        (["put", "--", "--json", "1"], "--json", "1"),
        (["put", "--", "--", "1"], "--", "1"),
        (["put", "-s", "--", "k", "--"], "k", "--"),
        (["put", "help", "-m", "why", "-"], "help", "-"),
        (["-C", "put", "put", "put", "1"], "put", "1"),
    ],
)
def test_odd_keys_and_values(words, key, value):
    _, args = parse(words)
    assert (args.key, args.value, args.json) == (key, value, False)


@pytest.mark.parametrize("option", [["--json"], ["-C", "there"]], ids=" ".join)
@pytest.mark.parametrize("line", ["get a b c", "add a -3", "put a 1", "patch a {}", "show 7 a/"])
def test_an_option_may_stand_between_operands(line, option):
    words = line.split()
    for at in range(len(words)):
        assert parse([*words[:at], *option, *words[at:]]) == parse([*words, *option])
    assert parse([*words[:-1], *option, "--", words[-1]])[1].child == words[-1:]


def test_what_follows_the_dashes_belongs_to_the_locked_command():
    _, args = parse(["lock", "deploy", "-w", "5", "--", "git", "--json", "-C", "x", "--", "-h"])
    assert (args.name, args.wait, args.json, args.child) == (
        "deploy",
        5,
        False,
        ["git", "--json", "-C", "x", "--", "-h"],
    )


def test_a_flag_beats_a_variable(monkeypatch):
    monkeypatch.setenv("BUCKETLOG_TIMEOUT", "7")
    monkeypatch.setenv("BUCKETLOG_DIR", "there")
    assert [
        (it.timeout, it.directory) for _, it in (parse(["sync"]), parse(["sync", "--timeout", "1", "-C", "x"]))
    ] == [
        (7, "there"),
        (1, "x"),
    ]


@pytest.mark.parametrize(
    ("line", "advice"),
    [
        ("statsu", "bucketlog status"),
        ("rm a", "bucketlog del"),
        ("job", "job submit"),
        ("--json", "Give a command"),
        ("get", "KEY"),
        ("get a --stdin", "not both"),
        ("get a --jsno b", "no option --jsno"),
        ("put a 1 --if-absent --if-version 3", "not allowed"),
        ("get a --offline --at 3", "not allowed"),
        ("scan --limit -1", "whole number"),
        ("sync --timeout nan", "expected seconds"),
        ("sync --timeout 0", "more than 0"),
        ("join s3://a/b --limit-download fast", "20M"),
        ("follow --metrics 70000", "PORT"),
        ("rewind", "--to"),
        ("lock deploy make all", "after --"),
        ("put a hello world", "quotes"),
    ],
)
def test_a_mistake_gets_advice(line, advice):
    with pytest.raises(bucketlog.InvalidInput, match=advice):
        parse(line.split())


def test_help_version_and_usage_errors(nowhere):
    assert all(name in nowhere("--help").out for name in COMMANDS)
    assert re.fullmatch(r"bucketlog \d\S+\n", nowhere("--version").out)
    assert nowhere.error("get", code=2)["error"] == "InvalidInput"
    assert "bucketlog join" in nowhere("get", "a", code=9).err


@pytest.mark.parametrize(("line", "loaded"), [("get a", {"reads"}), ("--help", set())])
def test_a_command_loads_only_its_own_module(cli, line, loaded):
    listing = "import atexit, sys, bucketlog.cli; atexit.register(lambda: print(*sys.modules)); bucketlog.cli.main()"
    done = subprocess.run(
        [sys.executable, "-c", listing, *line.split()], cwd=cli.folder, capture_output=True, text=True
    )
    modules = set(done.stdout.splitlines()[-1].split())
    assert done.returncode == (3 if loaded else 0), done.stderr
    assert {name.rpartition(".")[2] for name in modules if name.startswith("bucketlog.cli.commands.")} == loaded


OFFERS = {
    "-C . jo": {"job", "join"},
    "schedule p": {"pause"},
    "schedule apply --p": {"--prune"},
    "job s": {"submit", "show"},
    "scan a --rev": {"--reverse"},
    "job list --state c": {"cancelled"},
    "completion z": {"zsh"},
}
ASK = {
    "bash": 'source ./script; COMP_WORDS=(bucketlog {0}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1)); _bucketlog; echo "${{COMPREPLY[@]}}"',  # noqa: E501
    "zsh": "compdef() {{ }}; compadd() {{ shift; print -- ${{(M)@:#$words[-1]*}} }}; source ./script; words=(bucketlog {0}); CURRENT=$#words; _bucketlog",  # noqa: E501
    "fish": "source ./script; complete -C 'bucketlog {0}' | cut -f1",
}


@pytest.mark.parametrize("name", ASK)
def test_completion(nowhere, name):
    if not shutil.which(name):
        pytest.skip(f"`{name}` is not on the PATH")
    (nowhere.folder / "script").write_text(nowhere("completion", name).out)
    for line, expected in OFFERS.items():
        offered = subprocess.check_output([name, "-c", ASK[name].format(line)], cwd=nowhere.folder, text=True)
        assert set(offered.split()) == expected
