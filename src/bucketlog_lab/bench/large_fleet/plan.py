"""Who is in the model, and who does what when. Every process draws the same plan from the options.

A *sample* of the fleet's checkouts is run and measured. The log must still grow at the whole fleet's rate, so a few
*stand-ins* make the commits and run the jobs of all the rest. If the sample did, its members would poll for their own
verdicts all the time, and see commits far sooner than real ones do.
"""

import math
import random
from functools import cached_property
from typing import Any, NamedTuple

from bucketlog.protocol.polling import Polling
from bucketlog.tuning import Tuning
from bucketlog_lab.bench import everyday_jobs
from bucketlog_lab.bench.dataset import BUSY_AREA, random_moments
from bucketlog_lab.bench.large_fleet import teams
from bucketlog_lab.bench.layout import CHECKOUTS_A_MACHINE, CLOUD, FAR, OFFICE, THROWAWAY, Layout

FULL_SIZE = Layout({CLOUD: 1400, OFFICE: 2000, FAR: 1000, THROWAWAY: 5600})
STAND_IN_SITES = {CLOUD: "rest_cloud", OFFICE: "rest_office", FAR: "rest_far"}
BACKGROUND = "rest_background"  # the stand-ins that publish batches and run jobs, beside the bucket
FULL_SIZE_RECORDS = 400_000_000
DASHBOARDS = 100  # of the office's checkouts at full size, which is assumed
STARTING_TOGETHER = 600
PEAK_RECORDS_PER_S = 10_000
DAY_S = 86_400
SLOTS_A_STAND_IN, SPARE_SLOTS = 1000, 1.5
LONGEST_ENDING_S = 10.0
LOST_SHARE = 1 / 3


class Commit(NamedTuple):
    moment: float
    member: int


class Batch(NamedTuple):
    moment: float
    records: int


class Job(NamedTuple):
    moment: float | None  # None if it is under way at the start
    length_s: float
    is_for_sample: bool


class Visit(NamedTuple):
    """Of a machine that boots with an empty disk. Its runners start and leave together."""

    arrives: float | None  # None if it is there at the start
    leaves: float
    is_together: bool = False


class Plan:
    """Times are seconds from the start. The figures are for the time from `begins` to `ends`.

    The bill stops at the peak, which would weigh far more in a short run than in a month.
    """

    def __init__(self, options: dict[str, Any]) -> None:
        self.options, self.share = options, options["share"]
        self.begins: float = options["lead_in_s"]
        self.ends: float = self.begins + options["seconds"]
        self.leaves = self.ends + min(LONGEST_ENDING_S, options["seconds"])  # so that it delays no timed commit
        self.together_at = self.begins + options["seconds"] / 3
        self.peak_at: float = self.begins + options["seconds"] * 2 / 3
        self.loss_at: float | None = self.peak_at + options["peak_s"] / 2 if options.get("lose_machines") else None
        self.jobs_per_s = options["jobs_a_day"] / DAY_S
        writers = Layout.reference(options["stand_ins"]).sizes
        runners = math.ceil(SPARE_SLOTS * self.jobs_per_s * everyday_jobs.MEAN_S / SLOTS_A_STAND_IN)
        sizes = {site: self._scaled(FULL_SIZE.sizes[site]) for site in STAND_IN_SITES}
        self.lasting = Layout(
            sizes | {STAND_IN_SITES[site]: writers[site] for site in writers} | {BACKGROUND: 1 + runners}
        )
        self.publisher, *self.job_stand_ins = self.lasting.members(BACKGROUND)
        self.writers = [member for site in STAND_IN_SITES.values() for member in self.lasting.members(site)]
        self.dashboards = self.lasting.members(OFFICE)[: self._scaled(DASHBOARDS)]

    @property
    def layout(self) -> Layout:
        """With every throw-away runner that comes at any time."""
        return Layout(self.lasting.sizes | {THROWAWAY: CHECKOUTS_A_MACHINE[THROWAWAY] * len(self.visits)})

    @property
    def full_size_polls_per_s(self) -> float:
        """The budget that the floors assume: of the mirror, if there is one."""
        usual, budget = Tuning(), self.options["poll_budget"]
        if self.options["mirror"]:
            return float(usual.mirror_budget_factor * budget if budget else usual.most_mirror_polls_per_s)
        return float(budget or Polling(machines=FULL_SIZE.machine_count, checkouts=math.inf).polls_per_s(usual))

    @property
    def kept_share(self) -> float:
        """Of the small commits, by a laptop."""
        return 1.0 if self.options["keep_all"] else teams.KEPT_SHARE

    @property
    def idle_runners(self) -> int:
        """Those that are not run, and that no stand-in has a slot for."""
        runners = FULL_SIZE.sizes[CLOUD] + FULL_SIZE.sizes[THROWAWAY]
        return max(0, round((1 - self.share) * runners) - SLOTS_A_STAND_IN * len(self.job_stand_ins))

    @cached_property
    def read_weights(self) -> dict[str, float]:
        """By site. The sample has its share of the commits and jobs, so its reads stand for the stand-ins' too."""
        stand_ins = dict.fromkeys([*STAND_IN_SITES.values(), BACKGROUND], 0.0)
        return stand_ins | {site: 1 / self.share_of(site) for site in FULL_SIZE.sizes}

    def is_laptop(self, member: int) -> bool:
        return self.lasting.site_of(member) in (OFFICE, FAR) and member not in self.dashboards

    def teams_of(self, member: int) -> list[int]:
        return teams.laptops_teams(self._random(f"teams/{member}")) if self.is_laptop(member) else []

    def arrivals(self, purpose: str) -> list[float]:
        """When the runners that are not run come, or when they go."""
        return list(random_moments(self._random(purpose), (1 - self.share) * self.options["arrivals"], self.ends))

    def share_of(self, site: str) -> float:
        """Of its checkouts at full size, after rounding, in the time that is billed."""
        if site != THROWAWAY:
            return self.lasting.sizes[site] / FULL_SIZE.sizes[site]
        spans = [(max(self.begins, visit.arrives or 0), min(self.peak_at, visit.leaves)) for visit in self.visits]
        machines = sum(max(0.0, last - first) for first, last in spans) / (self.peak_at - self.begins)
        return CHECKOUTS_A_MACHINE[site] * machines / FULL_SIZE.sizes[site]

    @cached_property
    def commits(self) -> list[Commit]:
        rng, options = self._random("commits"), self.options
        sample = [member for site in STAND_IN_SITES for member in self.lasting.members(site)]
        peak = random_moments(rng, options["peak_rate"] - options["rate"], options["peak_s"])
        moments = sorted([*random_moments(rng, options["rate"], self.ends), *(self.peak_at + s for s in peak)])
        return [Commit(at, rng.choice(sample if rng.random() < self.share else self.writers)) for at in moments]

    @cached_property
    def batches(self) -> list[Batch]:
        """They come evenly, so that short runs have like bills. The peak has a second's worth at its own rate."""
        rng, batches, moment = self._random("batches"), [], 0.0
        while moment < self.ends:
            batches.append(Batch(moment, self._batch_size(rng)))
            moment += batches[-1].records * DAY_S / self.options["records_a_day"]
        return sorted([*batches, Batch(self.peak_at, min(PEAK_RECORDS_PER_S, self.options["batch_records"][1]))])

    @cached_property
    def jobs(self) -> list[Job]:
        rng, jobs = self._random("jobs"), everyday_jobs.plan(self.options["seed"], self.jobs_per_s, self.ends)
        return [Job(moment, length_s, rng.random() < self.share) for moment, length_s in jobs]

    @cached_property
    def visits(self) -> list[Visit]:
        rng, (shortest_s, longest_s) = self._random("visits"), self.options["life_s"]
        machines = self._machines(FULL_SIZE.sizes[THROWAWAY])

        def visit(arrives: float | None, is_together: bool = False) -> Visit:
            life_s = rng.uniform(shortest_s, longest_s)
            leaves = rng.random() * life_s if arrives is None else arrives + life_s
            return Visit(arrives, min(leaves, self.leaves), is_together)

        gap_s = (shortest_s + longest_s) / 2 / machines
        arrivals = [None] * machines + [gap_s * (n + rng.random()) for n in range(int(self.ends / gap_s))]
        together = [visit(self.together_at, True) for _ in range(self._machines(STARTING_TOGETHER))]
        return [*map(visit, arrivals), *together]

    @cached_property
    def lost_machines(self) -> set[str]:
        """Of each kind that runs jobs. The combiner's comes on top, unless it is one of them."""
        rng, layout, at = self._random("loss"), self.layout, self.loss_at or 0.0
        visiting = zip(self.visits, layout.members(THROWAWAY)[:: CHECKOUTS_A_MACHINE[THROWAWAY]], strict=True)
        kinds = [
            layout.members(CLOUD)[:: CHECKOUTS_A_MACHINE[CLOUD]],
            [member for visit, member in visiting if (visit.arrives or 0) < at < visit.leaves],
            self.job_stand_ins,
        ]
        return {layout.machine_of(n) for kind in kinds for n in rng.sample(kind, round(LOST_SHARE * len(kind)))}

    def is_lost(self, member: int) -> bool:
        return self.loss_at is not None and self.layout.machine_of(member) in self.lost_machines

    def _scaled(self, checkouts: float) -> int:
        return max(1, round(self.share * checkouts))

    def _machines(self, throwaway_runners: int) -> int:
        return self._scaled(throwaway_runners / CHECKOUTS_A_MACHINE[THROWAWAY])

    def _batch_size(self, rng: random.Random) -> int:
        return rng.randint(*self.options["batch_records"])

    def _random(self, purpose: str) -> random.Random:
        return random.Random(f"{purpose}/{self.options['seed']}")


def batches_prefix(run: str) -> str:
    return f"{BUSY_AREA}/batches-{run}/"


def job_name(run: str, is_for_sample: bool) -> str:
    """The sample's runners have their own share of the jobs, or every one of them would always be busy."""
    return f"{'sample' if is_for_sample else 'rest'}-{run}"
