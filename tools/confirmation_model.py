"""Tries every order of requests, to check that a writer may ask for a round's spare before it sees that round.

    python tools/confirmation_model.py

A log is a tuple of rounds, and also stands for the ETag of its `head`. Each request is one step, so any process may
pause or die anywhere. `head` may be lost, or put back to any version. Time appears only as two waits: a moment in
`head` from before a wait began has expired when it ends. What must hold is that all reported rounds, and a recovery
that opened, lie on one chain. journal/asking-ahead.md has the argument, and what is left out.
"""

import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

Log = tuple[str, ...]
FIRST: Log = ("first",)
LOST: Log = ("lost",)
MARK: Log = ("mark",)
RECOVERY = "recovery"


class Rule(NamedTuple):
    raising_waits: bool = True
    reads_anchor: bool = True  # the poster
    reads_it_early: bool = False
    anchor_first: bool = False  # the makers
    vouches_late: bool = False  # for a write of any age
    needs_spare: bool = True
    mirror_dates: bool = False  # a poll of the mirror counts as a read of `head`
    marks_end: bool = True  # if not, as at a place that does not answer, only the time limit stops a late spare


class Setting(NamedTuple):
    writers: tuple[int, ...]  # how many rounds each makes
    faults: int = 1
    puts_back: bool = True
    collects: bool = False
    empties: bool = False  # a fault may delete every other object too
    is_minio: bool = False  # If-Match creates a missing key


class Process(NamedTuple):
    name: str
    at: str
    left: int = 0
    log: Log = FIRST
    spare: Log = ()  # as it was read
    anchor: int = 0  # likewise; 0 if unread
    waits: frozenset[str] = frozenset()  # that have begun since its moment in `head`
    is_prompt: bool = True
    older: frozenset[Log] = frozenset({FIRST})  # than the poster's write


class World(NamedTuple):
    processes: tuple[Process, ...]
    faults: int
    head: Log = FIRST
    spares: frozenset[tuple[Log, Log]] = frozenset({((), FIRST)})  # by the round before
    anchor: Log = FIRST
    versions: frozenset[Log] = frozenset({FIRST})
    truth: Log = FIRST  # the longest log that was reported
    is_broken: bool = False


Steps = Iterator[tuple[World, Process]]


def report(w: World, log: Log) -> World:
    agrees = w.truth[: len(log)] == log[: len(w.truth)]
    return w._replace(truth=max(w.truth, log, key=len), is_broken=w.is_broken or not agrees)


def claim(w: World, parent: Log, value: Log) -> tuple[World, Log]:
    found = dict(w.spares).get(parent)
    return (w, found) if found else (w._replace(spares=w.spares | {(parent, value)}), value)


def begin_wait(w: World, wait: str) -> World:
    return w._replace(processes=tuple(p._replace(waits=p.waits | {wait}) for p in w.processes))


def end_wait(w: World, wait: str) -> World:
    return w._replace(processes=tuple(p._replace(is_prompt=p.is_prompt and wait not in p.waits) for p in w.processes))


def maker(w: World, p: Process, rule: Rule, setting: Setting) -> Steps:
    """It makes the full check of each round that it builds on or makes. Its rounds' writes are the poster's."""
    first, after_anchor, after_claim = ("anchor", "claim", "swap") if rule.anchor_first else ("claim", "swap", "anchor")
    if p.at == "start" and w.head != LOST and w.head[-1] != RECOVERY:
        yield w, p._replace(at=first, log=w.head)
    elif p.at == "claim":
        w, found = claim(w, p.log[:-1], p.log)
        yield w, p._replace(at=after_claim if found == p.log else "done")
    elif p.at == "anchor":
        yield w, p._replace(at=after_anchor if 0 < len(w.anchor) <= len(p.log) else "done")
    elif p.at == "swap" and not p.left and setting.empties:
        yield report(w, p.log), Process(p.name, "done")
    elif p.at == "swap" and p.left and (w.head == p.log or (w.head == LOST and setting.is_minio)):
        log = (*p.log, f"{p.name}{p.left}")
        yield w._replace(head=log, versions=w.versions | {log}), p._replace(at=first, log=log, left=p.left - 1)


def poster(w: World, p: Process, rule: Rule, setting: Setting) -> Steps:
    """Its requests go in any order. The start of its write dates every round that is made afterwards."""
    if p.at != "start":
        return
    if rule.reads_anchor and not p.anchor and (p.log != FIRST or rule.reads_it_early):
        yield w, p._replace(anchor=len(w.anchor))
    for _, spare in () if p.spare else w.spares:
        if p.log in (FIRST, spare):
            yield w, p._replace(spare=spare)
    if not (rule.reads_anchor or p.is_prompt) and p.log == FIRST:
        yield w, Process(p.name, "start", older=w.versions)
    wanted = {log for log in w.versions - p.older if p.log == FIRST and p.spare in ((), log)}
    if w.head in wanted:
        is_dated = rule.reads_anchor or rule.vouches_late  # otherwise only the write's start counts
        yield w, p._replace(log=w.head, is_prompt=True, waits=frozenset()) if is_dated else p._replace(log=w.head)
    for log in wanted:  # from the mirror, however late
        if rule.mirror_dates:
            yield w, p._replace(log=log, is_prompt=True, waits=frozenset())
        else:
            yield w, p._replace(log=log)
    is_anchored = 0 < p.anchor <= len(p.log) or not rule.reads_anchor
    if p.is_prompt and is_anchored and (p.spare == p.log or not rule.needs_spare):
        yield report(w, p.log), Process(p.name, "done")
    if len(p.log) > 2:  # a successor is proof
        yield report(w, p.log[:-1]), Process(p.name, "done")


def collection(w: World, p: Process, rule: Rule, setting: Setting) -> Steps:
    if p.at == "start" and len(w.head) > 2 and (w.head[:-1], w.head) in w.spares and w.head[-1] != RECOVERY:
        yield report(w, w.head), p._replace(at="raise", log=w.head)
    elif p.at == "raise":
        yield begin_wait(w._replace(anchor=p.log), "raise"), p._replace(at="wait")
    elif p.at == "wait":
        yield end_wait(w, "raise") if rule.raising_waits else w, p._replace(at="check")
    elif p.at == "check" and w.head[: len(p.log)] == p.log:
        yield w, p._replace(at="delete")
    elif p.at == "delete":
        for entry in w.spares:
            if 0 < len(entry[0]) < len(p.log) - 1:
                yield w._replace(spares=w.spares - {entry}), p


def recovery(w: World, p: Process, rule: Rule, setting: Setting) -> Steps:
    if p.at == "start" and w.head == LOST:
        yield begin_wait(w, "listing"), p._replace(at="wait")
    elif p.at == "wait":
        yield end_wait(w, "listing"), p._replace(at="list", log=w.anchor)
    elif p.at == "list":
        if found := dict(w.spares).get(p.log):
            yield w, p._replace(log=found)
        if not found or rule.marks_end:  # a listing may hide anything, and then the mark decides
            yield w, p._replace(at="swap")
    elif p.at == "swap" and w.head == LOST:
        yield w._replace(head=(*p.log, RECOVERY)), p._replace(at="mark")
    elif p.at == "mark":
        w, found = claim(w, p.log, MARK) if rule.marks_end else (w, MARK)
        is_open = found == MARK and len(w.anchor) <= len(p.log)
        yield report(w, (*p.log, RECOVERY)) if is_open else w, p._replace(at="done")


PROGRAMS = {"poster": poster, "collection": collection, "recovery": recovery}


def steps(w: World, rule: Rule, setting: Setting) -> Iterator[World]:
    for index, p in enumerate(w.processes):
        for after, q in PROGRAMS.get(p.name, maker)(w, p, rule, setting):
            moved = (*after.processes[:index], q, *after.processes[index + 1 :])
            yield after._replace(processes=tuple(each if each.name == "poster" else _untimed(each) for each in moved))
    for head in ({LOST, *(w.versions if setting.puts_back else ())} - {w.head}) if w.faults else ():
        yield w._replace(head=head, faults=w.faults - 1)
        if setting.empties and head != LOST:
            yield w._replace(head=head, faults=w.faults - 1, spares=frozenset(), anchor=())


def _untimed(p: Process) -> Process:
    return p._replace(waits=frozenset(), is_prompt=True)


def check(rule: Rule, setting: Setting) -> tuple[bool, int]:
    """Whether the rule holds, and in how many states."""
    processes = [Process(name, "start", left) for name, left in zip("XY", setting.writers, strict=False)]
    processes += [Process("poster", "start"), Process("recovery", "start")]
    first = World((*processes, *[Process("collection", "start")] * setting.collects), setting.faults)
    seen, queue = {first}, deque([first])
    while queue:
        if (w := queue.popleft()).is_broken:
            return False, len(seen)
        queue += (fresh := set(steps(w, rule, setting)) - seen)
        seen |= fresh
    return True, len(seen)


LOSES = Setting((1, 1), puts_back=False)
COLLECTS = Setting((2, 1), collects=True)
EMPTIES = Setting((1, 1), empties=True)
VOUCHES = Rule(reads_anchor=False, anchor_first=True)
CASES = [  # with whether it must hold
    ("two faults", Rule(), Setting((1, 1), 2), True),
    ("two faults, MinIO", Rule(), Setting((1, 1), 2, is_minio=True), True),
    ("collected", Rule(), COLLECTS, True),
    ("collected, MinIO", Rule(), COLLECTS._replace(is_minio=True), True),
    ("lost, with no end mark", Rule(marks_end=False), LOSES, True),
    ("emptied", Rule(), EMPTIES, True),
    ("the spare vouches: two faults", VOUCHES, Setting((1, 1), 2), True),
    ("the spare vouches: collected", VOUCHES, COLLECTS, True),
    ("the spare vouches: emptied", VOUCHES, EMPTIES, True),
    ("the spare vouches: collected, two faults", VOUCHES, COLLECTS._replace(faults=2), True),
    ("it vouches for an old write", VOUCHES._replace(vouches_late=True), COLLECTS._replace(faults=2), False),
    ("an early anchor: emptied", Rule(reads_it_early=True), EMPTIES, False),
    ("no wait after a raise", Rule(raising_waits=False), COLLECTS, False),
    ("no anchor", Rule(reads_anchor=False), COLLECTS, False),
    ("no spare, as if a mirror's copy confirmed", Rule(needs_spare=False), LOSES, False),
    ("a mirror's poll dates a round", Rule(marks_end=False, mirror_dates=True), LOSES, False),
]


def main() -> int:
    surprises = 0
    for name, rule, setting, must_hold in CASES:
        holds, states = check(rule, setting)
        surprises += holds != must_hold
        print(f"{name:45} {'holds' if holds else 'breaks':7} {states:10,} states", "UNEXPECTED" * (holds != must_hold))
    return int(surprises > 0)


if __name__ == "__main__":
    sys.exit(main())
