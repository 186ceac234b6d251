"""No nuisance may make another's write fail or wait long, and the check must notice when a defence is taken away."""

import math
from unittest import mock

import pytest
from msgspec.structs import replace

from bucketlog import Error
from bucketlog.protocol import judge
from bucketlog.protocol.budget import Budget, Cost
from bucketlog.writer.inbox.mailbox import OutgoingPost
from bucketlog.writer.policy import machine
from bucketlog.writer.round.builder import RoundBuilder
from bucketlog_lab.simulation.liveness import longest_wait
from bucketlog_lab.simulation.loop import Stuck
from bucketlog_lab.simulation.nuisances import (
    NUISANCES,
    costly_writes,
    date_going_back,
    deaf_busy_writer,
    malformed_posts,
)

MOST_SEEDS = 20


def rounds_have_no_budget():
    return mock.patch.object(Budget, "of", lambda tuning: Budget())


def writers_take_no_turns():
    select, of = RoundBuilder.select, Budget.of

    def in_order_of_arrival(builder, proposals, floor):
        builder._rounds_waited, builder._budget = {}, of(builder._tuning)._replace(cheap_write=Cost(0, 0))
        return select(builder, proposals, floor)

    return mock.patch.object(RoundBuilder, "select", in_order_of_arrival)


def a_bad_patch_fails_its_round():
    merge_patch = judge.merge_patch

    def unguarded(*args):
        try:
            return merge_patch(*args)
        except ValueError as error:
            raise Error(str(error)) from error

    return mock.patch.object(judge, "merge_patch", unguarded)


def a_deaf_combiner_carries_on():
    return mock.patch.object(machine, "_LONGEST_DEAF_RUN_S", math.inf)


def a_post_is_dated_by_its_writer_alone():
    make = OutgoingPost.__init__

    def dated(outgoing, client, inbox, pending, writes, known, *args):
        make(outgoing, client, inbox, pending, writes, replace(known, advanced_at=math.inf), *args)

    return mock.patch.object(OutgoingPost, "__init__", dated)


PLANTS = {
    rounds_have_no_budget: costly_writes,
    writers_take_no_turns: costly_writes,
    a_bad_patch_fails_its_round: malformed_posts,
    a_deaf_combiner_carries_on: deaf_busy_writer,
    a_post_is_dated_by_its_writer_alone: date_going_back,
}


def is_fair(seed, nuisance):
    try:
        return longest_wait(seed, nuisance).share_of_bound < 1
    except (Error, Stuck):
        return False
    except RuntimeError as error:  # the loop's report of a task that failed unwatched
        if not isinstance(error.__cause__, Error):
            raise
        return False


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("nuisance", NUISANCES)
def test_every_write_is_saved_within_its_bound_beside(nuisance, seed):
    assert longest_wait(seed, NUISANCES[nuisance]).share_of_bound < 1


@pytest.mark.parametrize("seed", range(4, 60))
def test_every_write_is_saved_within_its_bound_beside_a_deaf_busy_writer(seed):
    assert longest_wait(seed, deaf_busy_writer).share_of_bound < 1


@pytest.mark.parametrize("plant", PLANTS)
def test_the_check_catches(plant):
    with plant():
        seed = next((seed for seed in range(MOST_SEEDS) if not is_fair(seed, PLANTS[plant])), None)
    assert seed is not None and is_fair(seed, PLANTS[plant])
