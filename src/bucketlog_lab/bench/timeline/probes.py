"""Wraps six of the product's methods in a member's process, so that the product needs no tracing of its own."""

import os
import re
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from bucketlog.bucket.http.connections import Pool, Reply
from bucketlog.environment import Environment
from bucketlog.protocol import encoding, frames
from bucketlog.protocol.proposals import unpack_post
from bucketlog.replica.replica import Replica
from bucketlog.writer.commit import Committer
from bucketlog.writer.policy.waiting_room import WaitingRoom
from bucketlog.writer.round.builder import RoundBuilder
from bucketlog_lab.bench.events import CLOSELY_WATCHED_EVERY, Build, Kind, Request, Timeline, Usage, Verdict

USAGE_EVERY_S = 0.5  # when nothing else calls for it
KINDS = {  # by a request's head. The first that fits counts
    Kind.READ_OF_HEAD: rb"GET \S*/head[ ?]",
    Kind.SWAP: rb"PUT \S*/head ",
    Kind.RING: rb"PUT \S*/inbox/bell ",
    Kind.READ_OF_THE_BELL: rb"GET \S*/inbox/bell ",
    Kind.POST: rb"PUT \S*/inbox/\d/",
    Kind.READ_OF_A_POST: rb"GET \S*/inbox/\d/",
    Kind.LISTING_OF_THE_INBOX: rb"GET \S*[?&]prefix=[^&\s]*inbox%2F",
    Kind.PUT_OF_A_SPARE_OR_SEGMENT: rb"PUT \S*/segments/(\d+)",
    Kind.READ_OF_A_SPARE: rb"GET \S*/segments/(?s:.*)range: ?bytes=0-63\r",
    Kind.READ_OF_A_SEGMENT: rb"GET \S*/segments/",
    Kind.READ_OF_THE_ANCHOR: rb"GET \S*/anchor ",
    Kind.OTHER_LISTING: rb"GET \S*[?&]prefix=",
    Kind.OTHER_READ: rb"GET |HEAD ",
    Kind.OTHER_WRITE: rb"",
}
PATTERNS = {kind: re.compile(pattern) for kind, pattern in KINDS.items()}
POST_PATH = re.compile(KINDS[Kind.POST])
NO_REPLY = 0, 0, b"0"


class Probes:
    """They note as little as they can while the run is timed, by this host's monotonic clock."""

    def __init__(self, member: int) -> None:
        self._is_closely_watched = member % CLOSELY_WATCHED_EVERY == 0
        self._scheduler = os.open("/proc/self/schedstat", os.O_RDONLY)
        self._requests: list[tuple[Any, ...]] = []
        self._usage: list[tuple[float, float, bytes]] = []
        self._syncs: list[tuple[float, float]] = []
        self._verdicts: list[Verdict] = []
        self._seen: list[tuple[int, float]] = []
        self._heard: dict[bytes, float] = {}
        self._builds: list[tuple[int, float, float, int]] = []
        self._under_way = 0
        self._note_usage()
        _wrap(Pool, "request", self._request)
        _wrap(Environment, "wait_for_disk", self._wait_for_disk)
        _wrap(Committer, "commit", self._commit)
        _wrap(Replica, "_see", self._see)
        _wrap(WaitingRoom, "admit", self._admit)
        _wrap(RoundBuilder, "build", self._build)

    def note_advance(self) -> None:
        if self._is_closely_watched:
            self._note_usage()

    def timeline(self, start: float, clock_offset_s: float) -> Timeline:
        def at(moment: float) -> int:
            return _us(moment + clock_offset_s - start)

        self._note_usage()
        requests = []
        for head, post, sent, began, ended, status, received, latency in self._requests:
            if at(ended) >= 0:
                kind, found = next((kind, found) for kind, each in PATTERNS.items() if (found := each.match(head)))
                timing = at(began), (took := _us(ended - began)), min(took, int(latency))
                round = int(found[1]) if found.groups() else 0
                requests.append(Request(kind, *timing, status, sent + received, round, _proposals_in(post)))
        usage = [Usage(at(moment), _us(cpu_s), int(counts.split()[1]) // 1000) for moment, cpu_s, counts in self._usage]
        return Timeline(
            sorted(requests, key=lambda request: request.began),
            usage[max(0, sum(each.at < 0 for each in usage) - 1) :],
            [(at(began), at(ended)) for began, ended in self._syncs],
            self._verdicts,
            [(round, at(moment)) for round, moment in self._seen],
            {proposal: at(moment) for proposal, moment in self._heard.items()},
            [Build(round, at(began), at(ended), proposals) for round, began, ended, proposals in self._builds],
        )

    def _note_usage(self) -> float:
        self._usage.append((now := time.monotonic(), time.process_time(), os.pread(self._scheduler, 128, 0)))
        return now

    async def _request(self, honest: Any, pool: Pool, head: bytes, body: bytes, *rest: Any) -> Any:
        is_due = body or time.monotonic() > self._usage[-1][0] + USAGE_EVERY_S
        began = self._note_usage() if is_due else time.monotonic()
        reply, outcome = await honest(pool, head, body, *rest), NO_REPLY
        if isinstance(reply, Reply):
            outcome = reply.status, len(reply.body), reply.headers.get(b"x-amz-request-id", b"0")
        post = body if body and POST_PATH.match(head) else b""
        self._requests.append((head, post, len(body), began, time.monotonic(), *outcome))
        return reply

    async def _wait_for_disk(self, honest: Any, *arguments: Any) -> None:
        began = self._note_usage()
        await honest(*arguments)
        self._syncs.append((began, self._note_usage()))

    async def _commit(self, honest: Any, *arguments: Any) -> Any:
        self._note_usage()
        self._under_way += 1
        try:
            decision = await honest(*arguments)
        finally:
            self._under_way -= 1
            self._note_usage()
        if decision.verdict is frames.Verdict.COMMITTED:
            self._verdicts.append(Verdict(decision.commit, decision.id, decision.round))
        return decision

    def _see(self, honest: Any, replica: Replica, *arguments: Any) -> None:
        honest(replica, *arguments)
        if self._under_way and (not self._seen or replica.known.round > self._seen[-1][0]):
            self._seen.append((replica.known.round, self._note_usage()))
        else:
            self.note_advance()

    def _admit(self, honest: Any, room: WaitingRoom, post: Any, *rest: Any) -> None:
        for entry in post.entries:
            self._heard.setdefault(entry.id, time.monotonic())
        honest(room, post, *rest)

    def _build(self, honest: Any, builder: RoundBuilder, *arguments: Any) -> Any:
        began, built = self._note_usage(), honest(builder, *arguments)
        self._builds.append((built[0].position.round, began, self._note_usage(), built[0].frames[-1].decision_count))
        return built


def _wrap(owner: type, name: str, probe: Callable[..., Any]) -> None:
    honest = getattr(owner, name)
    setattr(owner, name, lambda *arguments, **named: probe(partial(honest, **named) if named else honest, *arguments))


def _proposals_in(post: bytes) -> list[bytes]:
    envelopes = encoding.intact_envelopes(encoding.Kind.POST, post)
    return [entry.id for envelope in envelopes for entry in unpack_post(envelope.payload).entries]


def _us(seconds: float) -> int:
    return round(1e6 * seconds)
