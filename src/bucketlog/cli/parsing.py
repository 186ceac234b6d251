"""Turns a command line into a command and its arguments. Only that command's parser is built."""

import os
import re
from argparse import Action, ArgumentParser, ArgumentTypeError, Namespace, RawDescriptionHelpFormatter
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Any, NoReturn

from bucketlog.cli.commands import COMMANDS, GROUPS, Command
from bucketlog.cli.options import GLOBAL_OPTIONS, GLOBALS_WITH_VALUES, Option, positive_seconds
from bucketlog.errors import InvalidInput

_LITERAL = "\0"
_OTHER_NAMES = {
    "delete": "del",
    "rm": "del",
    "set": "put",
    "list": "scan",
    "clone": "join",
    "jobs": "job",
    "schedules": "schedule",
    "triggers": "trigger",
    "queues": "queue",
}


class Answered(Exception):
    """The line asks only for this text."""


class _Parser(ArgumentParser):
    def error(self, message: str) -> NoReturn:
        advice = (
            " Put -- before text that starts with a dash."
            if re.search("(required:|one of) .*(KEY|VALUE)", message)
            else ""
        )
        raise InvalidInput(f"{message[:1].upper()}{message[1:]}.{advice} See `{self.prog} --help`.")

    def print_help(self, file: object = None) -> NoReturn:
        raise Answered(self.format_help())


class _Once(Action):
    """Stores an option's value. argparse would let a second replace the first without a word."""

    _is_given = False

    def __call__(self, parser: ArgumentParser, namespace: Namespace, value: Any, flag: str | None = None) -> None:
        if self._is_given and value != getattr(namespace, self.dest):
            parser.error(f"give {self.option_strings[-1]} only once: it takes one value")
        self._is_given = True
        setattr(namespace, self.dest, value)


def parse(words: list[str], environ: Mapping[str, str] = os.environ) -> tuple[Command, Namespace]:
    command, words = _find_command(words)
    at = words.index("--") if "--" in words else len(words)
    words, literal = words[:at], words[at + 1 :]
    while "--sort" in words[:-1] and re.match("-[^-].", words[(at := words.index("--sort")) + 1]):
        words[at : at + 2] = [f"--sort={words[at + 1]}"]  # or `-updated` would be taken for an option
    # argparse drops or misreads some words after `--`, so they are marked with a byte that no argument can hold.
    operands = [] if command.handler().runs_child else [_LITERAL + word for word in literal]
    arguments, extra = _parser(command).parse_known_intermixed_args([*words, *operands], Namespace(child=literal))
    _require_one_form(command, arguments)
    if extra or (command.handler().runs_child and not literal):
        raise _misplaced(command, extra)
    if arguments.directory is None:
        arguments.directory = environ.get("BUCKETLOG_DIR") or "."
    if arguments.timeout is None and (timeout := environ.get("BUCKETLOG_TIMEOUT")):
        try:
            arguments.timeout = positive_seconds(timeout)
        except ArgumentTypeError as error:
            raise InvalidInput(f"BUCKETLOG_TIMEOUT is not valid: {error}.") from None
    return command, arguments


def _require_one_form(command: Command, arguments: Namespace) -> None:
    """Before Python 3.12, argparse cannot both check this and take options between operands."""
    for option in command.handler().options:
        if operand := option.replaces:
            flag = option.flags[-1]
            if (getattr(arguments, operand.lower()) is not None) == getattr(arguments, flag.lstrip("-")):
                _parser(command).error(f"give one of {operand} and {flag}, but not both")


def _misplaced(command: Command, extra: list[str]) -> InvalidInput:
    see = f"See `bucketlog {command.name} --help`."
    if extra and extra[0].startswith("-"):
        return InvalidInput(f"`{command.name}` has no option {extra[0]}. {see}")
    if command.handler().runs_child:
        return InvalidInput("Give the command to run after --, as in `bucketlog lock NAME -- make deploy`.")
    word = _unmarked(extra[0])
    return InvalidInput(f"There is one word too many, at {word!r}. Put quotes around text with spaces. {see}")


def _unmarked(word: str) -> str:
    return word.removeprefix(_LITERAL)


def _operand(convert: Callable[[str], object], word: str) -> object:
    return convert(_unmarked(word))


def _find_command(words: list[str]) -> tuple[Command, list[str]]:
    """The command, and the other words. Global options may stand before it, or between its words."""
    flags: list[str] = []
    name = ""
    rest = iter(words)
    for word in rest:
        if word in GLOBALS_WITH_VALUES or re.fullmatch("-[qv]C", word):
            flags += word, next(rest, "")
        elif word == "help" and not name:
            flags.append("--help")
        elif word.startswith("-"):
            flags.append(word)
        elif (name := f"{name} {word}".strip()) in COMMANDS:
            return COMMANDS[name], [*flags, *rest]
        elif not _family(name):
            raise _no_such_command(name)
    if "--version" in flags:
        from importlib.metadata import version

        raise Answered(f"bucketlog {version('bucketlog')}\n")
    if "--help" in flags or "-h" in flags or not words:
        raise Answered(_overview({f"{name} commands".capitalize(): _family(name)} if name else GROUPS))
    choices = ", ".join(command.name for command in _family(name))
    raise InvalidInput(f"Give one of: {choices}." if name else "Give a command. `bucketlog --help` lists them.")


def _family(name: str) -> list[Command]:
    return [command for command in COMMANDS.values() if command.name.startswith(f"{name} ")]


def _no_such_command(name: str) -> InvalidInput:
    from difflib import get_close_matches

    guesses = [_OTHER_NAMES[name]] if name in _OTHER_NAMES else get_close_matches(name, COMMANDS, 1, 0.65)
    advice = f"Did you mean `bucketlog {guesses[0]}`?" if guesses else "`bucketlog --help` lists them."
    return InvalidInput(f"There is no command {name!r}. {advice}")


def _parser(command: Command) -> ArgumentParser:
    handler = command.handler()
    parser = _Parser(
        prog=f"bucketlog {command.name}",
        usage=_usage(command),
        description=f"{command.help}.",
        epilog=f"example:\n  {handler.example}" if handler.example else None,
        allow_abbrev=False,  # a later option would change what an abbreviation means
        formatter_class=partial(RawDescriptionHelpFormatter, width=100, max_help_position=28),
    )
    parser._negative_number_matcher = re.compile(r"-\d")  # before Python 3.14, -1e5 is taken for an option
    _add(parser, handler.options)
    _add(parser.add_argument_group("options of every command"), GLOBAL_OPTIONS)
    return parser


def _usage(command: Command) -> str:
    handler = command.handler()
    operands = [option.placeholder for option in handler.options if not option.flags]
    required = [f"{o.flags[-1]} {o.placeholder}" for o in handler.options if o.settings.get("required")]
    child = ["-- CMD..."] if handler.runs_child else []
    return " ".join(["bucketlog", command.name, *operands, *required, "[options]", *child])


def _add(parser: Any, options: Iterable[Option]) -> None:
    rivals: dict[str, Any] = {}
    for option in options:
        if option.excludes and option.excludes not in rivals:
            rivals[option.excludes] = parser.add_mutually_exclusive_group()
        add = partial(rivals.get(option.excludes, parser).add_argument, help=option.help, **option.settings)
        if not option.flags:
            name = option.placeholder.strip("[].")
            convert = option.settings.get("type", str)
            add(
                name.lower(),
                metavar=name,
                type=partial(_operand, convert),
                nargs=None if name == option.placeholder else "*" if "..." in option.placeholder else "?",
            )
        elif option.placeholder:
            add(*option.flags, metavar=option.placeholder, action=option.settings.get("action", _Once))
        else:
            add(*option.flags, action="store_true")


def _overview(groups: dict[str, list[Command]]) -> str:
    lines = ["usage: bucketlog [options] COMMAND ...", "", "A shared record store, leases and jobs on one S3 bucket."]
    for title, commands in groups.items():
        lines += "", title, *(f"  {command.name:<16} {command.help}" for command in commands)
    lines += "", "Options, before or after the command"
    lines += (f"  {', '.join(o.flags) + ' ' + o.placeholder:<20} {o.help}" for o in GLOBAL_OPTIONS)
    lines += f"  {'--version':<20} print the version", "", "`bucketlog COMMAND --help` describes a command.", ""
    return "\n".join(lines)
