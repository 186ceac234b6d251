"""`bucketlog-lab store`: serve, or change and inspect a store that is being served."""

import argparse
import json
import os
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from bucketlog_lab.store.control import StoreControl, StoreError
from bucketlog_lab.store.faults import KINDS, Fault
from bucketlog_lab.store.server.processes import Listening, serve, serve_front
from bucketlog_lab.store.settings import PROFILES, Settings

MAX_WORKERS = 256
DEFAULT_PORT = 9000
PROFILE_NAMES = ["none", *PROFILES]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "action",
        nargs="?",
        default="serve",
        choices=list(ACTIONS),
        help="serve (the default); replace a running store's faults, release its held requests or show its stats; "
        "be a front that answers some of its clients; or measure a new store's limits",
    )
    parser.add_argument(
        "-f",
        "--fault",
        dest="faults",
        action="append",
        default=[],
        metavar="FAULT",
        help=f"repeatable; such as 'internal method=PUT prefix=demo/ probability=0.01'. Kinds: {', '.join(KINDS)}",
    )
    parser.add_argument("--profile", choices=PROFILE_NAMES, help="S3's latency and limits; harsh is a bad day of it")
    parser.add_argument("--seed", type=int, help="for faults and latencies (default 0)")

    serving = parser.add_argument_group("serving")
    serving.add_argument("--folder", type=Path, help="where objects are kept (default: a folder removed on exit)")
    serving.add_argument("--host", default="127.0.0.1", help="whoever can reach this address can control the store")
    serving.add_argument("--port", type=int, default=DEFAULT_PORT, help="0 picks a free one (default %(default)s)")
    serving.add_argument("--workers", type=int, default=min(8, os.cpu_count() or 1), help="default %(default)s")
    serving.add_argument("--fronts-port", type=int, help="where fronts join the store (default: none can)")
    serving.add_argument("--exit-with-stdin", action="store_true", help="stop when standard input closes")

    running = parser.add_argument_group("for a running store")
    running.add_argument("--endpoint", default=f"http://127.0.0.1:{DEFAULT_PORT}", help="default %(default)s")
    running.add_argument("--client", help="count only the requests of this access key id")
    running.add_argument("--json", action="store_true", help="print counts as JSON")

    limits = parser.add_argument_group("measuring limits")
    limits.add_argument("--clients", type=int, default=min(16, os.cpu_count() or 1), help="processes (%(default)s)")
    limits.add_argument("--seconds", type=float, default=8, help="for each workload (default %(default)s)")


def run(args: argparse.Namespace) -> int:
    try:
        ACTIONS[args.action](args)
    except (ValueError, StoreError, OSError) as error:
        print(f"bucketlog-lab store: {error}", file=sys.stderr)
        return 2 if isinstance(error, ValueError) else 1
    return 0


def listening(args: argparse.Namespace) -> Listening:
    if not 1 <= args.workers <= MAX_WORKERS:
        raise ValueError(f"--workers must be between 1 and {MAX_WORKERS}")
    if not 0 <= args.port <= 65535:
        raise ValueError("--port must be between 0 and 65535")
    return Listening(args.host, args.port, args.workers, announce)


def run_server(args: argparse.Namespace) -> None:
    on, settings = listening(args), Settings(profile_named(args.profile), args.seed or 0)
    with ExitStack() as stack:
        folder = args.folder or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bucketlog-store-")))
        faults = [Fault.parse(text) for text in args.faults]
        serve(on, folder, settings, faults, args.exit_with_stdin, args.fronts_port)


def run_front(args: argparse.Namespace) -> None:
    if not (args.fronts_port and (store_host := urlsplit(args.endpoint).hostname)):
        raise ValueError("a front needs its store's --endpoint and --fronts-port")
    serve_front(listening(args), store_host, args.fronts_port)


def announce(endpoint: str) -> None:
    store = StoreControl(endpoint)
    exports = "".join(f"export {name}={value}\n" for name, value in store.environ().items())
    print(f"# Serving {store.url('')} at {endpoint}. To use it from another shell:\n{exports}", end="", flush=True)


def change_faults(args: argparse.Namespace) -> None:
    store = StoreControl(args.endpoint)
    faults = [Fault.parse(text) for text in args.faults]
    store.set_faults(faults, args.seed)
    if args.profile:
        store.set_profile(profile_named(args.profile))
    print("\n".join(map(repr, faults)) or "No faults.")


def release(args: argparse.Namespace) -> None:
    StoreControl(args.endpoint).release()


def print_stats(args: argparse.Namespace) -> None:
    stats = StoreControl(args.endpoint).stats(args.client)
    if args.json:
        print(json.dumps({"rows": [row._asdict() for row in stats.rows], "dollars": stats.dollars()}))
    else:
        print(stats.table())


def measure_limits(args: argparse.Namespace) -> None:
    from bucketlog_lab.store.limits.measure import measure  # serving does not need the product's client

    if args.clients < 1 or not 1 <= args.seconds <= 600:
        raise ValueError("--clients must be at least 1, and --seconds between 1 and 600")
    with tempfile.TemporaryDirectory(prefix="bucketlog-store-", dir=args.folder) as folder:
        measure(Path(folder), args.workers, args.clients, args.seconds)


def profile_named(name: str | None) -> str | None:
    return None if name == "none" else name


ACTIONS = {
    "serve": run_server,
    "front": run_front,
    "faults": change_faults,
    "release": release,
    "stats": print_stats,
    "limits": measure_limits,
}
