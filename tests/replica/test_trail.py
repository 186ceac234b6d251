"""The trail vouches for an old checkout only where `head` shows that it is this log's."""

import pytest
from msgspec.structs import replace

from bucketlog.api.database import checkout_of
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.names import TRAIL
from bucketlog.stored_log.trail import Stretch, extend_trail, is_on_trail
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def chain(history, round):
    return f"{history}{round:03d}".encode()


class Trail:
    """Histories are named by a letter. `head` is of "a", with one snapshot."""

    def __init__(self, checkout, head):
        self._checkout, self._head = checkout, head

    @classmethod
    async def start(cls, world):
        checkout = checkout_of((await world.start("a", follow=False)).db)
        return cls(checkout, await checkout.head())

    async def add(self, history, first, last):
        chains = [chain(history, round) for round in range(first, last + 1)]
        await extend_trail(self._checkout.client, self._checkout.store_id, Stretch.ending_at(last, chains))

    async def says(self, history, round, snapshot_round):
        def at(history, round):
            return replace(self._head.position, round=round, chain=chain(history, round))

        index = replace(self._head.index, snapshots=[SnapshotRef("", at("a", snapshot_round), 0.0)])
        return await is_on_trail(self._checkout.client, replace(self._head, index=index), at(history, round))


@virtual
async def test_the_trail_of_a_history_that_was_rolled_back_vouches_for_nobody():
    with World() as world:
        trail = await Trail.start(world)
        await trail.add("b", 0, 9)
        assert await trail.says("b", 5, snapshot_round=9) is None
        await trail.add("a", 3, 9)
        assert [await trail.says(history, 5, snapshot_round=9) for history in "ab"] == [True, False]


@virtual
async def test_the_trail_says_nothing_of_rounds_before_it_or_past_what_head_names():
    with World() as world:
        trail = await Trail.start(world)
        await trail.add("a", 3, 9)
        assert [await trail.says("a", round, snapshot_round=6) for round in (2, 3, 6, 7)] == [None, True, True, None]


@pytest.mark.parametrize("trunk, branch", ["ab", "ba"])
@virtual
async def test_a_history_that_parts_from_another_takes_nothing_from_it_and_shares_its_past(trunk, branch):
    with World() as world:
        trail = await Trail.start(world)
        await trail.add(trunk, 0, 9)
        chains = [chain(trunk if round <= 4 else branch, round) for round in range(3, 10)]
        await extend_trail(trail._checkout.client, trail._checkout.store_id, Stretch.ending_at(9, chains))
        asked = (trunk, 1), (branch, 1), ("a", 6), ("b", 6)
        assert [await trail.says(*each, snapshot_round=9) for each in asked] == [True, False, True, False]


@pytest.mark.parametrize("damage", ["on the way", "in the bucket"])
@virtual
async def test_a_trail_is_started_again_only_if_the_bucket_really_holds_a_damaged_one(damage):
    with World() as world:
        trail = await Trail.start(world)
        await trail.add("a", 0, 4)
        if damage == "on the way":
            world.bucket.inject("html_200", "GET", TRAIL, count=1)
        else:
            world.bucket.write(TRAIL, b"junk")
        await trail.add("a", 4, 9)
        assert await trail.says("a", 2, snapshot_round=9) is (True if damage == "on the way" else None)
        assert await trail.says("a", 6, snapshot_round=9)
