"""Renewals share the read of `head` that proves their place live, but never one that was sent before they asked."""

import asyncio
from unittest import mock

from bucketlog.supervisor.renewer.shared_reads import SharingSideLoop
from bucketlog_lab.simulation import virtual


class Place:
    """Each reply takes a second, and is its request's number."""

    requests = 0

    async def get(self, *_, **__):
        self.requests += 1
        return await asyncio.sleep(1, self.requests)


def asker():
    side = SharingSideLoop(mock.Mock(), b"store")
    return lambda place: asyncio.create_task(side.read_front(place, 10))


@virtual
async def test_a_read_serves_only_those_who_asked_that_place_before_it_was_sent():
    ask, place, other = asker(), Place(), Place()
    early = ask(place), ask(place), ask(other)
    while not place.requests:
        await asyncio.sleep(0)
    assert await asyncio.gather(*early, ask(place)) == [1, 1, 1, 2]
    assert other.requests == 1


@virtual
async def test_a_cancelled_read_neither_hangs_nor_cancels_those_that_share_it():
    ask, place = asker(), Place()
    for cancelled, reply in (1, 1), (0, None):
        reads = [ask(place) for _ in range(3)]
        await asyncio.sleep(0.5)
        reads[cancelled].cancel()
        assert await reads[2] == reply
