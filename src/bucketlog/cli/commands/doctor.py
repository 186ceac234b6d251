"""`doctor`."""

import json
from contextlib import aclosing
from pathlib import Path

from bucketlog.api.database import checkout_of
from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.doctor.checks import diagnose
from bucketlog.bucket.doctor.diagnosis import Diagnosis, Severity, not_checked
from bucketlog.bucket.doctor.mirror_checks import diagnose_mirror
from bucketlog.bucket.interface import CREATE
from bucketlog.bucket.probe import may_swap_twice
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.checkout import NOT_RESTORED, Checkout
from bucketlog.cli import text
from bucketlog.cli.options import Option, takes
from bucketlog.cli.session import Session
from bucketlog.config_file import CONFIG_NAME
from bucketlog.environment import Environment
from bucketlog.errors import CannotStart, Error, InvalidInput, NeedsUpgrade, NotRestored
from bucketlog.jobs.definitions import read_config
from bucketlog.jobs.runner.readiness import require_function, require_startable
from bucketlog.local.folder import find_folder, read_membership
from bucketlog.maintenance.channels import suggested_channel
from bucketlog.operating_system import SHARED_FILE_SYSTEMS, file_system_of
from bucketlog.places.residence import describe_copy, require_format
from bucketlog.places.whereabouts import original_of
from bucketlog.recovery.head_status import examine
from bucketlog.stored_log.put_back import PutBack, require_not_put_back
from bucketlog.stored_log.spares import is_emptied


@takes(Option("[URL]", "s3://bucket/prefix; this checkout's store unless given"))
async def doctor(session: Session) -> int:
    url = session.args.url or _own_url(session.args.directory)
    folder = None if session.args.url else find_folder(session.args.directory)
    findings = await diagnose(url, Environment(), session.timeout_s)
    if not _has_errors(findings):
        findings += await _examine_place(url, folder, session.timeout_s)
    if not session.args.url and not _has_errors(findings):
        findings += await _examine_checkout(session)
    findings += _examine_disk(folder or Path(session.args.directory))
    lines = []
    for finding in findings:
        lines.append(f"{finding.severity:<8} {finding.check:<12} {finding.summary}")
        if finding.advice:
            lines.append(f"{'':<21} {finding.advice}")
    unknown = [finding.check for finding in findings if finding.severity is Severity.UNKNOWN]
    result = {"url": url, "ok": not _has_errors(findings), "unknown": unknown, "findings": findings}
    session.console.result(result, *lines)
    return int(_has_errors(findings))


def _own_url(directory: str) -> str:
    try:
        membership = read_membership(find_folder(directory))
    except NotRestored as error:
        raise NotRestored(f"{error} To examine a store without joining it, run `bucketlog doctor URL`.") from None
    if membership is None:
        raise NotRestored(NOT_RESTORED)
    return membership.url


async def _examine_place(url: str, folder: Path | None, timeout_s: float) -> list[Diagnosis]:
    env = Environment()
    async with aclosing(BucketClient(S3Bucket(url, env), env, timeout_s)) as client:
        try:
            found = await examine(client)
            original = original_of(client.bucket, found.home, folder)
            if found.head and not original:
                await require_not_put_back(client, found.head)
                if await is_emptied(client, found.head):
                    summary = f"The objects of {url} have been deleted, all but its `head`."
                    return [Diagnosis("home", Severity.ERROR, summary, "Run `bucketlog recover`.")]
                require_format(client.bucket, found.head)
        except NeedsUpgrade as error:
            return [Diagnosis("home", Severity.WARNING, "This release only reads this store.", error.advice)]
        except PutBack as error:
            return [Diagnosis("home", Severity.ERROR, f"{error.problem}.", error.advice)]
        except Error as error:
            return [not_checked("home", "whether this is a copy", error.problem, "Try again.")]
    if found.forward:
        return [Diagnosis("home", Severity.WARNING, f"{url} is closed: the store has moved to {found.forward.url}.")]
    if original:
        summary, advice = describe_copy(client.bucket, original)
        return [Diagnosis("home", Severity.WARNING, f"{summary}.", advice)]
    if found.is_backup:
        return [Diagnosis("home", Severity.WARNING, f"A first backup to {url} has not finished.", "Run it again.")]
    if found.head is None:
        damaged = Diagnosis("home", Severity.ERROR, f"The `head` of {url} is damaged.", "Run `bucketlog recover`.")
        return [] if found.replaces == CREATE else [damaged]  # the check of reading has said that there is none
    if found.home is None:
        return [not_checked("home", "whether this is a copy", "its `head` names no home", "Run `bucketlog upgrade`.")]
    return [Diagnosis("home", Severity.OK, "This is the live store, by the address in its `head`.")]


def _examine_disk(folder: Path) -> list[Diagnosis]:
    if not (kind := file_system_of(folder)):
        question = f"whether {folder} is on a network share"
        return [not_checked("disk", question, "the system lists no mounts", "Keep the checkout on a local disk.")]
    if kind not in SHARED_FILE_SYSTEMS:
        return []
    summary = f"{folder} is on {kind}, where two processes' appends to one file can overwrite each other."
    advice = "Keep the checkout on a local disk. In a dev container, mount a volume at .bucketlog."
    return [Diagnosis("disk", Severity.WARNING, summary, advice)]


async def _examine_checkout(session: Session) -> list[Diagnosis]:
    try:
        async with session.open() as db:
            status = await db.status()
            jobs = await _examine_jobs(checkout_of(db))
            channels = [] if status.problem else await _examine_traffic(checkout_of(db))
    except Error as error:
        return [Diagnosis("checkout", Severity.ERROR, str(error))]
    if status.problem:
        return [Diagnosis("checkout", Severity.ERROR, status.problem)]
    summary = f"Current at commit {status.commit}, in {text.size(status.disk_bytes)}."
    mirror = status.mirror and await diagnose_mirror(status.url, status.mirror.url, Environment(), session.timeout_s)
    left_open = [
        Diagnosis("failover", Severity.WARNING, f"The old place, {url}, may be open.", f"Run `{command}`.")
        for url, command in status.unretired.items()
    ]
    return [Diagnosis("checkout", Severity.OK, summary), *left_open, *(mirror or ()), *channels, *jobs]


async def _examine_traffic(checkout: Checkout) -> list[Diagnosis]:
    head = await checkout.head()
    if may_swap_twice(checkout.bucket):  # no checkout would be narrow
        return []
    if not (pattern := await checkout.read(lambda view: suggested_channel(view, head, checkout.env.tuning), None)):
        return []
    held = checkout.local.status()
    kept = (prefix.decode() for prefix in (held and held.keep) or ())
    prefixes = json.dumps([pattern, *(it for it in kept if it and not it.startswith(pattern.removesuffix("*/")))])
    summary = "The log is busy. With a channel, a checkout on demand that keeps a few names would download only theirs."
    advice = (
        f"Put `[channels.teams]` and `prefixes = {prefixes}` in {CONFIG_NAME}, with any other prefix that your "
        "laptops keep, and run `bucketlog apply`."
    )
    return [Diagnosis("channels", Severity.OK, summary, advice)]


async def _examine_jobs(checkout: Checkout) -> list[Diagnosis]:
    """What would keep a runner here from starting the workspace's jobs."""
    workspace = checkout.folder.parent
    if not (workspace / CONFIG_NAME).exists():
        return []
    try:
        definitions = read_config(workspace / CONFIG_NAME)
    except InvalidInput as error:
        return [Diagnosis("jobs", Severity.ERROR, str(error))]
    names_by_reason: dict[str, list[str]] = {}
    for name, definition in definitions.items():
        try:
            await require_startable(checkout, definition)
            if definition.function:
                require_function(definition.function, workspace)
        except CannotStart as error:
            names_by_reason.setdefault(str(error), []).append(repr(name))
    return [
        Diagnosis("jobs", Severity.ERROR, f"A runner here cannot start {', '.join(names)}. {reason}")
        for reason, names in names_by_reason.items()
    ] or [
        Diagnosis("jobs", Severity.OK, f"Found nothing to keep {text.counted(len(definitions), 'job')} from starting.")
    ]


def _has_errors(findings: list[Diagnosis]) -> bool:
    return any(finding.severity is Severity.ERROR for finding in findings)
