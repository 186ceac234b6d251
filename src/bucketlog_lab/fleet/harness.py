"""What a benchmark, a chaos run and the demo all stand on: one set of flags, a store, a folder and a host's fleet."""

import argparse
import contextlib
import os
import re
import secrets
import signal
import sys
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Self

from bucketlog import Diverged, NotRestored, aio
from bucketlog_lab.fleet.hosts import Hosts
from bucketlog_lab.fleet.link import Link
from bucketlog_lab.fleet.processes import Fleet, FleetError, MemberFunction
from bucketlog_lab.store import LocalStore, StoreControl, StoreError

CORES = len(os.sched_getaffinity(0))
SET_UP_TIMEOUT_S = 3600.0


def count(text: str) -> int:
    """The type of an option that counts things."""
    if (number := int(text)) < 1:
        raise argparse.ArgumentTypeError("must be at least 1")
    return number


def package_folder(text: str) -> str:
    """The type of --product."""
    for folder in Path(text, "src", "bucketlog"), Path(text):
        if (folder / "aio.py").is_file():
            return str(folder.resolve())
    raise argparse.ArgumentTypeError("must be a copy of the repository, or of its src/bucketlog")


def add_arguments(parser: argparse.ArgumentParser, url: str, *, many_hosts: bool) -> None:
    group = parser.add_argument_group("the store and the hosts")
    group.add_argument("--folder", help="keep the store and checkouts here, and reuse any found (a temporary one)")
    group.add_argument("--endpoint", help="of a running `bucketlog-lab store` (start one)")
    group.add_argument("--url", default=url, help="of the log in that store, created if need be (%(default)s)")
    group.add_argument("--store-workers", type=count, default=max(1, CORES // 8), help="processes (%(default)s)")
    group.add_argument("--python", default=sys.executable, help="run the bucketlog that this interpreter has (ours)")
    group.add_argument("--product", type=package_folder, metavar="DIR", help="run the bucketlog in this source tree")
    group.add_argument("--seed", type=int, help="of the plan and the faults")
    group.add_argument("--run", dest="run_name", metavar="NAME", help="new, and the same on every host (random)")
    parser.set_defaults(hosts=1, host_index=0, out=None)
    if many_hosts:
        group.add_argument("--hosts", type=count, default=1, help="machines that are each given this command (1)")
        group.add_argument("--host-index", type=int, default=0, help="this machine's number, from 0")


def explaining_failure(work: Callable[[], int]) -> int:
    try:
        return work()
    except (FleetError, StoreError, OSError) as error:
        print(f"bucketlog-lab: {error}", file=sys.stderr)
        return 1


def client_of(member: int) -> str:
    return f"member-{member}"


class Harness:
    """One host's side of a run. It drives members, and never opens a checkout itself.

    Everything that it starts ends with its `with` block, on Ctrl-C and SIGTERM too.
    """

    hosts_may_fail = False

    def __init__(self, args: argparse.Namespace) -> None:
        if not 0 <= args.host_index < args.hosts:
            raise FleetError(f"--host-index must be from 0 to {args.hosts - 1}.")
        if args.hosts > 1 and not (args.endpoint and args.run_name and args.out):
            raise FleetError("With several hosts, give each one --endpoint, --out and the same new --run.")
        if args.run_name and not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9-]{0,39}", args.run_name):
            raise FleetError("--run may hold only letters, digits and hyphens, and at most 40.")
        self.args = args
        self.url: str = args.url
        self.run: str = args.run_name or secrets.token_hex(3)
        self.options = {name: value for name, value in vars(args).items() if not callable(value)}
        if args.seed is None:
            self.options["seed"] = int.from_bytes(self.run.encode()) % (1 << 31)
        self.variables: dict[str, str] = {}  # for every member

    def __enter__(self) -> Self:
        args = self.args
        with contextlib.ExitStack() as stack:
            stack.callback(signal.signal, signal.SIGTERM, signal.signal(signal.SIGTERM, signal.default_int_handler))
            self.scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bucketlog-")))
            self.folder = Path(args.folder or self.scratch / "fleet").resolve()
            self.folder.mkdir(parents=True, exist_ok=True)
            self.store = StoreControl(args.endpoint) if args.endpoint else self._serve_store(stack)
            meetings = f"{self.url}-lab/runs/{self.run}"
            self.hosts = Hosts(self.store.endpoint, meetings, args.host_index, args.hosts, may_fail=self.hosts_may_fail)
            self.fleet = stack.enter_context(Fleet(args.python, args.product))
            if args.product:  # for `bucketlog` commands
                self.variables["PYTHONPATH"] = self.fleet.python_path
            self._ending = stack.pop_all()
        return self

    def _serve_store(self, stack: contextlib.ExitStack) -> LocalStore:
        """On the port of this folder's last run, since a store takes writes only at the endpoint where it was made."""
        note = self.folder / "port"
        port, workers = int(note.read_text()) if note.exists() else 0, self.args.store_workers
        store = stack.enter_context(
            LocalStore(self.folder / "store", port=port, workers=workers, seed=self.options["seed"])
        )
        note.write_text(f"{store.port}\n")
        return store

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        with self._ending, contextlib.suppress(StoreError):
            if error:
                self.hosts.abandon(str(error) or type(error).__name__)

    def say(self, text: str) -> None:
        print(f"... {text}", file=sys.stderr, flush=True)

    def checkout(self, member: int) -> Path:
        return self.folder / "checkouts" / str(member)

    def environ(self, client: str, cache: Path | None = None) -> dict[str, str]:
        """For a process with an access key id of its own, and this host's cache unless given another."""
        caches = {"XDG_CACHE_HOME": str(cache or self.folder / "cache")}
        return self.store.environ(client=client) | caches | self.variables

    def call(self, function: MemberFunction, argument: Any, cache: Path | None = None) -> Any:
        """Run one function in a member."""
        return self.fleet.map(function, [(argument, self.environ("harness", cache))], 1, SET_UP_TIMEOUT_S)[0]

    def set_or_remove_mirror(self) -> None:
        """As `--mirror` says, since an earlier run may have left one."""
        note, url = f"{self.url}-lab/mirror", self.store.express_url("lab") if self.args.mirror else ""
        if (self.store.read(note) or b"").decode() != url:
            with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
                self.call(_set_mirror, (self.url, f"{scratch}/checkout", url))
            self.store.write(note, url.encode())

    def join(self, members: Iterable[int]) -> int:
        """Bring these checkouts up to date, joining those that are new. Returns the newest commit."""
        launches = [((self.url, str(self.checkout(member))), self.environ(client_of(member))) for member in members]
        self.say(f"joining {len(launches):,} checkouts")
        # The first goes alone, to fill this host's cache.
        commits = self.fleet.map(_join, launches[:1], 1, SET_UP_TIMEOUT_S)
        return int(max(commits + self.fleet.map(_join, launches[1:], 2 * CORES, SET_UP_TIMEOUT_S), default=0))


async def _set_mirror(_: Link, task: tuple[str, str, str]) -> None:
    url, checkout, mirror = task
    await aio.join(url, checkout)
    async with aio.open(checkout, follow=False) as db:
        await (db.set_mirror(mirror) if mirror else db.remove_mirror())


async def _join(_: Link, task: tuple[str, str]) -> int:
    url, checkout = task
    try:  # `join` would first check every byte of a checkout that is kept from before
        async with aio.open(checkout, follow=False) as db:
            return (await db.sync()).commit
    except (NotRestored, Diverged):
        return (await aio.join(url, checkout)).commit
