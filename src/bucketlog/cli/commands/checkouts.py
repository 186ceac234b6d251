"""`init`, `join`, `sync` and `status`."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from bucketlog.api.database import checkout_of
from bucketlog.api.joining import join_async
from bucketlog.api.opening import init_async
from bucketlog.api.results import Status
from bucketlog.cli import text
from bucketlog.cli.options import OFFLINE, Option, byte_rate, takes, whole_number
from bucketlog.cli.session import Session, optional
from bucketlog.cli.status_rows import age_rows, problem_rows
from bucketlog.config_file import CONFIG_NAME
from bucketlog.errors import Diverged, InvalidInput, Unavailable
from bucketlog.local.folder import FOLDER_NAME, asides_of, open_folder
from bucketlog.places.configured import warn_of_another_url
from bucketlog.snapshots.reports import spell_span

_STATUS_TIMEOUT_S = 5.0  # someone who asks is often asking because the bucket is down


@takes(
    Option("URL", "s3://bucket/prefix"),
    Option("--sse KIND", "the encryption that every writer asks the bucket for: AES256 or aws:kms"),
    Option("--sse-kms-key-id ID", "with aws:kms, the key's ARN"),
)
async def init(session: Session) -> None:
    args = session.args
    workspace = _writable(args.directory)  # checked first, or a store would be created with no checkout
    position = await init_async(
        args.url, workspace, sse=args.sse, sse_kms_key_id=args.sse_kms_key_id, timeout=session.timeout_s
    )
    session.console.done(
        position,
        f"Created {args.url}, with a checkout in {workspace}.",
        f"Others can now run `bucketlog join {args.url}`.",
    )


@takes(
    Option("[URL]", "s3://bucket/prefix; without it, [store] in bucketlog.toml says what to join [BUCKETLOG_URL]"),
    Option("--on-demand", "fetch records when they are needed, instead of all of them now", excludes="extent"),
    Option("--full", "hold every record, whatever bucketlog.toml says", excludes="extent"),
    Option("--keep PREFIX", "with --on-demand, hold every record with this prefix; may be repeated", action="append"),
    Option("--fetch-only", "make a checkout on demand a full one at its own commit, as for a recovery"),
    Option("--set-aside", "move local records that the log lacks to .bucketlog.aside-N, instead of refusing"),
    Option("--limit-download RATE", "bytes a second, such as 20M", type=byte_rate),
)
async def join(session: Session) -> None:
    args, console = session.args, session.console
    workspace = _writable(args.directory)
    earlier = asides_of(workspace / FOLDER_NAME)
    try:
        with console.progress("restoring") as progress:
            position = await join_async(
                args.url,
                workspace,
                timeout=session.timeout_s,
                on_demand=False if args.full else args.on_demand or None,
                keep=args.keep,
                fetch_only=args.fetch_only,
                set_aside=args.set_aside,
                limit_download=args.limit_download,
                progress=progress,
            )
    finally:
        for aside in asides_of(workspace / FOLDER_NAME) - earlier:
            console.note(f"The earlier local copy is kept in {aside}.", {"set_aside": str(aside)})
    url = args.url or open_folder(workspace)[1].url
    console.done(position, f"Joined {url} at commit {position.commit}, in {workspace}.")


@takes(
    Option("--to COMMIT", "wait, up to the timeout, until this commit has arrived", type=whole_number),
    Option("--lineage ID", "that commit's, as --json gave it, so that no other with its number passes for it"),
)
async def sync(session: Session) -> None:
    async with session.open(follow=session.args.to is not None) as db:
        checkout = checkout_of(db)
        position = await db.sync(session.args.to, lineage=session.args.lineage)
        session.console.done(position, f"At commit {position.commit}.")
        with checkout.noting_damage(), optional:  # closing repairs it
            await checkout.fetching.move_on_if_due()
            await checkout.env.offload(checkout.local.compact_and_purge)  # other short commands do only the quick part


@takes(OFFLINE)
async def status(session: Session) -> int:
    session.timeout_s = session.args.timeout or _STATUS_TIMEOUT_S
    async with session.open() as db:
        found = await db.status(offline=session.args.offline)
        session.console.result(found, *text.table(_status_rows(found)))
        with suppress(InvalidInput):  # `status` must work beside any file
            warn_of_another_url(checkout_of(db).folder.with_name(CONFIG_NAME), found.url)
    if found.problem is None:
        return 0
    kind = Diverged if found.state == "diverged" else Unavailable
    return session.console.error(kind.__name__, found.problem, kind.exit_code)


def _writable(directory: str) -> Path:
    workspace = Path(directory).resolve()
    nearest = next(path for path in (workspace / FOLDER_NAME, workspace, *workspace.parents) if path.exists())
    if not (nearest.is_dir() and os.access(nearest, os.W_OK)):
        raise InvalidInput(f"{nearest} is not a folder that you can write to. Choose another with -C DIR.")
    return workspace


def _status_rows(status: Status) -> Iterator[tuple[str, object]]:
    states = {
        "current": "current",
        "offline": "not checked: the bucket may have later commits",
        "unreachable": "UNREACHABLE: the bucket may have later commits",
        "diverged": "DIVERGED: this copy is not a prefix of the bucket's log",
    }
    yield "store", status.url
    if status.copy_of:
        yield "copy of", f"{status.copy_of}, so it takes no writes"
    yield "checkout", status.path
    yield "state", states[status.state]
    yield "commit", status.commit
    yield "lineage", status.lineage
    age_s = status.confirmed_age_s
    yield "confirmed", "unknown" if age_s is None else f"{text.duration(age_s)} ago"
    yield "last change", text.moment(status.changed_at)
    if bucket := status.bucket:
        snapshot = f"at commit {bucket.snapshot_commit}, {text.size(bucket.snapshot_bytes)}"
        yield "snapshot", snapshot if bucket.snapshot_bytes or bucket.snapshot_commit else "none yet"
        yield "log", f"{text.size(bucket.log_bytes)} after that; history from commit {bucket.oldest_commit}"
        yield "history kept", spell_span(bucket.history_s)
        machines = bucket.awake_machines
        cost = f"${bucket.poll_dollars * (machines or 1):,.{0 if machines else 2}f} a month"
        payers = f"about {text.counted(machines, 'awake machine')}" if machines else "each awake machine"
        yield "polls", f"every {round(bucket.poll_s, 2):g} s; {cost} for {payers}, at S3's price"
        yield "poll budget", f"{bucket.poll_budget:,.0f} a second{' (the default)' * bucket.is_default_budget}"
        yield (
            "writes",
            f"combined, for about {text.counted(bucket.writers, 'writer')}" if bucket.combining else "direct",
        )
        needs = {"to read": bucket.features_to_read, "to write": bucket.features_to_write}
        yield "format", bucket.format
        yield "features", "; ".join(f"{', '.join(names)} {use}" for use, names in needs.items() if names) or "none"
    if mirror := status.mirror:
        state = f"{mirror.state.upper()}: {mirror.problem}" if mirror.problem else f"polled every {mirror.poll_s:g} s"
        yield "mirror", f"{mirror.url}, {state}"
    if status.second_pass_at is not None:
        yield "erasure", f"a second pass is due from {text.moment(status.second_pass_at)}"
    yield from age_rows(status)
    if held := status.on_demand:
        yield "records", f"on demand; it keeps {', '.join(map(repr, held.keep)) or 'no prefix'}"
        yield "follows", "only its channel (narrow)" if held.is_narrow else f"the whole log: {held.why_wide}"
        yield "cache", f"{text.size(held.cached_bytes)} of at most {text.size(held.cache_limit_bytes)}"
    yield "disk", text.size(status.disk_bytes)
    for path in status.kept_copies:
        yield "earlier copy", path
    yield "problems", len(status.problems) or ("none" if status.state == "current" else "none in the local copy")
    yield from ((f"  {kind}", words) for kind, words in problem_rows(status))
