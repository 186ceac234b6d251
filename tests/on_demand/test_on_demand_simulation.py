"""The simulation with checkouts on demand keeps every promise, and catches each way to take a miss for the truth."""

import os
from contextlib import nullcontext
from itertools import islice

import pytest
from msgspec.structs import replace
from support.plant_search import before_a_release, require_caught, searches_seeds
from support.plants import Plant

from bucketlog import Unavailable
from bucketlog.checkout.fetching import Fetching
from bucketlog.local import kept_runs, on_demand_stage, view
from bucketlog.local.holding import Miss
from bucketlog.local.merge import without_deletions
from bucketlog.local.on_demand_stage import OnDemandStage
from bucketlog.local.remote_attachments import RemoteAttachment
from bucketlog.local.remote_table import RemoteTable
from bucketlog.local.split_tables import SplitTables
from bucketlog.local.tail import Rounds
from bucketlog.protocol.judge import Judge
from bucketlog_lab.simulation.command import simulate_all

SEEDS = range(200 if os.environ.get("CI") == "true" else 20)
MOST_SEEDS = 60
COLD = {"empty disk", "spoilt pieces", "snapshot"}

pytestmark = searches_seeds


async def a_failed_fetch_shows_an_empty_table(fetch, fetcher, miss):
    try:
        await fetch(fetcher, miss)
    except Unavailable:
        miss.source.block_for = lambda *_: None
        miss.source.filter = memoryview(bytes(4)).cast("I")


def a_miss_is_an_absence(find, *args):
    try:
        return find(*args)
    except Miss:
        return None


def a_miss_ends_a_scan(step, stream):
    try:
        return step(stream)
    except Miss:
        if stream._given:
            raise StopIteration from None
        raise


def a_precondition_on_a_fetched_record_holds(first_unmet, judge, expectations):
    held = getattr(judge._state, "view", judge._state).always_holds
    return first_unmet(judge, [(key, version) for key, version in expectations if held(key, key + b"\0")])


def a_run_lacks_the_last_round(kept_changes, rounds, keep):
    return kept_changes(Rounds(rounds.frames[:-1], rounds.attachments), keep)


def a_run_drops_every_deletion(_, beneath, changes):
    return without_deletions(changes)


def its_runs_answer_for_every_key(*_):
    return True


def a_missed_layer_is_left_out(build_on, stage, state, tables, manifests, gaps):
    def without_last(manifest):
        return replace(
            manifest, layers=[*manifest.layers[:-1], *(replace(it, tables=[]) for it in manifest.layers[-1:])]
        )

    return build_on(stage, state, tables, {ref: without_last(it) for ref, it in manifests.items()}, gaps)


def the_log_before_a_base_is_left_out(*_):
    return []


def a_fold_drops_a_record(without_deletions, stream):
    return islice(without_deletions(stream), 1, None)


def planted(owner, function, bug, breaks, needs, **settings):
    settings = {"has_on_demand": True, "keeps": [None, (), (), ()], "fetch_ahead_bytes": 1} | settings
    return Plant(owner, function, bug, breaks, COLD | needs, settings | {"fault_phase_s": 15}, nullcontext)


def planted_in_a_move(owner, function, bug, needs=frozenset(), **settings):
    settings |= {"keeps": [None, ("key/",), ("bulk/", "key/")], "tail_changes": 10, "layered_least_bytes": 0}
    return planted(
        owner, function, bug, {"wrong read"}, {"put", "put many", "delete prefix", "scan", *needs}, **settings
    )


PLANTS = {
    "a kept run that lacks a round": planted_in_a_move(kept_runs, "_kept_changes", a_run_lacks_the_last_round),
    "a kept record that comes back": planted_in_a_move(
        kept_runs, "_without_idle_deletions", a_run_drops_every_deletion
    ),
    "a false absence outside the kept runs": planted_in_a_move(SplitTables, "_is_kept", its_runs_answer_for_every_key),
    "a gap under a layer": planted_in_a_move(
        OnDemandStage,
        "_build_on",
        a_missed_layer_is_left_out,
        {"old disk"},
        fault_gap_s=1,
        layers_share=20.0,
        layer_log_bytes=1,
        inline_max_bytes=0,
        inline_min_bytes=0,
    ),
    "a gap before a base": planted_in_a_move(
        on_demand_stage,
        "run_of_kept",
        the_log_before_a_base_is_left_out,
        {"pause", "old disk"},
        passing_log_share=1e6,
        layer_log_bytes=1,
        inline_max_bytes=0,
        inline_min_bytes=0,
    ),
    "a fold that drops a record": planted_in_a_move(kept_runs, "without_deletions", a_fold_drops_a_record, {"collect"}),
    "a false absence after a failed fetch": planted(
        Fetching,
        "fetch",
        a_failed_fetch_shows_an_empty_table,
        {"wrong read"},
        {"put", "get", "failed fetches"},
        fault_gap_s=1,
        timeouts_s=[2],
    ),
    "a false absence in a table": planted(
        RemoteTable, "block_for", a_miss_is_an_absence, {"wrong read"}, {"put", "get"}
    ),
    "a false absence in an attachment": planted(
        RemoteAttachment, "find", a_miss_is_an_absence, {"wrong read"}, {"put", "get"}, attachment_bytes=20
    ),
    "a short scan": planted(
        view._ResumingStream, "__next__", a_miss_ends_a_scan, {"wrong read"}, {"put many", "scan"}, block_records=2
    ),
    "a precondition that wrongly holds": planted(
        Judge,
        "_first_unmet",
        a_precondition_on_a_fetched_record_holds,
        {"precondition ignored", "not serializable"},
        {"put", "swap", "increment"},
    ),
}


def test_no_seed_breaks_a_promise():
    results = simulate_all(SEEDS, len(os.sched_getaffinity(0)), has_on_demand=True)
    assert {result.seed: result.violations for result in results if result.violations} == {}


@before_a_release
@pytest.mark.parametrize("name", PLANTS)
def test_the_simulation_catches(name):
    require_caught(PLANTS[name], MOST_SEEDS)
