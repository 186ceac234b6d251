"""Seeds with a mirror break no promise, and each of its rules is needed: with it taken out, something fails."""

import os
from contextlib import nullcontext
from functools import partial

import pytest
from mirror import test_mirror_polls as polls
from mirror import test_mirror_safety as safety
from msgspec.structs import replace
from support.plant_search import before_a_release, require_caught, searches_seeds
from support.plants import Plant

from bucketlog import Diverged
from bucketlog.bucket.interface import CREATE, WHATEVER
from bucketlog.local.state import CopyState
from bucketlog.maintenance import collection
from bucketlog.protocol.mirror_versions import Version
from bucketlog.protocol.mirroring import Mirroring
from bucketlog.recovery import recovery
from bucketlog.recovery.waivers import Waivers
from bucketlog.replica.confirmation import Confirmer
from bucketlog.replica.mirror import choice, copier, mirror
from bucketlog.replica.mirror.copier import Copier
from bucketlog.replica.mirror.mirror import Mirror
from bucketlog.replica.mirror_trust import MirrorTrust
from bucketlog.replica.poller import Poller
from bucketlog_lab.simulation.command import simulate_all

SEEDS = range(200 if os.environ.get("CI") == "true" else 20)
MOST_SEEDS = 60


@searches_seeds
def test_no_seed_with_a_mirror_breaks_a_promise():
    results = simulate_all(SEEDS, len(os.sched_getaffinity(0)), has_mirror=True)
    broken = {(result.seed, violation.rule): violation for result in results for violation in result.violations}
    assert broken == {}


def plant(owner, function, bug, breaks=(), needs=(), **settings):
    return Plant(owner, function, bug, set(breaks), set(needs), {"has_mirror": True, **settings}, nullcontext)


async def nothing(*_):
    pass


def a_304_dates_the_copy(finding_again, trust, sent):
    return finding_again(trust, sent).dated(sent)


def a_copier_vouches_against_all_earlier_versions(label_for, *arguments):
    return (label := label_for(*arguments)) and replace(label, vouches_from=1)


def a_copy_has_no_condition(put, copier, body, label, replaces):
    return put(copier, body, label, WHATEVER if body else replaces)


WRITING = ["put", "burst", "keep reading"]
FOUND_BY_SEEDS = {
    "a 304 dates the copy": plant(
        MirrorTrust,
        "finding_again",
        a_304_dates_the_copy,
        ["stale read"],
        ["put", "keep reading", "mirror frozen"],
        stalenesses_s=[0.5],
    ),
    "vouching too soon": plant(
        copier, "label_for", a_copier_vouches_against_all_earlier_versions, ["false vouch"], [*WRITING, "mirror frozen"]
    ),
    "a copy with no condition": plant(
        Copier, "_put", a_copy_has_no_condition, ["mirror went back"], [*WRITING, "mirror frozen"]
    ),
    "an erasure leaves the mirror": plant(
        collection, "erase_mirrors", nothing, ["erased round mirrored"], ["put", "erase", "mirror frozen"]
    ),
}


@searches_seeds
@before_a_release
@pytest.mark.parametrize("name", FOUND_BY_SEEDS)
def test_the_simulation_catches(name):
    require_caught(FOUND_BY_SEEDS[name], MOST_SEEDS)


def rounds_need_no_vouch(take_version, self, found, label, etag, asked):
    self._replica.note_mirror(self._trust.dated(asked.moment))
    return take_version(self, found, label, etag, asked)


def a_vouch_counts_as_a_confirmation(confirmed, state, confirmation, boot_id):
    return confirmed(state, confirmation and replace(confirmation, vouched=None), boot_id)


async def a_missing_object_is_created_with_its_rounds(create, copier):
    copier.version = Version(CREATE, None)


def head_is_polled_at_the_mirrors_pace(real_facts, poller):
    info = (header := (facts := real_facts(poller)).known.header) and header.mirror
    return replace(facts, pace_ms=info.pace_ms) if info else facts


def a_rehearsal_keeps_the_mirror(run, recovery, *arguments):
    recovery._survey.waivers = Waivers()
    return run(recovery, *arguments)


FOUND_BY_STORIES = {
    "rounds need no vouch": (
        plant(Mirror, "_take_version", rounds_need_no_vouch),
        safety.test_a_mirror_that_is_ahead_of_a_head_put_back_gives_no_round,
    ),
    "a label may be of any age": (
        plant(mirror, "is_recent", lambda *_: True),
        safety.test_a_mirror_that_replays_its_versions_in_order_gains_only_seconds,
    ),
    "a vouch counts as a confirmation": (
        plant(CopyState, "confirmed", a_vouch_counts_as_a_confirmation),
        safety.test_a_lease_rests_on_head_alone,
    ),
    "mending with an unconfirmed round": (
        plant(Confirmer, "confirm_last", nothing),
        partial(safety.test_only_its_maker_on_amazon_copies_a_round_before_it_has_its_spare, is_like_minio=False),
    ),
    "a missing object is created with its rounds": (
        plant(Copier, "create", a_missing_object_is_created_with_its_rounds),
        partial(safety.test_no_late_copy_brings_erased_commits_back, is_wiped=True),
    ),
    "a backup uses the mirror": (
        plant(choice, "is_at", lambda *_: True),
        partial(safety.test_a_backup_or_a_copy_leaves_the_originals_mirror_alone, is_backup=True),
    ),
    "a rehearsal keeps the mirror": (
        plant(recovery._Recovery, "run", a_rehearsal_keeps_the_mirror),
        safety.test_a_rehearsed_recovery_leaves_the_originals_mirror_alone,
    ),
    "a removed mirror is forgotten at once": (
        plant(Mirroring, "changed_to", lambda _, __, url, copies=1: Mirroring(url, copies)),
        partial(safety.test_an_erasure_cannot_finish_until_it_reaches_the_mirror, is_removed=True),
    ),
    "head is polled at the mirror's pace": (
        plant(Poller, "_facts", head_is_polled_at_the_mirrors_pace),
        partial(
            polls.test_a_fleet_returns_to_head_at_its_usual_pace_and_then_to_the_mirror,
            fault="outage",
            method=None,
            within_s=3,
            seed=0,
        ),
    ),
    **{
        f"the token outlives a {change.__name__}": (
            plant(Mirroring, "token", lambda *_: b"constant"),
            partial(safety.test_the_mirror_goes_on_under_a_new_token, change=change),
        )
        for change in (safety.rewind, safety.move, safety.recover)
    },
}


@pytest.mark.parametrize("name", FOUND_BY_STORIES)
def test_a_story_catches(name):
    bug, story = FOUND_BY_STORIES[name]
    with bug.planted(), pytest.raises((AssertionError, pytest.fail.Exception, Diverged)):
        story()
