"""The paths of a run as Markdown tables: its phases, its requests, what the time was spent on, and its tail."""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import pairwise
from statistics import mean

from bucketlog_lab.bench.events import Kind, Request
from bucketlog_lab.bench.layout import FAR
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.bench.timeline.paths import Path, Paths, Step, Use

Row = Sequence[object]
FRACTIONS = {"50%": 0.5, "90%": 0.9, "99%": 0.99, "Last": 1.0}
MACHINE_FRACTIONS = {"half": 0.5, "90%": 0.9, "the last": 1.0}
TAIL_SHARES = 1, 0.1, 0.01
COMMITS_FOLLOWED = 200  # to every machine
BACK_TO_BACK_US = 50_000  # from a spare to the next round, in a busy log


def _spare_stored(path: Path) -> float:
    return math.nan if path.spare_stored is None else path.spare_stored - path.legs[0].began


PHASES: dict[str, Callable[[Path], float]] = {  # from the call
    "Post stored": lambda path: path.until(Step.POST),
    "The combiner has it": lambda path: path.until(Step.TO_HEAR),
    "Round swapped": lambda path: path.until(Step.SWAP),
    "Spare stored": _spare_stored,
    "Saved": lambda path: path.took,
}


def tables(report: Report) -> str:
    paths, lead = Paths(report.results), report.results.lead
    if not paths.saved:
        return "No commit has a timeline."
    parts = [
        f"### `{lead.workload}`{', all near' * lead.options['all_near']}: {report.title}",
        _table(["Figure", "Measured", "Limit (modelled)", "Times the limit"], _limits(report)),
        _table(["From the start, s: machines' last commits", "50%", "90%", "Last"], _machine_phases(paths)),
        _table([f"From the call, ms: {len(paths.saved):,} commits", *FRACTIONS], _phases(paths)),
        _table(["Request", "A second", "Failed", "Typical, ms", "Slowest 1%", "Sending, mean", "kB"], _requests(paths)),
        _table(["Mean ms until saved", *_STEP_COLUMNS], _steps(paths, paths.saved)),
        _table(["Mean ms until shown", *_STEP_COLUMNS], _steps(paths, paths.shown)),
        _table(["Processes, until 90% of commits were saved", *map(str.capitalize, Use)], _processes(paths)),
        _table(["Rounds made back to back", "Mean"], _cycle(paths)),
        _table(["Who was last", "All", "Slowest 10%", "Slowest 1%"], _tail(paths)),
    ]
    return "\n\n".join(filter(None, parts))


def _limits(report: Report) -> Iterator[Row]:
    for name, limit in report.figures.items():
        if name.startswith("floor_") and (figure := report.figures.get(name := name.removeprefix("floor_"))) and limit:
            times = limit / figure if name.endswith("_per_s") else figure / limit
            yield f"`{name}`", f"{figure:,.6g}", f"{limit:,.6g}", f"{times:.2f}"


def _machine_phases(paths: Paths) -> Iterator[Row]:
    """For a job that has an end."""
    if "commits" not in paths.results.options:
        return
    by_machine = _grouped(paths.saved, lambda path: paths.machine_of[path.write.member])
    last = max((path.write for path in paths.saved), key=lambda write: write.commit)
    rows = {
        name: [max(path.legs[0].began + phase(path) for path in own) for own in by_machine.values()]
        for name, phase in {"Called": lambda _: 0, **PHASES}.items()
    }
    for site in paths.layout.sites:
        own = [saved for machine, saved in zip(by_machine, rows["Saved"], strict=True) if machine.startswith(site)]
        rows[f"Saved, {site}"] = own
    rows["All commits shown"] = list(_shown_by_machine(paths, last.commit).values())
    for name, moments in rows.items():
        yield name, *(f"{_quantile(moments, fraction) / 1e6:.2f}" for fraction in MACHINE_FRACTIONS.values())


def _phases(paths: Paths) -> Iterator[Row]:
    for name, phase in PHASES.items():
        yield _spread(name, map(phase, paths.saved))
    for site, own in _by_site(paths, paths.saved).items():
        yield _spread(f"Saved, from {site}", (path.took for path in own))
    yield _spread("Shown on another checkout", (path.took for path in paths.shown))
    for site, own in _by_site(paths, paths.shown).items():
        yield _spread(f"Shown at {site}", (path.took for path in own))
    followed = random.Random(0).sample(paths.saved, min(COMMITS_FOLLOWED, len(paths.saved)))
    waits = [
        [at - path.legs[0].began for at in _shown_by_machine(paths, path.write.commit).values()] for path in followed
    ]
    for name, fraction in MACHINE_FRACTIONS.items():
        yield _spread(f"Shown on {name} of the machines", (_quantile(own, fraction) for own in waits))


def _shown_by_machine(paths: Paths, commit: int) -> dict[str, float]:
    """When all of each machine's checkouts showed it."""
    moments: dict[str, float] = defaultdict(float)
    for trace in paths.followers:
        machine = paths.machine_of[trace.member]
        moments[machine] = max(moments[machine], 1e6 * trace.shown_s(commit))
    return moments


def _requests(paths: Paths) -> Iterator[Row]:
    end, by_kind = max(path.legs[-1].ended for path in paths.saved), defaultdict[tuple[Kind, str], list[Request]](list)
    for member, timeline in paths.timelines.items():
        for request in timeline.requests:
            if request.began < end:
                site = paths.site_of[member] if request.kind in (Kind.READ_OF_HEAD, Kind.POST) else ""
                by_kind[request.kind, site].append(request)
    for (kind, site), own in sorted(by_kind.items()):
        times = [request.took for request in own]
        sending = [request.took - request.latency for request in own if request.status] or [0]
        yield (
            kind.name.replace("_", " ").capitalize() + f", {site}" * bool(site),
            f"{1e6 * len(own) / end:,.1f}",
            f"{mean(request.has_failed for request in own):.1%}",
            *map(_ms, (quantile(times, 0.5), quantile(times, 0.99), mean(sending))),
            f"{mean(request.size for request in own) / 1e3:,.1f}",
        )


_STEP_COLUMNS = "Quickest 90%", *map(str.capitalize, Use), "Slowest 10%", "Slowest 1%"


def _steps(paths: Paths, chosen: list[Path]) -> Iterator[Row]:
    """The uses are those of the quickest 90%."""
    if not chosen:
        return
    _, tenth, hundredth = _slowest(chosen)
    quickest, total = sorted(chosen, key=lambda path: path.took)[: max(1, len(chosen) - len(tenth))], Counter[Use]()
    for place, leg in enumerate(chosen[0].legs):
        uses = Counter[Use]()
        for path in quickest:
            uses.update(paths.uses(path.legs[place]))
        total.update(uses)
        tails = (mean(path.legs[place].ended - path.legs[place].began for path in own) for own in (tenth, hundredth))
        amounts = uses.total(), *(uses[use] for use in Use)
        yield leg.step, *(_ms(amount / len(quickest)) if amount else "" for amount in amounts), *map(_ms, tails)
    means = [_ms(mean(path.took for path in own)) for own in (quickest, tenth, hundredth)]
    yield "**In all**", means[0], *_shares(total), *means[1:]


def _processes(paths: Paths) -> Iterator[Row]:
    until = int(quantile((path.legs[-1].ended for path in paths.saved), 0.9))
    combiner = Counter[Use]()
    for round, following in pairwise(paths.rounds[number] for number in sorted(paths.rounds)):
        if round.maker == following.maker and 0 <= round.build.began < following.build.began < until:
            combiner.update(paths.uses_of(round.maker, round.build.began, following.build.began))
    if combiner:
        yield "The combiner", *_shares(combiner)
    for site in paths.layout.sites:
        uses = Counter[Use]()
        for member in filter(paths.timelines.__contains__, paths.layout.members(site)):
            uses.update(paths.uses_of(member, 0, until))
        if uses:
            yield f"A checkout, {site}", *_shares(uses)


def _cycle(paths: Paths) -> Iterator[Row]:
    cycles, moments = [], []
    for number, round in paths.rounds.items():
        if (following := paths.rounds.get(number + 1)) and following.maker == round.maker:
            spare_ended = min(following.build.began, (round.spare or round.swap).ended)
            if following.build.began < spare_ended + BACK_TO_BACK_US:
                cycles.append(round)
                moments.append(
                    (round.build.began, round.swap.began, round.swap.ended, spare_ended, following.build.began)
                )
    if not cycles:
        return
    yield "Their share of all rounds", f"{len(cycles) / len(paths.rounds):.0%}"
    for place, name in enumerate(["Building", "The swap", "Waiting for the spare", "Until the next is begun"]):
        yield f"{name}, ms", _ms(mean(each[place + 1] - each[place] for each in moments))
    yield "**In all**, ms", _ms(mean(each[-1] - each[0] for each in moments))
    yield "Proposals", f"{mean(round.build.proposals for round in cycles):,.0f}"
    yield "`head`, kB", f"{mean(round.swap.size for round in cycles) / 1e3:,.0f}"


def _tail(paths: Paths) -> Iterator[Row]:
    yield from _tail_of(paths, "Saved", paths.saved)
    if paths.shown:
        yield from _tail_of(paths, "Shown", paths.shown)
        yield "Shown: at far", *_shares_of(_slowest(paths.shown), lambda path: paths.site_of[path.watcher] == FAR)
    if "commits" in paths.results.options:
        writers = sorted((t for t in paths.results.traces if t.writes), key=lambda trace: trace.writes[-1].returned)
        ends = [writers[-math.ceil(share * len(writers)) :] for share in TAIL_SHARES]
        yield "Writers: at far", *(f"{mean(paths.site_of[t.member] == FAR for t in own):.0%}" for own in ends)
        yield "Writers: calls, with refused ones", *(f"{mean(len(t.writes) for t in own):.1f}" for own in ends)
        yield "Writers: first call, ms", *(_ms(mean(paths.at(t.writes[0].called) for t in own)) for own in ends)


def _tail_of(paths: Paths, name: str, chosen: list[Path]) -> Iterator[Row]:
    groups, host_of = _slowest(chosen), {t.member: host.index for host in paths.results.hosts for t in host.traces}
    worst_host = Counter(host_of[path.watcher] for path in groups[1]).most_common(1)[0][0]
    yield f"{name}: written at far", *_shares_of(groups, lambda path: paths.site_of[path.write.member] == FAR)
    yield f"{name}: a request failed in its longest step", *_shares_of(groups, paths.met_a_failure)
    yield f"{name}: ended on the worst host", *_shares_of(groups, lambda path: host_of[path.watcher] == worst_host)


def _shares_of(groups: list[list[Path]], holds: Callable[[Path], bool]) -> list[str]:
    return [f"{mean(map(holds, own)):.0%}" for own in groups]


def _slowest(chosen: list[Path]) -> list[list[Path]]:
    """All, the slowest tenth and the slowest hundredth."""
    ordered = sorted(chosen, key=lambda path: path.took)
    return [ordered[-math.ceil(share * len(ordered)) :] for share in TAIL_SHARES]


def _by_site(paths: Paths, chosen: list[Path]) -> dict[str, list[Path]]:
    groups = _grouped(chosen, lambda path: paths.site_of[path.watcher])
    return {site: groups[site] for site in paths.layout.sites if site in groups}


def _grouped(chosen: list[Path], name_of: Callable[[Path], str]) -> dict[str, list[Path]]:
    groups = defaultdict(list)
    for path in chosen:
        groups[name_of(path)].append(path)
    return groups


def _spread(name: str, times: Iterable[float]) -> Row:
    listed = list(times)
    return name, *(_ms(_quantile(listed, fraction)) for fraction in FRACTIONS.values())


def _quantile(times: list[float], fraction: float) -> float:
    return quantile((time for time in times if not math.isnan(time)), fraction)


def _shares(uses: Counter[Use]) -> list[str]:
    return [f"{uses[use] / max(1, uses.total()):.1%}" for use in Use]


def _ms(microseconds: float) -> str:
    return f"{microseconds / 1000:,.{int(abs(microseconds) < 9950)}f}"


def _table(headings: Row, rows: Iterable[Row]) -> str:
    """Empty if there are no rows."""
    lines = ["| " + " | ".join(map(str, row)) + " |" for row in (headings, *rows)]
    return "\n".join([lines[0], "|" + "---|" * len(headings), *lines[1:]]) if lines[1:] else ""
