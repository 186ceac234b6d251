"""`bucketlog-lab simulate`: run many seeds, or replay one."""

import argparse
import gc
import multiprocessing
import os
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from bucketlog_lab.checker import Report
from bucketlog_lab.simulation.chains import simulate_chain
from bucketlog_lab.simulation.scenario import Result, simulate

_SEEDS_PER_WORKER = 200  # then it is replaced, with whatever the crashed processes left open


def add_arguments(parser: argparse.ArgumentParser) -> None:
    seeds = parser.add_mutually_exclusive_group()
    seeds.add_argument("--seeds", type=_seed_range, default=range(200), metavar="A:B", help="from A up to B (0:200)")
    seeds.add_argument("--seed", type=int, help="replay one seed")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)), help="default: one a core")
    parser.add_argument("--plain", action="store_true", help="on a server like Amazon S3, with no features mixed in")
    parser.add_argument("--mirror", action="store_true", help="give each store a mirror, with faults of its own")
    parser.add_argument("--on-demand", action="store_true", help="have some or all checkouts fetch records on demand")
    parser.add_argument("--channels", action="store_true", help="give each store channels, and check every section")
    parser.add_argument("--rules", action="store_true", help="keep changing each store's schemas, freezes and `writes`")
    parser.add_argument("--files", action="store_true", help="store and fetch files too, and check that none is lost")
    parser.add_argument("--disasters", action="store_true", help="in place of faults, chains of losses and recoveries")
    parser.add_argument("--fingerprints", action="store_true", help="print each seed's, to compare across a change")
    parser.add_argument("--verbose", action="store_true", help="with --seed, print every request, fault and answer")


def _seed_range(text: str) -> range:
    first, _, end = text.partition(":")
    if not (first.isdecimal() and end.isdecimal() and int(first) < int(end)):
        raise argparse.ArgumentTypeError(f"give two rising numbers, such as 0:1000, not {text!r}")
    return range(int(first), int(end))


def simulate_all(
    seeds: range, processes: int, story: Callable[..., Result] = simulate, **options: Any
) -> Iterator[Result]:
    with multiprocessing.get_context("spawn").Pool(max(1, processes), gc.freeze, (), _SEEDS_PER_WORKER) as pool:
        yield from pool.imap_unordered(partial(story, **options), seeds)


def run(args: argparse.Namespace) -> int:
    options = {"is_mixed": not args.plain, "has_mirror": args.mirror, "has_on_demand": args.on_demand}
    options["has_channels"] = args.channels
    options["has_rules"] = args.rules
    options["has_files"] = args.files
    story: Callable[..., Result] = simulate_chain if args.disasters else partial(simulate, **options)
    if args.seed is not None:
        result = story(args.seed, verbose=args.verbose)
        print(*result.trace, Report(result.violations, result.endings), f"fingerprint {result.fingerprint}", sep="\n")
        return 1 if result.violations else 0
    results = simulate_all(args.seeds, args.processes, story)
    if args.fingerprints:
        for seed, fingerprint in sorted((r.seed, r.fingerprint) for r in results):
            print(seed, fingerprint)
        return 0
    began, failed = time.monotonic(), []
    endings: Counter[str] = Counter()
    times: Counter[str] = Counter()
    seeds_reaching: Counter[str] = Counter()
    for done, result in enumerate(results, 1):
        endings += result.endings
        times += result.reached
        seeds_reaching.update(result.reached.keys())
        if result.violations:
            failed.append(result.seed)
            rule, detail = result.violations[0]
            gist = detail.strip().rpartition("\n")[2]  # of a traceback, the last line
            print(f"seed {result.seed}: {rule}: {gist:.300}", flush=True)
        if sys.stderr.isatty():
            print(f"{done:,} of {len(args.seeds):,}", end="\r", file=sys.stderr)
    print(f"\n{'What happened':<40}{'times':>12}{'in seeds':>10}")
    for name in sorted(times):
        print(f"{name:<40}{times[name]:>12,}{seeds_reaching[name]:>10,}")
    print(f"\n{Report([], endings)}")
    print(f"{len(args.seeds):,} seeds in {time.monotonic() - began:.0f} s, {len(failed):,} failed")
    if failed:
        flags = " --plain" * args.plain + " --mirror" * args.mirror + " --on-demand" * args.on_demand
        flags += " --channels" * args.channels + " --rules" * args.rules + " --disasters" * args.disasters
        flags += " --files" * args.files
        print(f"Replay one with: bucketlog-lab simulate{flags} --seed {min(failed)} --verbose")
    return 1 if failed else 0
