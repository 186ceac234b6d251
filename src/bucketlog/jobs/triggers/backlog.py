"""The triggers as people see them: what each has yet to submit a job for."""

from contextlib import aclosing
from typing import Literal
from weakref import WeakKeyDictionary

from msgspec import Struct

from bucketlog.checkout import Checkout
from bucketlog.errors import HistoryGone
from bucketlog.jobs.ledger import listing
from bucketlog.jobs.triggers.lookout import Lookout, sift_held_rounds
from bucketlog.jobs.triggers.triggers import TriggerEntry, stored_triggers
from bucketlog.local.view import LocalView


class Trigger(Struct, frozen=True):
    """A trigger, as the store holds it. While it is "due" or "history_gone", it needs a runner that defines its job."""

    name: str
    prefix: str
    job: str
    cursor: int  # each change up to this commit is in the range of some job
    state: Literal["idle", "due", "busy", "history_gone"]
    job_id: str | None = None  # while it is busy: its job that has not ended
    due_since: float | None = None  # the time of the first change that is in no job's range


# How far each was found to be quiet, or when it fell due. `top` and the page ask every few seconds.
_Known = dict[TriggerEntry, tuple[int, int] | Trigger]
_known: "WeakKeyDictionary[Checkout, _Known]" = WeakKeyDictionary()


async def list_triggers(checkout: Checkout, max_staleness_s: float | None) -> list[Trigger]:
    """It reads the bucket's history only for one whose later rounds this checkout lacks, or that seems due."""

    def read(view: LocalView) -> dict[TriggerEntry, str | None]:
        jobs = {it: listing.live_keys(view, it.terms.job, it.id_prefix) for it in stored_triggers(view).values()}
        return {trigger: next((id for _, id in live), None) for trigger, live in jobs.items()}

    triggers = await checkout.read(read, max_staleness_s)
    known = _known[checkout] = {it: found for it, found in _known.get(checkout, {}).items() if it in triggers}
    return [await _shown(checkout, trigger, id, known) for trigger, id in triggers.items()]


async def _shown(checkout: Checkout, trigger: TriggerEntry, job_id: str | None, known: _Known) -> Trigger:
    about = trigger.name, trigger.terms.prefix, trigger.terms.job, trigger.cursor
    if job_id:
        return Trigger(*about, "busy", job_id)
    if isinstance(found := known.get(trigger, (trigger.cursor, trigger.round)), Trigger):
        return found
    lookout, at = Lookout(checkout, trigger), checkout.position
    lookout.quiet_commit, lookout.quiet_round = found
    sift_held_rounds(checkout, [lookout])
    if lookout.has_stopped:
        try:
            async with aclosing(lookout.owed(at.commit)) as commits:
                if first := await anext(commits, None):
                    known[trigger] = due = Trigger(*about, "due", due_since=first.time)
                    return due
        except HistoryGone:
            return Trigger(*about, "history_gone")
    known[trigger] = at.commit, at.round
    return Trigger(*about, "idle")
