"""What definitions may change in the store, which holds each name's schedule, limit, queue and hook.

`apply` may change all four, the triggers, the store's rules, and the channels. A runner may be on any branch,
so it only tightens a limit, and gives a queue to a name that has none.
"""

from collections.abc import Collection, Iterator, Mapping
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout, internal_writes, naming_writes
from bucketlog.errors import Conflict, Error, InvalidInput
from bucketlog.jobs.definitions import JobDefinition, difference_warning
from bucketlog.jobs.ledger import holds, hooks, keys, ledger, limits, routes, submit
from bucketlog.jobs.ledger.holds import limit_of
from bucketlog.jobs.ledger.queues import Survey
from bucketlog.jobs.model import DEFAULT_QUEUE
from bucketlog.jobs.schedules.removals import Agreed, require_agreed
from bucketlog.jobs.schedules.schedule_changes import Action, Planner, schedule_removal
from bucketlog.jobs.triggers import triggers
from bucketlog.jobs.triggers.triggers import TriggerTerms
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.local.view import LocalView
from bucketlog.maintenance.channels import setting_channels
from bucketlog.maintenance.expiry.expired import Expired, wait_out_rounding
from bucketlog.maintenance.expiry.rules import needs_agreement, setting_rules, spell_keep
from bucketlog.maintenance.schemas import Schemas, count_misfits, spell_schema
from bucketlog.protocol.channels import Channel, Channels
from bucketlog.protocol.expiry import Rules, keep_of, rules_in
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import prefix_end
from bucketlog.protocol.write_rules import Leave, WriteRules

Definitions = Mapping[str, JobDefinition]
Setting = Literal["schedule", "limit", "queue", "on_failure", "trigger", "keep", "channel", "schema", "writes"]


class Limit(Struct, frozen=True):
    """How many jobs of one name run at once, for each value of the argument `by`."""

    most: int
    by: str | None = None
    priority: int = 0  # the definition's


class SettingChange(Struct, frozen=True, omit_defaults=True):
    """What `apply` did to one setting of one name, or would do. "kept" is for a name that the definitions lack.

    `before` and `after` are each a `Schedule`, a `Limit`, a `TriggerTerms`, a queue's or a hook's name,
    a prefix's `keep` or schema, a channel's prefixes, a job's `writes` and `submits`, or None.
    """

    name: str
    setting: Setting
    action: Action
    before: Any
    after: Any
    expiring: int | None = None  # for a new or shorter `keep`: how many records are past it now
    misfits: int | None = None  # for a new or changed schema: how many records break it now


_Planned = tuple[SettingChange | None, Request | None]


async def apply(
    checkout: Checkout,
    jobs: Definitions,
    rules: Rules,
    channels: Mapping[str, Channel],
    terms: Mapping[str, TriggerTerms],
    prune: bool,
    dry_run: bool,
    allow_expiry: bool | list[SettingChange],
    allow_removal: Agreed,
    schemas: Schemas,
) -> list[SettingChange]:
    """All in one commit. Names with no limit, no schedule and the default queue are left out of the answer."""
    await submit.learn_time(checkout)
    changes: list[SettingChange] = []
    await checkout.settle_abandoned_writes()
    expiring = await _count_expiring(checkout, rules, prune)
    misfits = await count_misfits(checkout, schemas, prune)

    def plan(view: LocalView) -> Request | None:
        planned = [
            *_applying_schedules(Planner(checkout.clock, view), jobs, prune),
            *_applying_limits(view, jobs, prune),
            *_applying_queues(view, jobs, prune),
            *_applying_hooks(view, jobs, prune),
            *_applying_triggers(view, terms, prune),
            *_applying_rules(view, rules, prune, expiring, checkout.clock.time()),
            *_applying_channels(view, channels, prune),
            *_applying_write_rules(view, jobs, schemas, prune, misfits),
        ]
        changes[:] = sorted((change for change, _ in planned if change), key=lambda change: change.name)
        require_agreed(removals_in(changes), dry_run or allow_removal)
        if not (dry_run or allow_expiry) and (warning := expiry_warning(changes)):
            raise InvalidInput(f"{warning} Nothing was changed: to agree, pass --yes, or allow_expiry=True.")
        if isinstance(allow_expiry, list) and expiry_warning(changes) and _keeps(changes) != _keeps(allow_expiry):
            raise Conflict("The rules in the file or the store are not those that were shown. Nothing was changed.")
        request = ledger.in_one_commit([request for _, request in planned], _message(changes))
        return None if dry_run else request

    with naming_writes():
        if await checkout.update(plan, ambient_fences(checkout)):
            await _hold_back_jobs(checkout, changes)
    return changes


def expiry_warning(changes: list[SettingChange]) -> str:
    """Empty unless they need agreement."""
    return " ".join(
        f"Records under {change.name!r} will be deleted for good once they are "
        f"{f'{change.after} old' if change.after else 'past the keep of a shorter prefix'}, "
        f"which is {change.expiring:,} of them now."
        for change in changes
        if change.expiring is not None
    )


def removals_in(changes: list[SettingChange]) -> list[str]:
    return list(filter(None, map(_removal, changes)))


def _removal(change: SettingChange) -> str:
    """What it gives up, if anything. A job whose definition names no queue has the default one."""
    name, before, after = change.name, change.before, change.after
    match change.setting:
        case "schedule":
            return schedule_removal(name, before, after)
        case "queue":
            is_removed = before not in (None, DEFAULT_QUEUE) and after in (None, DEFAULT_QUEUE)
            return f"take {name!r} out of the queue {before!r}" * is_removed
        case _ if before is None:
            return ""
        case "channel":  # its laptops would follow the whole log
            return f"remove the channel {name!r}" * (after is None)
        case _ if after is None:
            return f"remove the {change.setting} of {name!r}"
        case "keep":  # a longer one saves records, and may be urgent
            return ""
        case "on_failure" | "schema":
            return ""
        case "trigger":
            is_as_wide = before.prefix.startswith(after.prefix)
            return "" if is_as_wide else f"stop the trigger {name!r} watching {before.prefix!r}"
        case "writes":
            return f"widen the writes of {name!r}" * (not before.covers(after))
        case "limit":
            return f"loosen the limit of {name!r} to {after.most:,}" * (not _is_as_tight(after, before))


def _keeps(changes: list[SettingChange]) -> list[SettingChange]:
    """Without their counts, which grow as records age."""
    return [replace(change, expiring=None) for change in changes if change.setting == "keep"]


def _message(changes: list[SettingChange]) -> str:
    kept = [it for it in changes if it.setting == "keep" and it.before != it.after]
    return ", ".join(["apply definitions", *(f"keep of {it.name[:100]!r}: {it.after or 'no rule'}" for it in kept[:3])])


async def _count_expiring(checkout: Checkout, rules: Rules, prune: bool) -> dict[str, int]:
    before, counts = await checkout.read(rules_in, 0) if rules or prune else {}, dict[str, int]()
    after = rules if prune else before | rules
    for prefix in before | after:
        if needs_agreement(before, after, prefix) and (keep_s := keep_of(after, prefix)):
            if not counts:
                await wait_out_rounding(checkout)
            # By the dates, since a yes must cover all that will go once its age is counted.
            expired = await Expired.by(checkout, await checkout.head(), after, prefix, keep_s, by_dates=True)
            counts[prefix] = await expired.count()
    return counts


async def _hold_back_jobs(checkout: Checkout, changes: list[SettingChange]) -> None:
    """A runner does it otherwise, and an error here would pass for that of the commit that is saved."""
    try:
        with internal_writes():
            for change in changes:
                if change.setting == "limit" and change.action in ("added", "changed"):
                    await limits.enforce(checkout, change.name)
    except Error as error:
        logger.warning(
            "The definitions are saved and the limits hold. A runner will line up the waiting jobs (%s).",
            type(error).__name__,
        )


async def introduce(checkout: Checkout, jobs: Definitions, served: Collection[str]) -> list[str]:
    """Make the changes that a runner may. Gives a warning for each way in which it differed from the store."""
    tightened: dict[str, holds.Limit | None] = {}  # with the limits before

    def plan(view: LocalView) -> Request | None:
        survey, requests = Survey(view, 0), []
        tightened.clear()
        for name, job in jobs.items():
            own, stored = _limit_in(job), limit_of(view, name)
            if own and (stored is None or _is_tighter(own, stored)):
                tightened[name] = stored
                requests.append(limits.setting(name, replace(own, priority=(stored or own).priority), view))
            if not routes.queue_of(view, name) and routes.speaks_for(job.queue, served):
                known = routes.queue_of(view, name, survey.capabilities.values())
                requests.append(routes.setting(view, name, known or job.queue))
        return ledger.in_one_commit(requests, "introduce a runner's definitions")

    def differences(view: LocalView) -> list[str]:
        leaves = WriteRules.of(view).leaves
        differing = {
            "limit": [name for name, job in jobs.items() if _limit_in(job) != limit_of(view, name)],
            "queue": [name for name, job in jobs.items() if routes.queue_of(view, name) not in (None, job.queue)],
            "`on_failure`": [name for name, job in jobs.items() if hooks.hook_of(view, name) != job.on_failure],
            "`writes`": [name for name, job in jobs.items() if leaves.get(name) != _leave_in(job)],
        }
        return [difference_warning(setting, names) for setting, names in differing.items() if names]

    await checkout.update(plan, max_staleness_s=checkout.timeout_s)
    for name in tightened:
        await limits.enforce(checkout, name)
    lowered = [
        f"This runner's limit for {name!r} is tighter than the store's, which was {before.most:,}. It now holds for "
        "every runner, until `bucketlog apply` loosens it."
        for name, before in tightened.items()
        if before
    ]
    return lowered + await checkout.read(differences, None)


def _applying_schedules(planner: Planner, jobs: Definitions, prune: bool) -> Iterator[_Planned]:
    for step in planner.applying(jobs, None, prune):
        shown = step.shown()
        yield SettingChange(shown.name, "schedule", shown.action, shown.before, shown.after), step.saving()


def _applying_limits(view: LocalView, jobs: Definitions, prune: bool) -> Iterator[_Planned]:
    for name in sorted({*jobs, *_names_under(view, keys.LIMITS)}):
        before = limit_of(view, name)
        after = _limit_in(jobs[name]) if name in jobs else None if prune else before
        if before or after:
            old, new = (limit and Limit(limit.most, limit.by, limit.priority) for limit in (before, after))
            yield _change(name, "limit", old, new, jobs), limits.setting(name, after, view)


def _applying_queues(view: LocalView, jobs: Definitions, prune: bool) -> Iterator[_Planned]:
    for name in sorted({*jobs, *_names_under(view, routes.ROUTES)}):
        before = routes.queue_of(view, name)
        after = jobs[name].queue if name in jobs else None if prune else before
        is_notable = not {before, after} <= {None, DEFAULT_QUEUE}
        yield _change(name, "queue", before, after, jobs) if is_notable else None, routes.setting(view, name, after)


def _applying_hooks(view: LocalView, jobs: Definitions, prune: bool) -> Iterator[_Planned]:
    for name in sorted({*jobs, *_names_under(view, hooks.HOOKS)}):
        before = hooks.hook_of(view, name)
        after = jobs[name].on_failure if name in jobs else None if prune else before
        if before or after:
            change = _change(name, "on_failure", before, after, jobs)
            yield change, routes.setting_label(view, hooks.hook_key(name), after)


def _applying_triggers(view: LocalView, given: Mapping[str, TriggerTerms], prune: bool) -> Iterator[_Planned]:
    stored = triggers.stored_triggers(view)
    for name in {**stored, **given}:
        before = entry.terms if (entry := stored.get(name)) else None
        after = given.get(name, None if prune else before)
        yield _change(name, "trigger", before, after, given), triggers.setting(view, name, entry, after)


def _applying_rules(
    view: LocalView, rules: Rules, prune: bool, expiring: dict[str, int], now: float
) -> Iterator[_Planned]:
    before = rules_in(view)
    after = rules if prune else before | rules
    for prefix in before | after:
        change = _change(prefix, "keep", spell_keep(before, prefix), spell_keep(after, prefix), rules)
        count = expiring.get(prefix, 0) if needs_agreement(before, after, prefix) else None
        yield replace(change, expiring=count), None
    yield None, setting_rules(view, after, now)


def _applying_channels(view: LocalView, channels: Mapping[str, Channel], prune: bool) -> Iterator[_Planned]:
    before = Channels.of(view).declared
    after = channels if prune else {**before, **channels}
    for name in {**before, **after}:
        old, new = (list(each[name].prefixes) if name in each else None for each in (before, after))
        yield _change(name, "channel", old, new, channels), None
    yield None, setting_channels(view, after)


def _applying_write_rules(
    view: LocalView, jobs: Definitions, schemas: Schemas, prune: bool, misfits: dict[str, int]
) -> Iterator[_Planned]:
    before = WriteRules.of(view)
    refs = schemas.refs if prune else before.schemas | schemas.refs
    leaves = {name: leave for name, leave in before.leaves.items() if not (prune or name in jobs)}
    leaves |= {name: leave for name, job in jobs.items() if (leave := _leave_in(job))}
    for prefix in before.schemas | refs:
        old, new = (spell_schema(each.get(prefix)) for each in (before.schemas, refs))
        yield replace(_change(prefix, "schema", old, new, schemas.refs), misfits=misfits.get(prefix)), None
    for name in before.leaves | leaves:
        yield _change(name, "writes", before.leaves.get(name), leaves.get(name), jobs), None
    if (after := WriteRules(refs, leaves, before.freezes)) != before:
        yield None, after.replacing(view, schemas.texts)


def _leave_in(job: JobDefinition) -> Leave | None:
    return None if job.writes is None else Leave(tuple(job.writes), tuple(job.submits))


def _change(name: str, setting: Setting, before: object, after: object, given: Collection[str]) -> SettingChange:
    if before == after:
        return SettingChange(name, setting, "unchanged" if name in given else "kept", before, after)
    action: Action = "added" if before is None else "removed" if after is None else "changed"
    return SettingChange(name, setting, action, before, after)


def _limit_in(job: JobDefinition) -> holds.Limit | None:
    return holds.Limit(job.limit, job.limit_by, job.priority) if isinstance(job.limit, int) else None


def _is_as_tight(new: holds.Limit | Limit, old: holds.Limit | Limit) -> bool:
    """Whether it rules out all that `old` does. Limits by different arguments cannot be compared."""
    return new.most <= old.most and new.by in (old.by, None)


def _is_tighter(new: holds.Limit, old: holds.Limit) -> bool:
    return _is_as_tight(new, old) and not _is_as_tight(old, new)


def _names_under(view: LocalView, prefix: bytes) -> Iterator[str]:
    return (key.removeprefix(prefix).decode() for key, _, _ in view.scan(prefix, prefix_end(prefix)))
