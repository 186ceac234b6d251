"""The `bucketlog` command. It runs one command line, and turns whatever ends it into a message and an exit code."""

import gc
import os
import signal
import sys

from bucketlog.checkout import write_ids
from bucketlog.cli import logs
from bucketlog.cli.console import Console, ReaderLeft
from bucketlog.cli.interruption import run_until_interrupted
from bucketlog.cli.parsing import Answered, parse
from bucketlog.cli.session import Session
from bucketlog.errors import Error


def main() -> None:
    gc.freeze()  # or the collector would go through every module again at exit
    try:
        sys.exit(_run_and_report(sys.argv[1:]))
    except KeyboardInterrupt:
        sys.exit(130)


def _run_and_report(words: list[str]) -> int:
    _fill_closed_streams()
    console = Console(is_json="--json" in (words[: words.index("--")] if "--" in words else words))
    try:
        return _run(words, console)
    except ReaderLeft:
        return 128 + signal.SIGPIPE
    except Error as error:
        kind = next(kind for kind in type(error).__mro__ if kind.__module__ == Error.__module__)
        return console.error(kind.__name__, str(error), error.exit_code, **_details(error))
    except OSError as error:
        return console.error("Error", f"{error}.", 1)
    except MemoryError as error:
        error.__traceback__ = None  # it holds the memory that the message needs
        advice = "Allow it more, or split the work. `bucketlog import` writes any number of records in one commit."
        words = ["The command ran out of memory.", *getattr(error, "__notes__", ()), advice]
        return console.error("Error", " ".join(words), 1, ids=write_ids(error))
    except Exception:
        import traceback

        advice = "This is a bug in bucketlog. If the command writes, check `bucketlog log` before you repeat it."
        return console.error("Error", f"{advice}\n{traceback.format_exc().rstrip()}", 1)


def _run(words: list[str], console: Console) -> int:
    try:
        command, arguments = parse(words)
    except Answered as answer:
        console.write(str(answer).encode())
        return 0
    console.is_json, console.is_quiet = arguments.json, arguments.quiet

    handler = command.handler()
    logs.install(console, arguments.verbose, handler.is_service)
    return run_until_interrupted(handler.run, Session(arguments, console))


def _details(error: Error) -> dict[str, object]:
    return {name: value for name in ("id", "key", "line") if (value := getattr(error, name, None)) is not None}


def _fill_closed_streams() -> None:
    """Otherwise a file of the checkout could be opened as standard output, and be printed over."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)
