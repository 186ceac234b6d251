"""Joins the members' timelines into the path of each commit, from its call to its being saved or shown elsewhere."""

import math
import random
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from enum import StrEnum
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple

from bucketlog_lab.bench.events import CLOSELY_WATCHED_EVERY, Build, Kind, Request, Timeline
from bucketlog_lab.bench.records import Results, Trace, Write

MOST_SIGHTINGS = 60_000


class Use(StrEnum):
    COMPUTING = "computing"
    QUEUED = "waiting for a core"
    DISK = "on disk"
    SENDING = "sending"
    BUCKET = "waiting for the bucket"
    OTHERS = "other waiting"


class Step(StrEnum):
    TO_POST = "Until the post is sent"
    POST = "The post, until it is stored"
    TO_HEAR = "Until the combiner has it"
    TO_ROUND = "Until its round begins"
    BUILD = "Building the round"
    SWAP = "The swap, until it takes effect"
    TO_LOOK = "Until the writer's machine looks"
    LOOK = "That look"
    CONFIRM = "Confirming the round"
    TO_POLL = "Until the other machine polls"
    POLL = "That poll"
    APPLY = "Waking, applying and reading"


class Leg(NamedTuple):
    step: Step
    began: int
    ended: int
    worker: int | None = None  # the member whose work it is
    latency: int = 0  # the bucket's part of it, if it is a request


class Path(NamedTuple):
    write: Write
    legs: list[Leg]
    spare_stored: int | None
    watcher: int  # the member at which it ends

    @property
    def took(self) -> int:
        return self.legs[-1].ended - self.legs[0].began

    def until(self, step: Step) -> int:
        """From the call to the end of that step."""
        return next(leg.ended for leg in self.legs if leg.step is step) - self.legs[0].began

    def then(self, step: Step, moment: int, worker: int | None = None, latency: int = 0) -> "Path":
        """A step that was over before the last one ended takes no time."""
        began = self.legs[-1].ended
        return self._replace(legs=[*self.legs, Leg(step, began, max(began, moment), worker, latency)])


class Round(NamedTuple):
    maker: int
    build: Build
    swap: Request
    spare: Request | None


class Paths:
    def __init__(self, results: Results) -> None:
        self.results, self.layout = results, results.lead.layout
        self.timelines = {trace.member: trace.timeline for trace in results.traces if trace.timeline}
        self.machine_of = {trace.member: self.layout.machine_of(trace.member) for trace in results.traces}
        self.site_of = {trace.member: self.layout.site_of(trace.member) for trace in results.traces}
        self.rounds = {
            round.build.round: round for member, own in self.timelines.items() for round in _rounds_of(member, own)
        }
        self._posts: dict[bytes, Request] = {}  # the first that stored each proposal
        self._polls: dict[str, list[Request]] = defaultdict(list)  # that brought something, by machine
        self._failures: dict[str, list[int]] = defaultdict(list)  # when its requests failed
        for member, timeline in self.timelines.items():
            for request in timeline.requests:
                if request.has_failed:
                    self._failures[self.machine_of[member]].append(request.ended)
                elif request.kind is Kind.READ_OF_HEAD and request.status in (200, 206):
                    self._polls[self.machine_of[member]].append(request)
                for proposal in request.proposals if request.status == 200 else ():
                    self._posts[proposal] = min(self._posts.get(proposal, request), request, key=attrgetter("effect"))
        for polls in self._polls.values():
            polls.sort(key=attrgetter("ended"))
        for moments in self._failures.values():
            moments.sort()

    def at(self, moment: float) -> int:
        return round(1e6 * (moment - self.results.lead.start))

    @cached_property
    def saved(self) -> list[Path]:
        """Of the timed commits, but for those whose round's maker left no timeline."""
        verdicts = {verdict.commit: verdict for own in self.timelines.values() for verdict in own.verdicts}
        paths = []
        for write in self.results.saved:
            verdict = verdicts.get(write.commit)
            if verdict and (round := self.rounds.get(verdict.round)) and self.at(write.called) >= 0:
                path, seen = self._to_swap(write, verdict.proposal, round), self.timelines[write.member].seen
                place = bisect_left(seen, (verdict.round,))
                saw = min(self.at(write.returned), seen[place][1] if place < len(seen) else math.inf)
                if write.member == round.maker:
                    path = path.then(Step.TO_LOOK, 0).then(Step.LOOK, round.swap.ended, None, round.swap.latency // 2)
                else:
                    path = self._with_poll(path, write.member, int(saw), Step.TO_LOOK, Step.LOOK)
                paths.append(path.then(Step.CONFIRM, self.at(write.returned), write.member))
        return paths

    @cached_property
    def shown(self) -> list[Path]:
        """A random sample of the pairs of a commit and another checkout that showed it."""
        watchers = [trace for trace in self.followers if trace.member % CLOSELY_WATCHED_EVERY == 0]
        rng, paths = random.Random(0), []
        for _ in range(min(MOST_SIGHTINGS, len(watchers) * len(self.saved))):
            path, trace = rng.choice(self.saved), rng.choice(watchers)
            if trace.member != path.write.member and (moment := self.shown_at(trace, path.write)) < math.inf:
                swapped = path._replace(legs=path.legs[: list(Step).index(Step.SWAP) + 1], watcher=trace.member)
                polled = self._with_poll(swapped, trace.member, int(moment), Step.TO_POLL, Step.POLL)
                paths.append(polled.then(Step.APPLY, int(moment), trace.member))
        return paths

    @cached_property
    def followers(self) -> list[Trace]:
        return [trace for trace in self.results.traces if trace.follows and trace.timeline and not trace.has_left]

    def shown_at(self, trace: Trace, write: Write) -> float:
        return 1e6 * trace.shown_s(write.commit)

    def uses(self, leg: Leg) -> Counter[Use]:
        """What held the commit up. Work that a process does beside a request holds nothing up, and is left out."""
        took = leg.ended - leg.began
        if leg.latency:
            return Counter({Use.BUCKET: min(took, leg.latency), Use.SENDING: max(0, took - leg.latency)})
        if leg.worker is None:
            return Counter({Use.OTHERS: took})
        return self.uses_of(leg.worker, leg.began, leg.ended)

    def uses_of(self, member: int, began: int, ended: int) -> Counter[Use]:
        """Of one process. Each moment counts for the first use that fits it."""
        timeline, uses, left = self.timelines[member], Counter[Use](), ended - began
        (cpu_before, queued_before), (cpu, queued) = _usage_at(timeline, began), _usage_at(timeline, ended)
        syncs = timeline.syncs[
            max(0, bisect_left(timeline.syncs, (began,)) - 1) : bisect_left(timeline.syncs, (ended,))
        ]
        first, last = (bisect_left(timeline.requests, at, key=attrgetter("began")) for at in (began, ended))
        requests = timeline.requests[max(0, first - 1) : last]
        in_bucket = _covered([(each.began, each.began + each.latency) for each in requests], began, ended)
        in_flight = _covered([(each.began, each.ended) for each in requests], began, ended)
        for use, amount in (
            (Use.COMPUTING, cpu - cpu_before),
            (Use.QUEUED, queued - queued_before),
            (Use.DISK, _covered(syncs, began, ended)),
            (Use.SENDING, in_flight - in_bucket),
            (Use.BUCKET, in_bucket),
            (Use.OTHERS, left),
        ):
            uses[use] = min(left, amount)
            left -= uses[use]
        return uses

    def met_a_failure(self, path: Path) -> bool:
        """Whether the machine that had the commit during its longest step had a request fail then."""
        leg = max(path.legs, key=lambda leg: leg.ended - leg.began)
        member = path.write.member if leg.step in (Step.TO_POST, Step.POST) else path.watcher
        if leg.step in (Step.TO_HEAR, Step.TO_ROUND, Step.BUILD, Step.SWAP):
            member = next(leg.worker for leg in path.legs if leg.step is Step.BUILD) or 0
        failures = self._failures[self.machine_of[member]]
        return bisect_right(failures, leg.ended) > bisect_left(failures, leg.began)

    def _to_swap(self, write: Write, proposal: bytes, round: Round) -> Path:
        called, heard = self.at(write.called), self.timelines[round.maker].heard.get(proposal)
        post = self._posts.get(proposal) if heard is not None else None
        sent = max(called, min(post.began, round.build.began) if post else round.build.began)
        spare_stored = round.spare.effect if round.spare else None
        path = Path(write, [Leg(Step.TO_POST, called, sent, write.member)], spare_stored, write.member)
        path = path.then(Step.POST, min(post.effect, heard or 0) if post else 0, None, post.latency // 2 if post else 0)
        path = path.then(Step.TO_HEAR, min(heard or 0, round.build.began)).then(Step.TO_ROUND, round.build.began)
        path = path.then(Step.BUILD, round.swap.began, round.maker)
        return path.then(Step.SWAP, round.swap.effect, None, round.swap.latency // 2)

    def _with_poll(self, path: Path, member: int, known_by: int, waiting: Step, polling: Step) -> Path:
        """By the first poll of its machine to be answered after the swap."""
        polls, swapped = self._polls[self.machine_of[member]], path.legs[-1].ended
        first, last = (bisect_left(polls, at, key=attrgetter("ended")) for at in (swapped, known_by + 1000))
        if not (poll := next((poll for poll in polls[first:last] if poll.effect >= swapped), None)):
            return path.then(waiting, known_by).then(polling, 0)
        latency = poll.latency - max(0, swapped - poll.began)
        return path.then(waiting, poll.began).then(polling, min(known_by, poll.ended), None, max(1, latency))


def _rounds_of(member: int, timeline: Timeline) -> Iterator[Round]:
    spares = {
        request.round: request
        for request in reversed(timeline.requests)
        if request.kind is Kind.PUT_OF_A_SPARE_OR_SEGMENT and request.status == 200
    }
    for swap in timeline.requests:
        is_swap = swap.kind is Kind.SWAP and swap.status == 200
        if is_swap and (place := bisect_right(timeline.builds, swap.began, key=attrgetter("ended"))):
            build = timeline.builds[place - 1]
            yield Round(member, build, swap, spares.get(build.round))


def _usage_at(timeline: Timeline, moment: int) -> tuple[int, int]:
    """The CPU time and the wait for a core so far, in proportion between two samples."""
    usage = timeline.usage
    place = min(len(usage) - 1, max(1, bisect_left(usage, moment, key=attrgetter("at"))))
    before, after = usage[place - 1], usage[place]
    part = min(1, max(0, (moment - before.at) / max(1, after.at - before.at)))
    return round(before.cpu + part * (after.cpu - before.cpu)), round(
        before.queued + part * (after.queued - before.queued)
    )


def _covered(spans: list[tuple[int, int]], began: int, ended: int) -> int:
    """How much of that time lies in any of the spans, which are in the order of their beginnings."""
    total = 0
    for first, last in spans:
        total += max(0, min(last, ended) - max(first, began))
        began = max(began, last)
    return total
