"""What a runner's own workspace says that each job is. The log never carries a command."""

import os
import re
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, Final, Literal

import msgspec
from msgspec.structs import asdict, force_setattr

from bucketlog.config_file import CONFIG_NAME, read_tables
from bucketlog.errors import InvalidInput
from bucketlog.jobs.model import (
    DEFAULT_KEEP_DAYS,
    DEFAULT_QUEUE,
    MAX_PRIORITY,
    MAX_WAIT_S,
    RunningJob,
    in_units,
    require_label,
    require_number,
)
from bucketlog.protocol.documents import encode_text
from bucketlog.protocol.numbers import ExactFloat, read_fraction

MAX_TRIES: Final = 100
MAX_LIMIT: Final = 1_000_000
LONGEST_BACKOFF_S: Final = 3600.0
_NAMES_IN_A_WARNING: Final = 5
_DURATIONS: Final = {"backoff": 1, "timeout": 1, "keep_days": 86_400}  # with the seconds that a plain 1 means
_MAX_VARIABLE_BYTES: Final = 100_000

JobFunction = Callable[[RunningJob], Any]


class JobDefinition(msgspec.Struct, frozen=True, kw_only=True):
    """What a job's name runs, and on what terms. Its fields are the settings of a table in bucketlog.toml."""

    command: list[str] | None = None
    function: Any = None  # a callable, run in this process; or "module:name", run in a child
    attempts: int = 3  # starts that it may use if runners die or are stopped
    retries: int = 0  # further runs if it fails or times out
    backoff: float = 10.0  # seconds before the first retry; it doubles
    timeout: float | None = None
    queue: str = DEFAULT_QUEUE
    priority: int = 0  # higher runs sooner
    schedule: str | None = None
    timezone: str = "UTC"
    missed: Literal["latest", "all", "skip"] = "latest"
    overlap: Literal["allow", "skip"] = "allow"  # of a slot with the last one's job
    args: Any = None  # for scheduled runs
    keep_days: float = DEFAULT_KEEP_DAYS
    share_output: bool = False  # put its output in the bucket, where every checkout can read it
    secrets: list[str] = []  # variables to mask there, besides those whose names suggest a secret
    limit: int | Literal["none"] | None = None  # how many run at once in the fleet
    limit_by: str | None = None  # an argument, each of whose values has that limit
    on_failure: str | None = None  # the name of a job to submit whenever one of these ends as failed or lost
    env: dict[str, str] = {}  # variables for its process, over the runner's own
    fresh_folder: bool = False  # each attempt runs in an empty temporary folder, and not in the workspace
    writes: list[str] | None = None  # the only prefixes that it may write. Then it may change no setting,
    submits: list[str] = []  # and submit only jobs of these names

    def __post_init__(self) -> None:
        if (self.command is None) == (self.function is None):
            raise InvalidInput('Give either `command = ["program", "argument"]` or `function = "module:name"`.')
        if self.command is not None and not _is_command(self.command):
            raise InvalidInput('`command` must be a list of words, such as ["sh", "-c", "make test"].')
        if self.command is None and not (callable(self.function) or _names_a_function(self.function)):
            raise InvalidInput(f'`function` must be like "package.module:name", not {self.function!r}.')
        for setting, unit_s in _DURATIONS.items():
            force_setattr(self, setting, in_units(getattr(self, setting), setting, unit_s))
        require_number(self.attempts, "attempts", 1, MAX_TRIES, whole=True)
        require_number(self.retries, "retries", 0, MAX_TRIES, whole=True)
        require_number(self.backoff, "backoff", 0, MAX_WAIT_S)
        require_number(self.priority, "priority", -MAX_PRIORITY, MAX_PRIORITY, whole=True)
        require_number(self.keep_days, "keep_days", 0, MAX_WAIT_S / 86_400)
        require_label(self.queue, "queue")
        for setting in "share_output", "fresh_folder":
            if not isinstance(value := getattr(self, setting), bool):
                raise InvalidInput(f"`{setting}` must be true or false, not {value!r}.")
        if self.on_failure is not None:
            require_label(self.on_failure, "job name in `on_failure`")
        _require_variables(self.env)
        _require_leave(self.writes, self.submits)
        if callable(self.function) and (self.env or self.fresh_folder):
            raise InvalidInput('`env` and `fresh_folder` need a process: give a command, or "module:name".')
        if self.timeout is not None:
            require_number(self.timeout, "timeout", 0.001, MAX_WAIT_S)
        if self.missed not in ("latest", "all", "skip"):
            raise InvalidInput(f'`missed` must be "latest", "all" or "skip", not {self.missed!r}.')
        if self.overlap not in ("allow", "skip"):
            raise InvalidInput(f'`overlap` must be "allow" or "skip", not {self.overlap!r}.')
        if not isinstance(self.secrets, list | tuple) or not all(isinstance(name, str) for name in self.secrets):
            raise InvalidInput('`secrets` must be a list of the names of variables, such as ["DATABASE_URL"].')
        if self.limit not in (None, "none"):
            require_number(self.limit, "limit", 1, MAX_LIMIT, whole=True)
        if self.limit_by is not None and require_label(self.limit_by, "`limit_by`") and self.limit is None:
            raise InvalidInput("`limit_by` needs a `limit`, such as `limit = 1`.")
        if self.schedule is not None:
            from bucketlog.jobs.cron import require_fitting_steps, require_schedule
            from bucketlog.jobs.ledger.ledger import encode_args

            require_schedule(self.schedule, self.timezone)
            require_fitting_steps(self.schedule)
            encode_args(self.args)

    def retry_delay_s(self, failures: int) -> float:
        """The wait after that many failures. It doubles with each, up to a limit."""
        return min(self.backoff * 2.0 ** (failures - 1), max(self.backoff, LONGEST_BACKOFF_S))


def _require_leave(writes: object, submits: object) -> None:
    if not isinstance(writes, list | tuple | None) or not isinstance(submits, list | tuple):
        raise InvalidInput('`writes` must be a list of prefixes, such as ["tests/"], and `submits` of jobs\' names.')
    if submits and writes is None:
        raise InvalidInput("`submits` needs `writes`, without which a job may do anything. For none, `writes = []`.")
    for prefix in writes or ():
        encode_text(prefix, "prefix in `writes`")
    for name in submits:
        require_label(name, "job name in `submits`")


def _require_variables(env: object) -> None:
    if not isinstance(env, dict) or not all(isinstance(it, str) for pair in env.items() for it in pair):
        raise InvalidInput('`env` must be a table of text, such as { CI = "1" }.')
    for name, value in env.items():
        if not name or "=" in name or "\0" in name + value:
            raise InvalidInput(f"`env` cannot hold {name!r}: a name needs text with no =, and neither may have a NUL.")
        if name.startswith("BUCKETLOG_"):
            raise InvalidInput(f"`env` cannot set {name}, since a job's BUCKETLOG_ variables come from its runner.")
        encode_text(name + value, "variable of `env`", _MAX_VARIABLE_BYTES)


def find_definitions(
    workspace: Path,
    opened_at: Path,
    config: str | os.PathLike[str] | None,
    functions: Mapping[str, JobFunction | JobDefinition] | None,
) -> dict[str, JobDefinition]:
    """Those of `config`, or of the workspace's file. A bare function keeps the file's settings for its name."""
    path = find_config(workspace, opened_at, config, is_needed=not functions)
    definitions = read_config(path) if path else {}
    for label, given in (functions or {}).items():
        in_file = definitions.get(name := require_label(label, "job name"))
        if not isinstance(given, JobDefinition):
            settings: dict[str, Any] = (asdict(in_file) if in_file else {}) | {"command": None, "function": given}
            given = JobDefinition(**settings)
        definitions[name] = given
    return definitions


def find_config(
    workspace: Path, opened_at: Path, config: str | os.PathLike[str] | None, *, is_needed: bool
) -> Path | None:
    if config is not None:
        return Path(config).absolute()
    if not (is_needed or (workspace / CONFIG_NAME).exists()):
        return None
    _require_no_nearer_file(workspace, opened_at)
    return workspace / CONFIG_NAME


def _require_no_nearer_file(workspace: Path, opened_at: Path) -> None:
    """As in a git worktree inside a checkout, whose user expects its own jobs to run on its own files."""
    for folder in opened_at, *opened_at.parents:
        if workspace in folder.parents and (folder / CONFIG_NAME).exists():
            raise InvalidInput(
                f"{folder} has its own {CONFIG_NAME}, but the checkout is {workspace}, where jobs would run. To use "
                f"this folder's jobs, run `bucketlog join URL` in it. To use the checkout's, pass -C {workspace}."
            )


def difference_warning(setting: str, names: Sequence[str]) -> str:
    shown, more = ", ".join(map(repr, names[:_NAMES_IN_A_WARNING])), len(names) - _NAMES_IN_A_WARNING
    if more > 0:
        shown += f" and {more:,} more"
    return (
        f"This runner's {setting} for {shown} differs from the store's, so it follows the store's. "
        "`bucketlog apply --dry-run` shows how, and `bucketlog apply` changes the store's."
    )


def read_config(path: Path) -> dict[str, JobDefinition]:
    return {name: _define(path, name, table) for name, table in read_tables(path, "jobs", _fraction).items()}


def _fraction(text: str) -> float:
    return float(text) if text.endswith(("inf", "nan")) else read_fraction(text.replace("_", ""))


def _define(path: Path, name: str, table: Any) -> JobDefinition:
    try:
        require_label(name, "job name")
        if not isinstance(table, dict):
            raise InvalidInput("It must be a table of settings.")
        for setting, value in table.items():
            if setting not in JobDefinition.__struct_fields__:
                hint = f' Quote a name that has a dot: [jobs."{name}.{setting}"].' if isinstance(value, dict) else ""
                known = ", ".join(JobDefinition.__struct_fields__)
                raise InvalidInput(f"There is no setting {setting!r}. The settings are: {known}.{hint}")
        table |= {name: float(it) for name, it in table.items() if isinstance(it, ExactFloat) and name != "args"}
        return JobDefinition(**table)
    except InvalidInput as error:
        raise InvalidInput(f"{path}, [jobs.{name}]: {error}") from None


def _is_command(words: object) -> bool:
    if not isinstance(words, list | tuple) or not words:
        return False
    return all(isinstance(word, str) and "\0" not in word for word in words) and bool(words[0])


def _names_a_function(text: object) -> bool:
    return isinstance(text, str) and re.fullmatch(r"\w+(\.\w+)*:\w+(\.\w+)*", text) is not None
