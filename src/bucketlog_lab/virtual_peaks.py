"""The large fleet in virtual time, with the teams' channel, through a peak and the minute and a half after it.

python -m bucketlog_lab.virtual_peaks [SHARE [SEED [lose]]]

With `lose`, the combiner and a third of the throw-away machines die in the middle of the peak.
Unlike `virtual_fleet`, a combiner counts each of a stand-in's writes as a writer, so a peak is a crowd.
"""

import asyncio
import math
import sys
from itertools import pairwise
from statistics import fmean
from typing import Final
from unittest import mock

from bucketlog.api.database import checkout_of
from bucketlog.jobs.runner import runner
from bucketlog.protocol import names
from bucketlog.protocol.proposals import Post
from bucketlog.writer.policy import timing
from bucketlog.writer.policy.waiting_room import WaitingRoom
from bucketlog_lab import virtual_fleet
from bucketlog_lab.bench.layout import CHECKOUTS_A_MACHINE, THROWAWAY
from bucketlog_lab.machine import allow_many_files
from bucketlog_lab.simulation import run, true_time
from bucketlog_lab.virtual_fleet import VirtualFleet

_POST_READS_PER_S: Final = 500  # in a peak, that the stand-ins' shared posts spare the combiner
_AFTER_S: Final = 0, 4, 10, 40, 90
_SHOWING_S: Final = 5.0


class PeakedFleet(VirtualFleet):
    def __init__(self, share: float, seed: int = 0) -> None:
        super().__init__(share, seed, has_teams=True, has_channel=True)
        self.heads: list[tuple[float, int]] = []  # when each was stored, and its size
        self.bucket.on_write = self._note_head

    def _note_head(self, key: str, body: bytes) -> None:
        if key == names.HEAD:
            self.heads.append((true_time(), len(body)))

    async def _keep_committing(self) -> None:
        """`commit_for_ever` does, since a stand-in may die."""

    async def commit_for_ever(self) -> None:
        await super()._keep_committing()

    async def peak(self, loses_machines: bool) -> None:
        self.commits_per_s *= virtual_fleet._PEAK_FACTOR
        self.bucket.taken_per_s = _POST_READS_PER_S
        await asyncio.sleep(virtual_fleet._PEAK_S / 2)
        if loses_machines:
            self._lose_machines()
        await asyncio.sleep(virtual_fleet._PEAK_S / 2)
        self.commits_per_s /= virtual_fleet._PEAK_FACTOR
        self.bucket.taken_per_s = 0

    def _lose_machines(self) -> None:
        runners, size = [it for it in self.runners if self.kind_of(it) == THROWAWAY], CHECKOUTS_A_MACHINE[THROWAWAY]
        runners.sort(key=lambda it: int(it.machine.name.partition("-")[2]))
        combiners = [it for it in (*self._writers[False], *self.runners) if checkout_of(it.db).health.has_role]
        for node in (lost := dict.fromkeys([*runners[: len(runners) // (3 * size) * size], *combiners])):
            node.crash()
            self._shown.pop(node, None)
        self._writers = {kind: [it for it in nodes if it not in lost] for kind, nodes in self._writers.items()}

    def describe(self, begins: float, ends: float) -> str:
        per_s, refused_share, p99_s = self.spell(begins, ends)
        sizes = [size for at, size in self.heads if begins <= at < ends]
        visible = ", ".join(f"{site} {seconds:.2f}" for site, seconds in p99_s.items())
        return (
            f"{per_s.total():.0f} reads a second, {refused_share:.0%} refused; "
            f"{len(sizes) / (ends - begins):.1f} rounds a second, "
            f"of {fmean(sizes or [math.nan]) / 1e6:.1f} MB; visible p99: {visible}"
        )


async def _report(share: float = 0.01, seed: int = 0, lose: str = "") -> None:
    admit = WaitingRoom.admit

    def admit_as_many(room: WaitingRoom, post: Post, now: float, is_carried: bool = False) -> None:
        admit(room, post, now, is_carried)
        for entry in post.entries[1:]:
            room._heard_at.pop(entry.id, None)
            room._heard_at[entry.id] = now

    with (
        mock.patch.object(WaitingRoom, "admit", admit_as_many),
        mock.patch.object(timing, "most_posted", lambda _: sys.maxsize),
        mock.patch.object(runner, "_LOOKOUT_POLL_S", runner._LOOKOUT_POLL_S / share),  # a fleet has only one
        PeakedFleet(share, seed) as fleet,
    ):
        await fleet.start()
        committing = asyncio.create_task(fleet.commit_for_ever())
        await asyncio.sleep(virtual_fleet._SETTLING_S + virtual_fleet._NARROWING_S)
        began_at = true_time()
        await fleet.peak(loses_machines=bool(lose))
        ended_at, after_s = true_time(), _AFTER_S[:3] if lose else _AFTER_S
        await asyncio.sleep(after_s[-1] + _SHOWING_S)
        committing.cancel()
        print("calm:", fleet.describe(began_at - 3 * _SHOWING_S, began_at - _SHOWING_S))
        print("peak:", fleet.describe(began_at, ended_at))
        for first_s, last_s in pairwise(after_s):
            print(f"{first_s} to {last_s} s after:", fleet.describe(ended_at + first_s, ended_at + last_s), flush=True)


if __name__ == "__main__":
    allow_many_files()
    run(_report(*(kind(text) for kind, text in zip((float, int, str), sys.argv[1:], strict=False))))
