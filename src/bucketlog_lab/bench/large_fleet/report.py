"""The model's figures, each beside its floor, and the checks of what only this workload asks."""

import math
from bisect import bisect_left
from collections import defaultdict
from functools import cache
from http import HTTPStatus
from itertools import pairwise
from statistics import median

import msgspec

from bucketlog_lab.bench.floors.cold_start import cold_start_s
from bucketlog_lab.bench.floors.setting import Setting
from bucketlog_lab.bench.job_starts import Start, add_checks_with_jobs, result_key
from bucketlog_lab.bench.large_fleet import floor
from bucketlog_lab.bench.large_fleet.blind_spells import BLIND_S
from bucketlog_lab.bench.large_fleet.members import Answer
from bucketlog_lab.bench.large_fleet.plan import FULL_SIZE, Plan, batches_prefix
from bucketlog_lab.bench.large_fleet.practice import SEEDED_PREFIX
from bucketlog_lab.bench.large_fleet.throwaways import Stay
from bucketlog_lab.bench.layout import LINKS, MONTH_S, THROWAWAY, TRANSFER_DOLLARS_A_GB
from bucketlog_lab.bench.model import Model
from bucketlog_lab.bench.records import Outcome, Results, Trace, Write
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.store import Stats
from bucketlog_lab.store.stats import Row

AFTER_A_PEAK_S = 10.0  # commits called in this time count with it
BEFORE_A_PEAK_S = 5.0  # earlier commits share no poll with it
BEFORE_LEAVING_S = 5.0  # a throw-away runner is not timed on later commits, since leaving makes it catch up
BILLED_AS = dict.fromkeys(("GET", "HEAD", "SESSION"), "reads") | dict.fromkeys(("PUT", "POST", "DELETE"), "writes")
BILLED_AS["LIST"] = "listings"
MOST_WAITS = 5_000_000  # of a kind of commit. A large fleet is timed on an even sample of them
ALL_STARTING_S = 20.0  # every runner begins to work at second 0, which no real fleet's do
RECOVERED_S, RECOVERED_FOR_S = 3.0, 5  # the p99 of the commits that are called in so long
FLOOR = "modelled floor {:.2f} s"


class FleetReport(Report):
    def __init__(self, results: Results) -> None:
        options, self.plan, self.setting = results.options, Plan(results.options), Setting.of(results)
        title = f"a scale model, with {100 * options['share']:g}% of " * (options["share"] < 1)
        title += f"10,000 checkouts, for {options['seconds']} s"
        headline = ["visible_p99_s", "peak_visible_p99_s", "cold_start_p50_s", "together_p99_s", "monthly_dollars"]
        super().__init__(results, title, headline)
        self._traces = {
            site: [t for t in results.traces if self.layout.site_of(t.member) == site] for site in FULL_SIZE.sizes
        }
        self._deaths: dict[int, float] = {t.member: t.notes["struck_s"] for t in results.traces if t.struck}
        never = Stay(None, False, math.inf, math.inf)  # it was lost while it started
        self._stays = {t.member: msgspec.convert(t.notes.get("stay", never), Stay) for t in self._traces[THROWAWAY]}
        self._writes = [
            w for w in results.writes if w.outcome is not Outcome.UNFINISHED or w.member not in self._deaths
        ]

    def add_floor(self, name: str, floor: float, wording: str, *, models_mirror: bool = True) -> None:
        super().add_floor(name, floor, wording, models_mirror=models_mirror)

    def add_scale(self) -> None:
        options, marks = self.results.options, self.results.lead.marks
        of_a_sample = "checkouts, the links' bandwidth, the bucket's limit on reads, and " * (options["share"] < 1)
        self.add("scaled down", f"{of_a_sample}the store")
        text = f"{options['rate']} commits a second, {options['peak_rate']:,} for {options['peak_s']:g} s, "
        text += f"{options['records_a_day']:,} results and {options['jobs_a_day']:,} jobs a day, "
        manifest_kb = self.results.lead.notes["manifest_bytes"] / 1e3
        self.add("not scaled", f"{text}the census, and a manifest of {manifest_kb:,.0f} kB", manifest_kb=manifest_kb)
        self.add("a laptop keeps", f"{100 * self.plan.kept_share:.0f}% of the small commits, at the mean")
        first_ms, last_ms = marks["timed"].pace_ms, marks["billed"].pace_ms
        self.add("the pace", f"{first_ms:,} ms at the start, and {last_ms:,} at the end", pace_ms=last_ms)

    def add_commits(self) -> None:
        plan, start, peak_s = self.plan, self.results.lead.start, self.results.options["peak_s"]
        kinds: dict[str, list[Write]] = defaultdict(list)
        for write in (write for write in self._writes if plan.begins <= write.called - start < plan.ends):
            in_peak = 0 <= write.called - start - plan.peak_at < peak_s + AFTER_A_PEAK_S
            kinds[write.label or ("peak" if in_peak else "usual")].append(write)
        floors = floor.visible_p99_s(self.setting, plan) if self.setting else {}
        kinds["early"] = [write for write in kinds["usual"] if write.called - start < plan.peak_at - BEFORE_A_PEAK_S]
        kinds["calm"] = [write for write in kinds["early"] if write.called - start < plan.together_at - BEFORE_A_PEAK_S]
        for kind, label, prefix in (
            ("usual", "call to visible", ""),
            ("early", "only before the peak", "early_"),
            ("calm", "and before the starts", "calm_"),
            ("peak", "the same, at the peak", "peak_"),
        ):
            waits = self._waits_by_site(kinds[kind], MOST_WAITS)
            for site, seconds in {"": [s for own in waits.values() for s in own], **waits}.items():
                name = f"{prefix}{site}_visible" if site else f"{prefix}visible"
                self.add_spread(f"  at {site}" if site else label, name, seconds)
                if self.setting:
                    is_held_up = kind == "peak" and site in self.setting.links
                    self.add_floor(
                        f"{name}_p99_s", floors[site] + (is_held_up and floor.peak_backlog_s(plan, site)), FLOOR
                    )
        self._add_laggards(max((write.commit for writes in kinds.values() for write in writes), default=0))
        for kind in "usual", "calm", "peak", "batch":
            self.add_spread(f"wait for saved, {kind}", f"{kind}_saved", [write.wait_s for write in kinds[kind]])
        if first := self._called_between(0, min(ALL_STARTING_S, plan.begins)):
            self.add_spread("as all runners begin, saved", "beginning_saved", [write.wait_s for write in first])
            self.add_spread("  and visible", "beginning_visible", self._all_waits(first))

    def add_recovery(self) -> None:
        plan, layout = self.plan, self.layout
        if plan.loss_at is not None:
            combiners = [trace.member for trace in self.results.traces if "was_combiner" in trace.notes]
            text = f"{len(self._deaths):,} checkouts on {len(set(map(layout.machine_of, self._deaths))):,} machines"
            text += f", from {plan.loss_at:.1f} to {max(self._deaths.values(), default=math.nan):.1f} s; the combiner "
            text += f"was on {', '.join(map(layout.machine_of, combiners))}" if combiners else "was NOT among them"
            self.add("lost", text, lost=len(self._deaths), lost_combiners=len(combiners))
        over, seconds = plan.peak_at + self.results.options["peak_s"], math.inf
        for second in range(int(plan.ends - over - RECOVERED_FOR_S) + 1):
            writes = self._called_between(over + second, over + second + RECOVERED_FOR_S)
            if all(w.wait_s < math.inf for w in writes) and quantile(self._all_waits(writes), 0.99) <= RECOVERED_S:
                seconds = second
                break
        text = f"{seconds} s after the peak, for the commits of {RECOVERED_FOR_S} s, at p99"
        self.add(f"visible in {RECOVERED_S:g} s again", text, recovered_s=seconds)

    def add_blind_spells(self) -> None:
        """With what the longest one's checkout was waiting for, if it was long enough to be noted."""
        spells = []
        for trace in (trace for traces in self._traces.values() for trace in traces):
            first, last = self._span(trace)
            first, last = max(first, self.plan.begins), min(last, self.plan.ends)
            moments = [first, *(ms / 1000 for ms in trace.shown_ms if first < ms / 1000 < last), last]
            if first < last:
                spells.append((*max((b - a, a) for a, b in pairwise(moments)), trace.member, trace.notes))
        seconds, began, member, notes = max(spells)
        text = f"{seconds:.1f} s from {began:.1f}, at member {member}, {self.layout.site_of(member)}; "
        text += f"{sum(spell[0] > BLIND_S for spell in spells):,} checkouts had one over {BLIND_S:g} s"
        self.add("the longest blind spell", text, blind_s=seconds)
        noted = [stacks for moment, stacks in notes.get("blind", []) if began <= moment <= began + seconds]
        for stack in noted[-1] if noted else ():
            self.add("  it was in", stack)

    def add_cold_starts(self) -> None:
        for label, name, is_together in ("a cold start", "cold_start", False), ("  many together", "together", True):
            stays = [stay for stay in self._stays.values() if stay.is_together == is_together]
            self.add_spread(label, name, [stay.cold_start_s for stay in stays if stay.cold_start_s is not None])
            if self.setting:
                self.add_floor(f"{name}_p50_s", cold_start_s(self.setting, THROWAWAY, writes=1), FLOOR)

    def add_memory_and_cpu(self) -> None:
        lead, dashboards = self.results.lead, self.plan.dashboards
        groups = {site: [t for t in traces if t.member not in dashboards] for site, traces in self._traces.items()}
        groups["dashboard"] = [trace for trace in self.results.traces if trace.member in dashboards]
        groups = {name: [trace for trace in traces if not trace.struck] for name, traces in groups.items()}
        for name, traces in ((name, traces) for name, traces in groups.items() if traces):
            sizes, unopened_mb = [t.peak_mb for t in traces], median(t.notes["unopened_mb"] for t in traces)
            text = f"median {median(sizes):,.0f} MB, most {max(sizes):,.0f}"
            figures = {f"{name}_peak_mb": median(sizes)}
            if name != THROWAWAY:
                percent = 100 * median(trace.cpu_s for trace in traces) / (lead.marks["end"].time - lead.start)
                text, figures[f"{name}_cpu_percent"] = f"{text}; {percent:.1f}% of a core", percent
            self.add(f"a checkout, {name}", text, **figures)
            self.add_floor(f"{name}_peak_mb", unopened_mb, "{:.0f} MB before it opened")
        self.add_host_cpu(lead.start + self.plan.begins, lead.start + self.plan.ends)

    def add_full_size_bill(self) -> None:
        """The sample's reads and transfer are scaled up. Writes and listings follow the log, which is at full rate."""
        marks, has_links = self.results.lead.marks, not self.results.options["all_near"]
        traffic, months = marks["billed"].since(marks["timed"]), (marks["billed"].time - marks["timed"].time) / MONTH_S
        serving = Stats(msgspec.convert(self.results.lead.notes["serving"], list[Row]))
        traffic = Stats([*(traffic - serving).rows, *(row._replace(site="") for row in serving.rows)])
        parts: dict[str, dict[str, float]] = {part: defaultdict(float) for part in (*BILLED_AS.values(), "transfer")}
        for row in traffic.rows:
            times = 1 / self.plan.share_of(row.site) if row.site in FULL_SIZE.sizes else 1
            part, site = BILLED_AS[row.kind], row.site if row.site in FULL_SIZE.sizes else "stand-ins and combiners"
            parts[part][site] += row.dollars() / months * (times if part == "reads" else 1)
            if has_links and row.site in LINKS:
                parts["transfer"][site] += times * row.bytes_out / 1e9 * TRANSFER_DOLLARS_A_GB / months
        # A stand-in renews a thousand jobs' leases at once, which the runners that it stands for could not.
        parts["writes"]["their heartbeats"] = (
            (1 - self.plan.share) * MONTH_S * floor.heartbeats_dollars_per_s(self.plan)
        )
        self._add_reads(traffic, months * MONTH_S)
        floors, total = floor.monthly_dollars(self.plan, has_links), sum(sum(part.values()) for part in parts.values())
        self.add("a month's bill", f"${total:,.0f}, modelled at full size", monthly_dollars=round(total))
        self.add_floor("monthly_dollars", sum(floors.values()), "modelled floor ${:,.0f}")
        for part, sites in parts.items():
            each = ", ".join(f"{site} {dollars:,.0f}" for site, dollars in sites.items() if round(dollars))
            name, dollars = f"monthly_{part}_dollars", round(sum(sites.values()))
            self.add(f"  {part}", f"${dollars:,}: {each or 'none'}", **{name: dollars})
            self.add_floor(name, floors[part], "modelled floor ${:,.0f}")
        self._add_downloads(traffic, months * MONTH_S)

    def add_jobs_and_checks(self) -> None:
        traces, run = self.results.traces, self.results.lead.run
        self.problems += [
            f"member {t.member} raised: ...{t.notes['raised'][-270:]}" for t in traces if "raised" in t.notes
        ]
        moments = sorted((at, job) for trace in traces for job, at in trace.notes.get("started_at", {}).items())
        started_at = {job: at for at, job in reversed(moments)}
        for label, name, is_for_sample in (
            ("submit to start", "job_start", True),
            ("  at a stand-in", "rest_job_start", False),
        ):
            waits = [
                started_at.get(f"{run}-{number}", float("inf")) - self.results.lead.start - job.moment
                for number, job in enumerate(self.plan.jobs)
                if job.is_for_sample == is_for_sample and job.moment is not None and job.moment >= self.plan.begins
                if self._deaths.get(self.plan.writers[number % len(self.plan.writers)], math.inf) > job.moment
            ]
            self.add_spread(label, name, waits)
        starts = [Start(*start) for trace in traces for start in trace.notes.get("starts", [])]
        orphans = {job for job, start in {s.job: s for s in sorted(starts)}.items() if start.runner in self._deaths}
        model = add_checks_with_jobs(self, {start.job for start in starts}, starts, self._add_expiry(), orphans)
        self._add_restarts(starts, {job for job in orphans if not model.history(result_key(job))})
        self._check_answers(model)

    def _add_restarts(self, starts: list[Start], abandoned: set[str]) -> None:
        started_at = {trace.member: trace.notes.get("started_at", {}) for trace in self.results.traces}
        waits = [math.inf] * len(abandoned)
        for earlier, later in (pair for pair in pairwise(sorted(starts)) if pair[0].job == pair[1].job):
            moment = started_at[later.runner][later.job] - self.results.lead.start
            if (wait_s := moment - self._deaths.get(earlier.runner, math.inf)) < 0:
                self.problems.append(f"job {later.job} started again at {moment:.1f} s, and {earlier} had not died")
            else:
                waits.append(wait_s)
        if self.plan.loss_at is not None:
            self.add_spread("  from a loss to a restart", "restart", waits)

    def _add_expiry(self) -> list[Write]:
        """Returns expiry's commits. None may have shown anywhere before each of its records had had its `keep`."""
        lead, keep_s, expiries, ages = self.results.lead, self.results.options["keep_s"], [], []
        written = {key: w.called - lead.start for w in self.results.writes if w.label == "batch" for key in w.put}
        for commit, changes in lead.audit.unclaimed.items() if lead.audit else ():
            if all(value is None and key in written for key, value in changes.items()):
                expiries.append(Write(self.plan.publisher, 0.0, changes, commit=commit))
                shown_s = min(trace.shown_s(commit) for trace in self.results.traces)
                ages += [shown_s - written[key] for key in changes]
        if early := [age for age in ages if age < keep_s]:
            self.problems.append(f"{len(early):,} records expired early, one after {min(early):.1f} s")
        self.add("expired", f"{len(ages):,} of {len(written):,} results", expired=len(ages))
        self.add_spread("  late by", "expiry_late", [age - keep_s for age in ages])
        return expiries

    def _add_laggards(self, last_commit: int) -> None:
        late = {site: sum(t.shown_s(last_commit) > self.plan.leaves for t in self._traces[site]) for site in LINKS}
        text = ", ".join(f"{late[site]} of {len(self._traces[site])} {site}" for site in LINKS)
        text += "; they then caught up with no link, so their times are too low" * any(late.values())
        self.add("behind at the end", text, **{f"{site}_behind": late[site] for site in LINKS})

    def _called_between(self, first: float, last: float) -> list[Write]:
        return [w for w in self._writes if not w.label and first <= w.called - self.results.lead.start < last]

    def _span(self, trace: Trace) -> tuple[float, float]:
        """From when it was open until it left or was lost."""
        stay, died = self._stays.get(trace.member), self._deaths.get(trace.member, math.inf)
        return (stay.opened, min(stay.left, died)) if stay else (-math.inf, died)

    def _all_waits(self, writes: list[Write]) -> list[float]:
        return [seconds for waits in self._waits_by_site(writes, MOST_WAITS // 5).values() for seconds in waits]

    def _waits_by_site(self, writes: list[Write], most: int) -> dict[str, list[float]]:
        timed = writes[:: 1 + len(writes) * len(self.results.traces) // most]
        return {site: [s for t in traces for s in self._waits(t, timed)] for site, traces in self._traces.items()}

    def _waits(self, trace: Trace, writes: list[Write]) -> list[float]:
        """For each of these commits that another checkout made while this one was there. Its loss ends a wait."""
        (opened, left), start, waits = self._span(trace), self.results.lead.start, []
        died = self._deaths.get(trace.member, math.inf)
        for write in (write for write in writes if write.commit and write.member != trace.member):
            called, saved = write.called - start, write.returned - start
            if opened <= called <= left - BEFORE_LEAVING_S and saved <= left:
                waits.append(min(trace.shown_s(write.commit), died) - called)
        return waits

    def _add_reads(self, traffic: Stats, seconds: float) -> None:
        """Of the store's own bucket, weighted as they were against its limit."""
        asked = refused = 0.0
        for row in (row for row in traffic.rows if BILLED_AS[row.kind] != "writes" and not row.is_express):
            count = row.requests * self.plan.read_weights.get(row.site, 1)
            asked, refused = asked + count, refused + count * (row.status == HTTPStatus.SERVICE_UNAVAILABLE)
        per_s, percent = asked / seconds, 100 * refused / max(1, asked)
        text = f"{per_s:,.0f} a second at full size, and {percent:.1f}% refused"
        self.add("the bucket's reads", text, reads_per_s=round(per_s), refused_reads_percent=percent)

    def _add_downloads(self, traffic: Stats, seconds: float) -> None:
        for site, size in FULL_SIZE.sizes.items():
            own, checkouts = traffic.at(site), size * self.plan.share_of(site)
            kb_per_s, requests = (amount / seconds / checkouts for amount in (own.bytes_out() / 1e3, own.requests()))
            text = f"{kb_per_s:,.1f} kB down and {requests:.2f} requests a second"
            self.add(
                f"each checkout, {site}", text, **{f"{site}_kb_per_s": kb_per_s, f"{site}_requests_per_s": requests}
            )

    def _check_answers(self, model: Model) -> None:
        seed, batches = self.results.lead.seed, batches_prefix(self.results.lead.run)
        answers = [Answer(*answer) for trace in self.results.traces for answer in trace.notes.get("answers", [])]
        seeded = [value for _, value in seed.records_under(SEEDED_PREFIX)] if seed else []

        @cache
        def dates_of_failures(commit: int | None) -> list[int]:
            values = seeded if commit is None else model.values_under(batches, commit)
            return sorted(value["ts"] for value in values if value["state"] == "failed")

        for answer in answers:
            dates = dates_of_failures(answer.commit if answer.prefix == batches else None)
            if (failures := len(dates) - bisect_left(dates, answer.since)) != answer.failures:
                self.problems.append(f"a dashboard was given {answer}, and there were {failures}")
        for label, name, prefix in (
            ("a count of results", "results", batches),
            (f"  of {len(seeded):,} seeded", "seeded", SEEDED_PREFIX),
        ):
            seconds = [answer.seconds for answer in answers if answer.prefix == prefix]
            text = f"median {quantile(seconds, 0.5):.3f} s; {len(seconds):,} answers checked"
            self.add(label, text, **{f"{name}_count_s": quantile(seconds, 0.5), f"{name}_counts": len(seconds)})
