"""Runs one command line in this process, and turns whatever ends it into a message and an exit code."""

import asyncio
import signal
import sys
from functools import partial

from bucketlog.checkout import Checkout, noted_ids
from bucketlog.cli import logs
from bucketlog.cli.console import Console, ReaderLeft
from bucketlog.cli.interruption import run_until_interrupted
from bucketlog.cli.parsing import Answered, parse
from bucketlog.cli.session import Session
from bucketlog.errors import Error
from bucketlog.handoff.caller import Call
from bucketlog.handoff.line import HOSTS


def run_and_report(words: list[str], call: Call) -> int:
    console = Console(is_json="--json" in (words[: words.index("--")] if "--" in words else words))
    console.unread = call.input
    try:
        return _run(words, console, call)
    except ReaderLeft:
        return 128 + signal.SIGPIPE
    except Error as error:
        return console.failure(error)
    except OSError as error:
        return console.error("Error", f"{error}.", 1)
    except MemoryError as error:
        error.__traceback__ = None  # it holds the memory that the message needs
        advice = "Allow it more, or split the work. `bucketlog import` writes any number of records in one commit."
        words = ["The command ran out of memory.", *getattr(error, "__notes__", ()), advice]
        return console.error("Error", " ".join(words), 1, ids=noted_ids(error))
    except Exception:
        import traceback

        advice = "This is a bug in bucketlog. If the command writes, check `bucketlog log` before you repeat it."
        return console.error("Error", f"{advice}\n{traceback.format_exc().rstrip()}", 1)


def _run(words: list[str], console: Console, call: Call) -> int:
    try:
        command, arguments = parse(words)
    except Answered as answer:
        console.write(str(answer).encode())
        return 0
    console.is_json, console.is_quiet = arguments.json, arguments.quiet

    handler = command.handler()
    logs.install(console, arguments.verbose, handler.is_service)
    host = _host if command.name in HOSTS and sys.platform == "linux" else None
    return run_until_interrupted(handler.run, Session(arguments, console, call, host))


def _host(checkout: Checkout) -> asyncio.Task[None]:
    from bucketlog.cli.handed_off import serve
    from bucketlog.handoff.host import host

    return asyncio.create_task(host(checkout.folder, partial(serve, checkout)))
