"""Drives `replica/schedule.py` as `replica/poller.py` does, for one process or for several on a machine."""

from random import Random

from msgspec.structs import replace
from transcripts import Story, position

from bucketlog.protocol.head import CombinerInfo, HeadHeader
from bucketlog.replica.schedule import Facts, Rota, Schedule
from bucketlog.replica.state import Known
from bucketlog.tuning import Tuning


class Process:
    def __init__(self, name, now):
        self.name = name
        self.schedule = Schedule(Tuning(), Random(name), None)
        self.schedule.follow(now)
        self.known, self.is_awake = Known(), True


class PollerStory(Story):
    def __init__(self, *names, pace_ms=0):
        super().__init__()
        self.processes = {name: Process(name, self.now) for name in names}
        self.rota = Rota() if names[1:] else None
        self.head = HeadHeader(position(0, self.now), CombinerInfo(), pace_ms, 0, 0, (0, 0))
        self.failures = 0  # of the next polls
        self.reply_s = 0.025

    def polls(self, since=0.0):
        return self.times("polls", since)

    def pollers(self, since=0.0):
        return {line.who for line in self.lines if line.who and line.at >= since}

    def commit(self, per_s, for_s, crowd=0):
        self.tell(f"{per_s} commits a second, for {for_s} s" + f", from {crowd} writers" * bool(crowd))
        end = self.now + for_s

        def round():
            at = self.head.position
            at = position(at.round + 1, self.now, at.commit + max(1, per_s // 10))
            self.head = replace(self.head, position=at, combining=CombinerInfo(crowd=crowd))
            return self.now < end

        self.every(max(0.1, 1 / per_s), round)

    def step(self, end):
        for process in list(self.processes.values()):
            pace_ms = header.pace_ms if (header := process.known.header) else 0
            facts = Facts(process.known, pace_ms, process.is_awake, latency_s=0.025, name=process.name, rota=self.rota)
            due = process.schedule.next(facts, self.now)
            if due.at <= self.now + 0.001:
                if self.rota and not due.is_retry:
                    if process.schedule.is_poller(facts):
                        self.rota = replace(self.rota, poller=process.name)
                    self.rota = replace(self.rota, polled_at=self.now)
                return self._poll(process)
            if due.is_deputy:
                self.rota = replace(self.rota, deputy=process.name, deputy_at=due.at)
            end = min(end, due.at)
        self.wait(end)

    def _poll(self, process):
        sent_at, head, succeeded = self.now, self.head, not self.failures
        self.failures = max(0, self.failures - 1)
        self.tell("polls" if succeeded else "polls, and it fails", process.name)
        process.schedule.sent(sent_at)

        def end():
            for each in self.processes.values() if succeeded else ():
                if each is process or each.known.confirmed_by:  # news counts only after a reply of its own
                    each.known = each.known.seeing(head, None, "", self.now).confirming(sent_at, each is process)
            process.schedule.ended(succeeded, False, self.now)

        self.later(self.reply_s, end)
