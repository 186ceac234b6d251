"""A run's figures, as a few lines for people or one line of JSON, and the rows that most workloads share."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from statistics import mean
from typing import Any, TypeVar

import msgspec

from bucketlog_lab.bench import model
from bucketlog_lab.bench.layout import LINKS, MONTH_S, TRANSFER_DOLLARS_A_GB
from bucketlog_lab.bench.records import CpuSample, HostRecord, Outcome, Results, Trace, Write
from bucketlog_lab.bench.visibility import Visibility
from bucketlog_lab.store import Stats

T = TypeVar("T", Write, Trace)

HOUR_S = 3600
PROBLEMS_SHOWN = 10
MIRROR_CAVEAT = "its latency is assumed, and has not been measured on S3 Express; its prices are documented"


def quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)] if ordered else math.nan


class Report:
    def __init__(self, results: Results, title: str, headline: list[str]) -> None:
        """`headline` names the figures of the last line."""
        self.results = results
        self.title = title
        self.headline = headline
        self.rows: list[tuple[str, str]] = []
        self.figures: dict[str, Any] = {}
        self.problems: list[str] = []
        self._row_of: dict[str, int] = {}  # by figure
        self.layout = results.lead.layout
        self._sites = self.layout.sites if len(self.layout.sites) > 1 else []

    def by_site(self, label: str, items: list[T]) -> Iterator[tuple[str, str, list[T]]]:
        """The whole fleet's, then each site's: a row's label, the prefix of its figures, and the items."""
        yield label, "", items
        for site in self._sites:
            if own := [item for item in items if self.layout.site_of(item.member) == site]:
                yield f"  {site}", f"{site}_", own

    def add(self, label: str, text: str, **figures: Any) -> None:
        self._row_of |= dict.fromkeys(figures, len(self.rows))
        self.rows.append((label, text))
        self.figures |= {name: round(value, 3) if type(value) is float else value for name, value in figures.items()}

    def add_floor(self, name: str, floor: float, wording: str, *, models_mirror: bool = False) -> None:
        """Beside the figure `name`, and as the figure `floor_<name>`. `wording` is a format for the number."""
        if self.results.options.get("mirror") and not models_mirror:
            return
        label, text = self.rows[self._row_of[name]]
        self.rows[self._row_of[name]] = label, f"{text}  [{wording.format(floor)}]"
        self.figures[f"floor_{name}"] = round(floor, 3)

    def add_spread(self, label: str, name: str, seconds: list[float]) -> None:
        """The figures are `<name>_p50_s`, `<name>_p99_s` and `<name>_max_s`."""
        self._add_quantiles(
            label, name, [quantile(seconds, fraction) for fraction in (0.5, 0.99, 1)], f"{len(seconds):,}"
        )

    def add_waits(self, writes: list[Write], label: str = "wait for saved", name: str = "saved") -> None:
        """A write that got no verdict counts as an infinite wait, unless the run killed its writer."""
        killed = {trace.member for trace in self.results.traces if trace.struck == "kill"}
        counted = [
            write
            for write in writes
            if write.outcome is Outcome.SAVED or (write.outcome is not Outcome.REFUSED and write.member not in killed)
        ]
        for row, prefix, own in self.by_site(label, counted):
            self.add_spread(row, prefix + name, [write.wait_s for write in own])

    def add_visibility(self, writes: list[Write], label: str = "call to visible", name: str = "visible") -> None:
        """By the site where a commit shows, and by the one that it came from."""
        traces = self.results.traces
        groups = [(label, name, writes, traces)]
        for site in self._sites:
            watching = [trace for trace in traces if self.layout.site_of(trace.member) == site]
            groups.append((f"  at {site}", f"{site}_{name}", writes, watching))
        for _, prefix, own in list(self.by_site("", writes))[1:]:
            groups.append((f"  from {prefix.rstrip('_')}", f"from_{prefix}{name}", own, traces))
        for row, figure, made, watching in groups:
            seen = Visibility(made, watching, self.results.lead.start)
            never = f", {seen.never_shown:,} never shown" if seen.never_shown else ""
            quantiles = [seen.quantile_s(fraction) for fraction in (0.5, 0.99, 1)]
            self._add_quantiles(row, figure, quantiles, f"{seen.pairs:,} commit-checkout pairs{never}")
        if advances := sum(len(trace.shown_commits[1:]) for trace in traces):
            percent = 100 * sum(trace.shown_by_record for trace in traces if trace.shown_commits) / advances
            text = f"a read after each of {advances:,} advances; {percent:.0f}% gave a record that had just come"
            self.add("  timed by", text, new_record_percent=percent)

    def add_outcomes(self) -> None:
        for row, prefix, own in self.by_site("writes", self.results.writes):
            counts = Counter(write.outcome for write in own)
            shown = [outcome for outcome in Outcome if counts[outcome] or outcome in (Outcome.SAVED, Outcome.REFUSED)]
            text = ", ".join(f"{counts[outcome]:,} {outcome}" for outcome in shown)
            self.add(row, text, **{f"{prefix}{outcome}": counts[outcome] for outcome in Outcome})

    def add_all_saved(self, shares: dict[int, int]) -> float:
        """`shares` gives the commits that each writer owed. Returns the moment when the last was saved."""
        lead = self.results.lead
        for row, prefix, traces in self.by_site("all saved", [t for t in self.results.traces if t.member in shares]):
            ends = [write.returned for trace in traces for write in trace.writes if write.outcome is Outcome.SAVED]
            seconds = max(ends, default=lead.marks["acted"].time) - lead.start
            rate, is_all = len(ends) / seconds, len(ends) >= sum(shares[trace.member] for trace in traces)
            text = f"in {seconds:.2f} s, {rate:,.1f} a second"
            figures = {f"{prefix}all_saved_s": seconds if is_all else math.inf, f"{prefix}commits_per_s": rate}
            self.add(row, text if is_all else f"NO: {len(ends):,} {text}", **figures)
        return max((write.returned for write in self.results.saved), default=lead.marks["acted"].time)

    def add_traffic(self, first: str = "start", last: str = "end") -> None:
        traffic, seconds = self._traffic(first, last)
        for row, prefix, own in self._traffic_by_site(f"requests in {seconds:.1f} s", traffic):
            kinds = ", ".join(f"{count:,} {kind}" for kind, count in own.by_kind().items())
            throttled, up, down = own.requests(status=503), own.bytes_in(), own.bytes_out()
            lost = ", ".join(f"{own.requests(status=status):,} got {status}" for status in (409, 412, 503))
            text = f"{kinds or 'none'}; {lost}; {up / 1e6:,.1f} MB up, {down / 1e6:,.1f} MB down"
            figures = {"requests": own.by_kind(), "throttled": throttled, "bytes_in": up, "bytes_out": down}
            figures |= {"dollars": own.dollars(), "throttled_percent": 100 * throttled / max(1, own.requests())}
            self.add(row, text, **{prefix + name: figure for name, figure in figures.items()})
        if laptops := [site for site in self.layout.sites if site in LINKS]:
            rates = {
                name: traffic.at(*sites).bytes_out() / 1e3 / seconds / sum(self.layout.sizes[site] for site in sites)
                for name, sites in [("laptop", laptops), *((f"{site}_laptop", [site]) for site in laptops)]
            }
            each = ", ".join(f"{site} {rates[f'{site}_laptop']:,.1f}" for site in laptops)
            figures = {f"{name}_kb_per_s": rate for name, rate in rates.items()}
            self.add("a laptop's download", f"{rates['laptop']:,.1f} kB a second with headers: {each}", **figures)
            if commits := sum(write.called >= self.results.lead.start for write in self.results.saved):
                sizes = {site: 1e3 * rates[f"{site}_laptop"] * seconds / commits for site in laptops}
                figures = {f"{site}_laptop_bytes_a_commit": size for site, size in sizes.items()}
                self.add(
                    "  for each commit", ", ".join(f"{s} {size:,.0f} bytes" for s, size in sizes.items()), **figures
                )

    def add_bill(self, first: str, last: str, hourly: Stats) -> None:
        """At the pace between two marks, with the `hourly` traffic on top."""
        traffic, seconds = self._traffic(first, last)

        def monthly(own: Stats, every_s: float) -> tuple[float, float]:
            sent = 0 if self.results.options["all_near"] else own.at(*LINKS).bytes_out()
            return own.dollars() * MONTH_S / every_s, sent / 1e9 * TRANSFER_DOLLARS_A_GB * MONTH_S / every_s

        by_site = zip(self._traffic_by_site("a month's bill", traffic), self._traffic_by_site("", hourly), strict=True)
        for (row, prefix, own), (_, _, upkeep) in by_site:
            requests, transfer = map(sum, zip(monthly(own, seconds), monthly(upkeep, HOUR_S), strict=True))
            text = f"${requests + transfer:,.0f}: ${requests:,.0f} of requests and ${transfer:,.0f} of transfer"
            parts = {"": requests + transfer, "_request": requests, "_transfer": transfer}
            self.add(row, text, **{f"{prefix}monthly{part}_dollars": round(cost, 2) for part, cost in parts.items()})
        if (express := traffic.express()).requests():
            dollars, rate = sum(monthly(express, seconds)), express.requests() / seconds
            text = f"${dollars:,.0f} of that, for {rate:,.0f} of {traffic.requests() / seconds:,.0f} requests a second"
            self.add("  the mirror", text, monthly_mirror_dollars=dollars)
        dollars = sum(monthly(hourly, HOUR_S))
        text = (
            f"${dollars:,.2f} of that, for {hourly.requests():,} requests and {hourly.bytes_out() / 1e6:,.1f} MB down"
        )
        self.add("  hourly upkeep", text, monthly_upkeep_dollars=dollars)

    def add_cpu(self, until: float | None = None) -> None:
        """From the start until that moment, or the end."""
        lead = self.results.lead
        self.add_host_cpu(lead.start, until or lead.marks["end"].time)
        self._add_machines_cpu()
        peak_mb = max((trace.peak_mb for trace in self.results.traces), default=0.0)
        self.add("memory", f"the largest member reached {peak_mb:,.0f} MB, with its notes", member_peak_mb=peak_mb)
        late_s = max((trace.late_s for trace in self.results.traces), default=0.0)
        self.add("the start", f"the last member began {1000 * late_s:.0f} ms late", start_late_s=late_s)

    def add_host_cpu(self, start: float, end: float) -> None:
        """The machine's figure counts everything that ran on it."""
        uses = [(*_cores_used(host, start, end), host.cores) for host in self.results.hosts]
        used, peak, store, cores = max(uses, key=lambda use: use[0] / use[3])
        lag_s = self.results.lead.marks["end"].store_lag_s
        text = f"ran {1000 * lag_s:.0f} ms late at p99" + (f", on {store:.1f} cores" if store else "")
        self.add("the store", text, store_lag_s=lag_s)
        where = "the busiest host" if len(self.results.hosts) > 1 else "the machine"
        text = f"{where} used {used:.1f} of {cores} cores, {peak:.1f} at the peak"
        members_s = sum(trace.cpu_s for trace in self.results.traces)
        text += f"; members spent {members_s:,.1f} s in all" if members_s else ""
        figures = {"cores_used": used, "cores_peak": peak, "store_cores": store, "members_cpu_s": members_s}
        self.add("CPU", text, cores=cores, **figures)
        if members_s:
            traces = sorted(self.results.traces, key=lambda trace: trace.cpu_s)
            busiest, mean_s = traces[-1], sum(trace.queued_s for trace in traces) / len(traces)
            text = f"the busiest member ran for {busiest.cpu_s:.1f} s and waited {busiest.queued_s:.1f} s"
            self.add("waits for a core", f"{text}; the mean wait was {mean_s:.2f} s", busiest_queued_s=busiest.queued_s)

    def add_checks(self, indirect: Sequence[Write] = ()) -> model.Model:
        results, audit = self.results, self.results.lead.audit
        replayed, problems = model.check(results, indirect)
        self.problems += problems
        reads = sum(len(trace.reads) for trace in results.traces)
        ended = sum(trace.ending is not None for trace in results.traces)
        scope = "all of a fresh checkout" if audit and audit.whole_store else "a fresh checkout's written area"
        text = f"{len(results.writes):,} writes, {reads:,} reads, {ended:,} final digests and {scope}"
        self.add("checked", text, reads_checked=reads)
        return replayed

    def add_costs_and_checks(self, busy_until: float | None = None) -> model.Model:
        self.add_traffic()
        self.add_cpu(busy_until)
        return self.add_checks()

    def text(self) -> str:
        lead, hosts = self.results.lead, len(self.results.hosts)
        setting = f"profile {lead.options['profile']}, seed {lead.options['seed']}"
        if lead.seed:
            setting = f"{lead.seed.records:,} {'large ' * lead.seed.large_records}records, {setting}"
        if hosts > 1:
            error_ms = 1000 * max(host.clock_error_s for host in self.results.hosts)
            setting += f", {hosts} hosts with clocks within {error_ms:.1f} ms"
        rows = [("product", lead.product), ("setting", setting)]
        if lead.options.get("mirror"):
            rows.append(("mirror", MIRROR_CAVEAT))
        if sites := self.layout.sites:
            text = ", ".join(f"{self.layout.sizes[s]:,} {s} on {len(self.layout.machines(s)):,}" for s in sites)
            has_none = lead.options["all_near"] or lead.options["profile"] == "none"
            links = "the network's links" if lead.options["real_links"] else "no links" if has_none else "their links"
            rows.append(("checkouts on machines", f"{text}, with {links}"))
        rows += self.rows
        rows += [("WRONG", problem[:300]) for problem in self.problems[:PROBLEMS_SHOWN]]
        if len(self.problems) > PROBLEMS_SHOWN:
            rows.append(("WRONG", f"and {len(self.problems) - PROBLEMS_SHOWN:,} more"))
        width = max(len(label) for label, _ in rows)
        names = [each for name in self.headline for each in (f"floor_{name}", name) if each in self.figures]
        figures = " ".join(f"{name}={self.figures[name]}" for name in names)
        return "\n".join(
            [
                f"{lead.workload}: {self.title}",
                *(f"  {label:<{width}}  {text}" for label, text in rows),
                f"{'FAILED' if self.problems else 'PASSED'} {lead.workload} {figures}",
            ]
        )

    def json(self) -> str:
        """Figures that have no finite value are null."""
        lead = self.results.lead
        document: dict[str, Any] = {"workload": lead.workload, "product": lead.product, "options": lead.options}
        if lead.options.get("mirror"):
            document["mirror"] = MIRROR_CAVEAT
        document["problems"] = self.problems[:PROBLEMS_SHOWN]
        return msgspec.json.encode(document | {"passed": not self.problems} | self.figures).decode()

    def _traffic(self, first: str, last: str) -> tuple[Stats, float]:
        marks = self.results.lead.marks
        return marks[last].since(marks[first]), marks[last].time - marks[first].time

    def _traffic_by_site(self, label: str, traffic: Stats) -> list[tuple[str, str, Stats]]:
        return [(label, "", traffic), *((f"  {site}", f"{site}_", traffic.at(site)) for site in self._sites)]

    def _add_machines_cpu(self) -> None:
        """All that a site's full machines spent, polls included, over the writes that the whole fleet saved."""
        if not (commits := sum(write.called >= self.results.lead.start for write in self.results.saved)):
            return
        cpu_s = {trace.member: trace.cpu_s for trace in self.results.traces}
        for site in self.layout.sites:
            machines = self.layout.machines(site)
            full = [machine for machine in machines if len(machine) == len(machines[0])]
            each_ms = 1000 * mean(sum(cpu_s[member] for member in machine) for machine in full) / commits
            text = f"{each_ms:.3f} ms a commit, on a machine of {len(full[0])}"
            self.add(f"  {site}", text, **{f"{site}_machine_cpu_ms": each_ms})

    def _add_quantiles(self, label: str, name: str, quantiles: list[float], population: str) -> None:
        named = dict(zip(("p50", "p99", "max"), quantiles, strict=True))
        text = "  ".join(f"{which} {seconds:.3f} s" for which, seconds in named.items())
        self.add(label, f"{text}  (of {population})", **{f"{name}_{which}_s": named[which] for which in named})


def _cores_used(host: HostRecord, start: float, end: float) -> tuple[float, float, float]:
    """The mean, the highest between two samples, and the store's part of the mean."""
    spans = [(a, b) for a, b in pairwise(host.cpu) if b.time > start and a.time < end]
    if not spans:
        return 0.0, 0.0, 0.0

    def rate(a: CpuSample, b: CpuSample) -> float:
        return (b.busy_s - a.busy_s) / (b.time - a.time)

    first, last = spans[0][0], spans[-1][1]
    peak = max((rate(a, b) for a, b in spans if b.time - a.time > 0.1), default=0.0)
    return rate(first, last), peak, max(0.0, last.store_s - first.store_s) / (last.time - first.time)
