"""Which of its jobs a runner offers to do. It stands aside from a name that it cannot start, and looks again later.

An interpreter that lacks its script exits like a script that failed, so that has to be seen beforehand. Only what is
certain counts: a wrong guess would keep a job from ever running.
"""

import asyncio
import glob
import math
import os
import re
import shutil
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from itertools import dropwhile
from pathlib import Path
from typing import Final

from bucketlog.bucket.client import Retry
from bucketlog.checkout import BorrowedFence, Checkout, Fence
from bucketlog.errors import CannotStart, LeaseLost, Unavailable
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger.ledger import Capabilities
from bucketlog.jobs.runner import installation
from bucketlog.jobs.runner.reporter import Reporter
from bucketlog.leases.fencing.fences import enclosing_fences, inherited_fences
from bucketlog.leases.notes import leases_folder
from bucketlog.operating_system import require_python

_OUTDATED: Final = "bucketlog has changed on disk since this runner started. It takes no more jobs: start it again."
_STARTER_LOST: Final = "It was started under a lease that is lost. If it is no part of that work, use `db.unfenced()`."
_ALLOWED_S: Final = 0.25  # about as long as a claim takes, in which the disk could change anyway
_FIRST_LOOK_S: Final = 4.0
_LONGEST_LOOK_S: Final = 300.0
_PYTHON: Final = re.compile(r"(python|pypy)[\d.]*")
# Each kind of interpreter, and those of its options that take no value and leave the next word the script.
_INTERPRETERS: Final = {
    _PYTHON: re.compile(r"-[bBEIOPqsSu]+"),
    re.compile(r"(ba|da|k|z)?sh"): re.compile(r"-[euvx]+"),
    re.compile(r"node|perl|ruby|php|lua|Rscript"): re.compile(r"-w"),
}
# Words that run the rest of the command, in the same folder.
_WRAPPER: Final = re.compile(r"(\S*/)?(env( (?!PATH=)\w+=\S*)*|nice|nohup|timeout [\d.]+[smhd]?|(uv|poetry) run)")
_NO_MODULE: Final = 3
_FIND_MODULE: Final = f"""
import importlib.util, sys
top, *rest = sys.argv[1].split(".")
spec = importlib.util.find_spec(top)
if spec and rest and spec.origin is None:  # a package with no code of its own, so looking inside it runs nothing
    spec = importlib.util.find_spec(top + "." + rest[0])
sys.exit(0 if spec else {_NO_MODULE})
"""
_FIND_MODULE_TIMEOUT_S: Final = 10.0


class Readiness:
    """Its `capabilities` are the runner's, less the names that it stands aside from."""

    def __init__(
        self, checkout: Checkout, definitions: Mapping[str, JobDefinition], queues: list[str], reporter: Reporter
    ) -> None:
        self._checkout = checkout
        self._definitions = definitions
        self._reporter = reporter
        self._reasons = reporter.report.cannot_start
        self._retries: dict[str, Retry] = {}
        self._aside_until: dict[str, float] = {}
        self._allowed_until: dict[str, float] = {}
        self._examining = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._installation = installation.load()
        self.is_outdated = False
        self._queues = queues
        self._withheld: tuple[Collection[str], bool] = set(), False
        self.follow_queues({name: definition.queue for name, definition in definitions.items()})

    def follow_queues(self, queues: Mapping[str, str]) -> None:
        """By name, the queue of the jobs that were submitted without one. It offers no other names."""
        self._usual_queues = queues
        self._update_capabilities()

    def withhold(self, names: Collection[str], is_paused: bool) -> None:
        """Those that the store keeps its machine from, or all."""
        if (names, is_paused) != self._withheld:
            self._withheld = names, is_paused
            self._update_capabilities()

    def forget(self) -> None:
        """What it has found out about the definitions, since those have changed."""
        for found in self._reasons, self._retries, self._aside_until, self._allowed_until:
            found.clear()

    @property
    def look_again_at(self) -> float:
        return min(self._aside_until.values(), default=math.inf)

    async def allows(self, name: str) -> bool:
        """Asked before each claim, so that a job is seldom taken only to be handed back."""
        if name not in self.capabilities.jobs:
            return False
        if callable(self._definitions[name].function):
            return await self._examine(name)
        env = self._checkout.env
        async with self._examining[name]:  # slots claim in crowds, and one look at the disk serves them all
            if name not in self._aside_until and env.now() >= self._allowed_until.get(name, -math.inf):
                # Its process is started by code from the disk, which must be the code that this runner has loaded.
                if await env.offload(self._installation.has_changed):
                    self.is_outdated = True
                    self.stand_aside(name, _OUTDATED)
                elif await self._examine(name):
                    self._allowed_until[name] = env.now() + _ALLOWED_S
        return name in self.capabilities.jobs

    def stand_aside(self, name: str, reason: str, has_used_attempt: bool = False) -> None:
        """If each try costs a job an attempt, others get as long as possible to take it first."""
        if self._reasons.get(name) != reason:
            self._reporter.warn(f"This runner cannot start {name!r}, and leaves those jobs to others. {reason}")
        self._reasons[name] = reason
        env, was_aside = self._checkout.env, name in self._aside_until
        wait_s = self._retries.setdefault(name, Retry(env)).next_pause_s(_FIRST_LOOK_S, _LONGEST_LOOK_S)
        self._aside_until[name] = env.now() + (_LONGEST_LOOK_S if has_used_attempt else wait_s)
        if not was_aside:
            self._update_capabilities()

    def note_ran(self, name: str) -> None:
        if name not in self._aside_until:
            self._reasons.pop(name, None)
            self._retries.pop(name, None)

    async def look_again(self) -> None:
        for name, until in list(self._aside_until.items()):
            if until <= self._checkout.env.now() and await self._examine(name):
                self._aside_until.pop(name, None)
                self._update_capabilities()

    async def _examine(self, name: str) -> bool:
        try:
            await require_startable(self._checkout, self._definitions[name])
        except CannotStart as error:
            self.stand_aside(name, str(error))
            return False
        return True

    def _update_capabilities(self) -> None:
        withheld, is_paused = self._withheld
        names = [] if is_paused else sorted(self._usual_queues.keys() - {*self._aside_until, *withheld})
        queues = {name: self._usual_queues[name] for name in names}
        self.capabilities = Capabilities(queues, self._queues)


async def require_startable(checkout: Checkout, definition: JobDefinition) -> None:
    """Raises `CannotStart`, with the reason."""
    try:
        for fence in inherited_fences(checkout):
            fence.check()
    except LeaseLost as error:
        raise CannotStart(f"It would inherit a lease that has ended, from BUCKETLOG_FENCES. {error}") from error
    for borrowed in enclosing_fences(checkout):
        if isinstance(borrowed, BorrowedFence) and await _is_lost_for_good(borrowed):
            raise CannotStart(_STARTER_LOST)
    if not callable(definition.function):
        await checkout.env.offload(lambda: _require_for_child(checkout, definition))


async def _is_lost_for_good(fence: Fence) -> bool:
    generation = fence.generation
    try:
        fence.check()
    except LeaseLost:
        with suppress(Unavailable):
            return not await fence.goes_on_after(generation)
    return False


def require_function(reference: str, workspace: Path) -> None:
    """Checks for `doctor` that the function's module exists. A runner learns that from the child that imports it."""
    _require_module([require_python()], reference.partition(":")[0], workspace, os.environ)


def _require_for_child(checkout: Checkout, definition: JobDefinition) -> None:
    try:
        leases_folder(checkout).mkdir(exist_ok=True)
        with tempfile.TemporaryFile(dir=leases_folder(checkout), buffering=0) as file:
            file.write(b"room")
    except OSError as error:
        raise CannotStart(f"It needs to write in {checkout.folder}: {error}.") from error
    if definition.command:
        _require_command(definition.command, checkout.folder.parent, {**os.environ, **definition.env})


def from_workspace(command: Sequence[str], workspace: Path) -> list[str]:
    """The same command for another folder: its program and its script are still those of the workspace."""
    words, (interpreter_at, script_at) = list(command), _interpreted(command)
    for at in {0, interpreter_at, script_at} - {len(words)}:
        is_path = os.sep in words[at] or (at == script_at and not words[at].startswith(("-", "+")))
        if is_path and (path := workspace / words[at]).is_file():
            words[at] = str(path)
    return words


def _interpreted(command: Sequence[str]) -> tuple[int, int]:
    """Where its real program is; and if that is an interpreter, where its plain options end. Otherwise its length."""
    at = max((at for at in range(1, len(command)) if _WRAPPER.fullmatch(" ".join(command[:at]))), default=0)
    for kind, plain_option in _INTERPRETERS.items():
        if kind.fullmatch(os.path.basename(command[at])):
            return at, len(command) - len(list(dropwhile(plain_option.fullmatch, command[at + 1 :])))
    return at, len(command)


def _require_command(command: Sequence[str], workspace: Path, env: Mapping[str, str]) -> None:
    program, *_ = command
    search_path = os.pathsep.join(str(workspace / folder) for folder in os.get_exec_path(env))
    if not shutil.which(workspace / program if os.sep in program else program, path=search_path):
        raise CannotStart(f"The program {program!r} is missing, or is not executable.")
    interpreter_at, script_at = _interpreted(command)
    match command[script_at:]:
        case ["-m", module, *_] if not interpreter_at and _PYTHON.fullmatch(os.path.basename(program)):
            _require_module(command[:script_at], module, workspace, env)
        case [script, *_] if not script.startswith(("-", "+")):
            _require_script(script, workspace, search_path)


def _require_script(script: str, workspace: Path, search_path: str) -> None:
    """Shells also look along the search path, and node adds an extension."""
    path = workspace / script
    is_elsewhere = shutil.which(script, os.R_OK, search_path) if os.sep not in script else None
    if not (os.access(path, os.R_OK) or is_elsewhere or glob.glob(f"{glob.escape(str(path))}.js")):
        raise CannotStart(f"The script {script!r} is missing from {workspace}, or cannot be read.")


def _require_module(python: Sequence[str], module: str, workspace: Path, env: Mapping[str, str]) -> None:
    with suppress(OSError, subprocess.TimeoutExpired):
        search = [*python, "-c", _FIND_MODULE, module]
        found = subprocess.run(
            search, cwd=workspace, env=env, input=b"", capture_output=True, timeout=_FIND_MODULE_TIMEOUT_S
        )
        if found.returncode == _NO_MODULE:
            raise CannotStart(f"{python[0]} finds no module {module!r} from {workspace}.")
