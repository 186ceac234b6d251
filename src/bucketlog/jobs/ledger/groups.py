"""Lets a new job cancel the earlier ones of its group, in the commit that submits it. No I/O.

A group lists only the jobs that can still run, so it costs nothing once they have ended. The commit expects the list
to be as it was read. So of two that race, the later cancels the earlier.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.holds import HoldsEdit
from bucketlog.jobs.ledger.ledger import JobRecord
from bucketlog.jobs.ledger.manage import cancellation
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import RangeCheck, Request
from bucketlog.protocol.records import prefix_end


def supersede(edit: HoldsEdit, view: LocalView, jobs: Mapping[str, JobRecord], new: Iterable[str]) -> None:
    """For those of `jobs` that are `new`. It spares the others, and whatever any of them waits for."""
    firsts: dict[str, str] = {}
    for id in new:
        if jobs[id].supersedes and (group := jobs[id].group):
            firsts.setdefault(group, id)
    spared = _with_awaited(view, jobs) if firsts else set()
    for group, id in firsts.items():
        start = keys.member_key(group, "")
        members = [keys.waiting_id(key) for key, _, _ in view.scan(start, prefix_end(start))]
        edit.include(Request(ranges=[RangeCheck(start, prefix_end(start), len(members), view.position.commit)]))
        for entry in ledger.load_all(view, (each for each in members if each not in spared)):
            is_other = edit.find(entry.id) == entry.stored  # than the one whose result this is, which may have retries
            is_live = is_other and entry.stored.is_member_of(group)
            if is_live and (request := cancellation(entry, edit.now, jobs[id].submitted_by, superseded_by=id)):
                edit.assume(entry.id, request)
                edit.drop_holds(entry.id, entry.stored)
                edit.include(replace(request, message=""))


def _with_awaited(view: LocalView, jobs: Mapping[str, JobRecord]) -> set[str]:
    found, layer = set(jobs), list(jobs.values())
    while ids := {id for job in layer for id in job.after} - found:
        found |= ids
        layer = [entry.stored for entry in ledger.load_all(view, sorted(ids)) if entry.stored.state == "pending"]
    return found
