"""What one seed does. Each takes only some of the activities and faults, so that the rest cannot crowd them out."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, replace
from random import Random
from typing import Any

import msgspec

from bucketlog.tuning import Tuning
from bucketlog_lab.simulation.schedules import KEEP_SCHEDULE, SUBMIT_FOR_LATER

_TUNINGS: dict[str, Sequence[Any]] = {
    "window_rounds": (3, 6, 16, 512),
    "proposal_lifetime_s": (2.0, 60.0),
    "large_keys": (8, 20, 2000),
    "large_bytes": (400, 10 << 20, 10 << 20),
    "shared_keys": (16, 100_000, 100_000),
    "round_reads": (10, 60, 40_000),
    "standing_s": (0.5, 3.0, 60.0),
    "attachment_bytes": (100, 400, 64 << 10),
    "hefty_bytes": (60, 16 << 10),
    "announced_bytes": (150, 8 << 20, 8 << 20),
    "lag_s": (0.0, 0.2),
    "seal_bytes": (1, 600, 2000),
    "inline_min_bytes": (0, 500, 16 << 10),
    "inline_recent_s": (0.0, 1.0, 4.0),
    "inline_max_bytes": (0, 1000, 1 << 20),
    "replay_bias_bytes": (0, 0, 8 << 20),
    "idle_after_s": (3.0, 60.0),
    "idle_poll_s": (5.0, 15.0),
    "block_records": (2, 4, 64),
    "part_records": (8, 20, 1000),
    "tail_changes": (20, 60, 40_000),
    "tail_rounds": (16, 1024),
    "kept_rounds": (1, 4, 128),
    "fold_min_tails": (1, 3),
    "import_commit_bytes": (200, 200, 1 << 20),
    "import_commit_share": (0.0,),
    "import_chunk_lines": (4, 1000),
    "import_merged_runs": (3,),
    "first_reprieve_s": (0.0, 0.0, 11.0),
    "max_ttl_s": (4.0, 8.0),
    "job_prune_interval_s": (5.0, 3600.0),
    "upkeep_stagger_s": (0.5, 5.0),
    "merge_segments": (1, 3, 8),
    "merge_least_bytes": (1000, 512 << 10),
    "outlined_bytes": (0, 0, 256 << 10),
    "merge_most_bytes": (4000, 8 << 20),
    "snapshot_least_bytes": (1000, 4000, 2 << 20),
    "layered_least_bytes": (0, 0, 1, 4 << 20),
    "layer_log_bytes": (500, 3000, 512 << 10),
    "layer_every_s": (1.0, 30.0),
    "most_layers": (1, 2, 6),
    "passing_log_share": (1.0, 1e6, 1e6),
    "inline_list_bytes": (0, 250, 1 << 10),
    "layers_share": (0.5, 20.0),
    "far_wait_factor": (0.0, 20.0),
    "carried_bytes": (200, 1 << 20),
    "collect_every_s": (2.0, 8.0, 3600.0),
    "collect_least_bytes": (0, 2000),
    "collect_grace_s": (0.0, 0.0, 5.0),
    "kept_snapshots": (1, 3),
    "census_period_s": (5.0, 60.0),
}

LAPTOPS = "laptops"  # which `only` may name

_SECTION_TUNINGS: dict[str, Sequence[Any]] = {
    "sections_from_bytes_per_s": (0.0, 0.0, 200.0),
    "sections_after_s": (0.0,),
    "section_quiet_s": (3.0, 60.0, 60.0),
    "section_keep_s": (1.5, 6.0),
    "section_moved_s": (1.0, 10.0),
    "section_least_bytes": (0, 200, 2 << 10),
    "section_body_bytes": (100, 4 << 10),
    "sections_most_bytes": (16_000, 8 << 20),
    "narrow_from_bytes_per_s": (0.0,),
    "narrow_share": (1e6,),
    "narrow_sample_s": (0.1,),
    "narrow_window_s": (1.0,),
    "narrow_after_s": (0.0, 0.3, 1.0),
}

# Most seeds lean on one theme: activities, and the faults that they have most to fear from.
THEMES: dict[str, tuple[tuple[str, ...], tuple[str, ...]]] = {
    "locks": (
        ("hold lock", "hold lock long"),
        ("stall a holder", "oust a holder", "slow heartbeat then cut off", "unreadable heartbeats"),
    ),
    "jobs": (("work", "submit", "submit long job"), ("stall a holder", "oust a holder", "crash", "doubtful writes")),
    "backlog": (("work", "submit backlog", "cancel or retry"), ("stall a holder", "crash", "doubtful writes")),
    "pipelines": (
        ("work on pipelines", "submit pipeline", "steer jobs"),
        ("stall a holder", "crash", "doubtful writes", "pause"),
    ),
    "undone jobs": (("work", "submit with records", "cancel or retry", "rewind"), ("pause",)),
    "crowd": (
        ("burst", "change of mind"),
        ("stall the combiner", "doubtful writes", "echoed posts", "garbled names", "doubtful write then cut off"),
    ),
    "far and large": (
        ("burst", "put many", "transfer", "delete prefix"),
        ("bell trouble", "unsent posts", "echoed rings", "stall a turn", "stall the combiner", "full link"),
    ),
    "crowded locks": (("burst", "hold lock"), ("stall a holder", "stall the combiner", "echoed posts", "full link")),
    "upkeep": (
        ("put many", "snapshot", "collect", "rewind", "import"),
        ("pause", "old disk", "doubtful write then cut off"),
    ),
}
# These take nothing else, since most other faults would excuse what they look for.
STRICT_THEMES: dict[str, tuple[str, ...]] = {
    "outages": ("work", "submit", "submit backlog", "submit long job", "put", "whole outage"),
    "slow links": ("work", "submit long job", "put", "import", "slow downloads"),
    "delays": ("work", SUBMIT_FOR_LATER, "wrong machine date"),
    "schedules": (KEEP_SCHEDULE, "wrong date", "whole outage", "crash", "hang on the minute"),
}
RELOCATE = "back up and move"
_SCHEDULE_STRETCH = 20  # slots are minutes apart
BOTH_DATES = "both dates wrong"
BUCKET_DATE_FAULTS = {"wrong date", "bucket clock jump", BOTH_DATES}
KEEP_S = 10  # the shortest that a rule of expiry may have


@dataclass(frozen=True)
class Plan:
    theme: str | None
    tuning: Tuning
    processes: list[int]  # on each machine
    fault_phase_s: float
    operations: int  # in the fault phase, roughly
    latency_s: float | None  # None for the `s3` profile
    activities: dict[str, float]  # weights
    faults: dict[str, float]
    fault_gap_s: float
    loses_bucket: bool
    page_keys: int
    denies_missing: bool
    neighbours: int  # how many of the first members share one machine and its cache
    sharded_crowd: int  # writers at once, from which they spread their posts over the inbox's shards
    ringing_crowd: int  # and from which they ring no bell, and the combiner keeps the records that it has read
    backlog: int  # of proposals, beyond which writes wait in line at their writers
    distances_s: list[float]  # of the machines in turn: added to each round trip
    relocates: bool = False  # the store is backed up and moved
    is_behind_proxy: bool = False
    is_versioned: bool = False
    mirror_copies: int = 0  # none if the store has no mirror
    keeps: Sequence[tuple[str, ...] | None] = (None,)  # of the members in turn. None is a full checkout
    has_channels: bool = False
    has_lasting_sections: bool = False
    has_rules: bool = False  # schemas, freezes and `writes`, which keep changing
    laptops: int = 0  # the last members, which mostly read what they keep
    is_like_minio: bool = False
    expiring: tuple[str, ...] = ()  # prefixes
    has_throwaways: bool = False  # runners, beside the members
    holds_a_swap: bool = False  # until `head` is lost, which makes a rival round on such a server
    errands: int = 8  # of the operator who does that, roughly
    timeouts_s: Sequence[float] = (2.0, 5.0, 10.0, 30.0)  # each process draws one
    stalenesses_s: Sequence[float | None] = (0, 0, 2.0, 5.0, None)

    @classmethod
    def of(cls, seed: int, activities: Iterable[str], faults: Iterable[str], only: Collection[str] = ()) -> "Plan":
        """`only` names the activities and faults to use, in place of those that the seed would draw."""
        rng = Random(f"plan {seed}")
        theme = rng.choice([*THEMES, *STRICT_THEMES, *[None] * len(THEMES)])
        leaning, fearing = THEMES.get(theme or "", ((), ()))
        everyday = [name for name in activities if name not in (KEEP_SCHEDULE, SUBMIT_FOR_LATER)]
        usual_faults = [name for name in faults if name != BOTH_DATES]
        plan = cls(
            theme,
            Tuning(**{name: Random(f"{name} {seed}").choice(values) for name, values in _TUNINGS.items()}),
            [rng.choice((1, 1, 1, 2)) for _ in range(rng.randint(2, 4) + 2 * ("burst" in leaning))],
            rng.uniform(10, 20 if "burst" in leaning else 35),
            rng.choice((60, 100, 160)),
            rng.choice((0.004, 0.05, 0.2, None)),
            _some(everyday, seed, 0.25 if theme else 0.5) | dict.fromkeys(leaning or ["put"], 8 if theme else 3),
            _some(usual_faults, seed, rng.choice((0.1, 0.3, 0.6))) | dict.fromkeys(fearing, 5),
            rng.choice((1.0, 2.0, 5.0)),
            rng.random() < 0.12,
            rng.choice((5, 1000, 1000)),
            rng.random() < 0.1,
            Random(f"neighbours {seed}").choice((0, 0, 1, 2, 3, 8)),
            rng.choice((2, 100)),
            Random(f"ringing {seed}").choice((2, 40, 40)),
            Random(f"backlog {seed}").choice((1, 4000, 4000)),
            rng.choices(rng.choice(((0.0,), (0.0, 0.04, 0.2))), k=6),
        )
        if only := only or STRICT_THEMES.get(theme or "", ()):
            doing, fearing_only = ({name: 1.0 for name in table if name in only} for table in (activities, faults))
            plan = replace(plan, activities=doing, faults=fearing_only, loses_bucket=False)
        if RELOCATE in only or not (only or plan.loses_bucket or Random(f"relocates {seed}").random() > 0.15):
            plan = replace(plan, relocates=True)
        if KEEP_SCHEDULE in only:
            fault_phase_s, gap_s = plan.fault_phase_s * _SCHEDULE_STRETCH, plan.fault_gap_s * _SCHEDULE_STRETCH
            plan = replace(plan, fault_phase_s=fault_phase_s, fault_gap_s=gap_s, processes=[1, 1])
        return plan

    def with_mirror(self, seed: int, activities: Iterable[str], faults: Iterable[str], only: Collection[str]) -> "Plan":
        """With some of the mirror's own activities and faults, or those that `only` names."""
        rng = Random(f"mirror {seed}")
        doing = {} if self.theme in STRICT_THEMES else dict.fromkeys(_some(activities, seed, 0.4), 1.0)
        fearing = _some(faults, seed, 0.5)
        if only:
            doing, fearing = ({name: 1.0 for name in table if name in only} for table in (activities, faults))
        return replace(
            self,
            activities=self.activities | doing,
            faults=self.faults | fearing,
            mirror_copies=rng.choice((1, 1, 2)),
            is_behind_proxy=rng.random() < 0.3,
            tuning=msgspec.structs.replace(self.tuning, mirror_check_s=rng.choice((1.0, 3.0))),  # as in a larger fleet
            stalenesses_s=(0, 0.5, 2.0, 5.0, None),
        )

    def with_on_demand(self, seed: int, faults: Iterable[str], only: Collection[str]) -> "Plan":
        """Some or all of its members join on demand. Their faults are drawn too, unless `only` names them."""
        rng = Random(f"on demand {seed}")
        kinds: list[tuple[str, ...] | None] = [(), (), ("key/",), ("bulk/1", "count/"), *[None] * rng.choice((0, 4))]
        fearing = {name: 1.0 for name in faults if name in only} if only else _some(faults, seed, 0.8)
        return replace(
            self,
            faults=self.faults | ({} if self.theme in STRICT_THEMES and not only else fearing),
            keeps=[rng.choice(kinds), rng.choice(kinds[:4]), *rng.choices(kinds, k=4)],
            tuning=msgspec.structs.replace(self.tuning, fetch_ahead_bytes=rng.choice((1, 30, 200, 32 << 10))),
        )

    def with_channels(self, seed: int, activities: Iterable[str], only: Collection[str]) -> "Plan":
        """Sections that come soon, and have little room, and two more members that follow them."""
        rng = Random(f"laptops {seed}")
        doing = [name for name in activities if name in only] if only else _some(activities, seed, 0.4)
        tuned = {name: Random(f"{name} {seed}").choice(values) for name, values in _SECTION_TUNINGS.items()}
        more = {} if self.theme in STRICT_THEMES and not only else dict.fromkeys(doing, 1.0)
        plan = self.fixing(activities=self.activities | more, has_channels=True, **tuned)
        if LAPTOPS not in only if only else self.theme in STRICT_THEMES:
            return plan
        return replace(
            plan,
            activities={"burst": sum(plan.activities.values()) / 4} | plan.activities,  # for a combiner
            processes=[*self.processes, rng.choice((1, 2)), rng.choice((1, 1, 3))],
            distances_s=[*self.distances_s, 0.0, 0.04],
            laptops=2,
            has_lasting_sections=rng.random() < 0.75,
            is_like_minio=self.is_like_minio and rng.random() < 0.15,  # where none is narrow
        )

    def with_files(self, activities: Iterable[str], piece_bytes: int, only: Collection[str]) -> "Plan":
        """With all that may end a file, or bring one back."""
        weight = sum(self.activities.values()) / 6 or 1.0
        beside = [] if only or self.theme in STRICT_THEMES else ["collect", "snapshot", "revert", "rewind"]
        doing = dict.fromkeys(beside, weight / 2) | dict.fromkeys(activities, weight)
        return self.fixing(activities=self.activities | doing, file_piece_bytes=piece_bytes)

    def mixed(self, seed: int) -> "Plan":
        """On a server like MinIO, with expiry and throw-away runners, and far more often rewound, lost or moved."""
        rng = Random(f"mixed {seed}")
        plan = replace(
            self,
            is_like_minio=True,
            expiring=rng.choice(((), ("key/",), ("key/", "bulk/", "result/"))),
            has_throwaways=rng.random() < 0.5 and KEEP_SCHEDULE not in self.activities,
            fault_phase_s=max(self.fault_phase_s, 2 * KEEP_S),
        )
        if plan.expiring and self.theme not in STRICT_THEMES and Random(f"both dates {seed}").random() < 0.5:
            plan = replace(plan, faults=self.faults | {BOTH_DATES: 3.0})
        if self.theme in STRICT_THEMES:
            return plan
        upheaval, weight = rng.choice(("loss", "loss", "moves", "moves", "")), sum(self.activities.values()) / 12
        return replace(
            plan,
            activities={name: weight for name in ("put", "rewind", "erase") if rng.random() < 0.6} | self.activities,
            loses_bucket=upheaval == "loss",
            relocates=upheaval == "moves",
        )

    def keep_of(self, member: int) -> tuple[str, ...] | None:
        """A recovery needs a full checkout."""
        return None if not member and (self.loses_bucket or self.relocates) else self.keeps[member % len(self.keeps)]

    def fixing(self, **settings: Any) -> "Plan":
        """With these values, of its own fields or its tuning's, in place of those that were drawn."""
        tuned = {name: settings.pop(name) for name in Tuning.__struct_fields__ if name in settings}
        return replace(self, tuning=msgspec.structs.replace(self.tuning, **tuned), **settings)


def _some(names: Iterable[str], seed: int, share: float) -> dict[str, float]:
    """Each is drawn by its own name, so that adding one leaves the others as they were."""
    draws = {name: Random(f"{name} {seed}") for name in names}
    return {name: rng.choice((1, 1, 3, 8)) for name, rng in draws.items() if rng.random() < share}


def pick(rng: Random, weights: dict[str, float]) -> str:
    return rng.choices(list(weights), list(weights.values()))[0]
