"""What a large write must take in between its preparation and its round, and what may hold a write back."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from bucketlog import HistoryGone, InvalidInput
from bucketlog.api.database import checkout_of
from bucketlog.protocol import documents, names
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.frames import Draft
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.proposals import Proposal, decode_posts
from bucketlog.tuning import Tuning
from bucketlog.writer.call.large import LargeCommit, Overtaken
from bucketlog.writer.round.right_of_way import Claimed, RightOfWay
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

SMALL_IS_LARGE = Tuning(large_keys=5)


@virtual
async def test_a_large_prefix_takes_in_what_was_written_while_it_was_prepared():
    with World(tuning=SMALL_IS_LARGE) as world:
        a, b = await world.start("a", follow=False), await world.start("b", max_staleness=0)
        await a.db.commit(put={f"p/{n}": n for n in range(20)})
        upload = world.bucket.inject("hold_reply", "PUT", client="a", count=1, when=lambda key: "/attachments/" in key)
        deleting = a.spawn(a.db.commit(delete_prefix=["p/"], put={"p/0": "kept"}, add={"p/1": 5}))
        await upload.reached()
        await b.db.commit(delete=["p/2", "p/3"], put={"p/new": 1, "q": 1})
        upload.release()
        saved = await deleting
        assert (saved.deleted, saved.totals) == (19, {"p/1": 5})
        assert {record.key: record.value async for record in b.db.scan()} == {"p/0": "kept", "p/1": 5, "q": 1}
        await b.db.verify()


@virtual
async def test_a_prefix_with_more_records_than_a_commit_may_hold_is_refused(monkeypatch):
    with World(tuning=SMALL_IS_LARGE) as world:
        a = await world.start("a")
        await a.db.commit(put={f"p/{n}": n for n in range(20)})
        monkeypatch.setattr(documents, "MAX_COMMIT_RECORDS", 19)
        with pytest.raises(InvalidInput):
            await a.db.commit(delete_prefix=["p/"])
        assert (await a.db.scan()).count() == 20


@pytest.mark.parametrize("trouble", ["collected", "another history"])
@virtual
async def test_a_large_write_that_cannot_follow_the_log_must_be_prepared_again(trouble):
    with World() as world:
        view = checkout_of((await world.start("a")).db).local.view()
        other = replace(view.position, chain=bytes(len(view.position.chain)))
        frame = Draft(other.lineage, other.commit, other.digest).frame(other, other.time)

        async def rounds(after, through):
            if trouble == "collected":
                raise HistoryGone("It is gone.")
            yield [frame]

        async def changes_in(frame):
            return frame.changes({})

        log = SimpleNamespace(rounds=rounds, changes_in=changes_in)
        with pytest.raises(Overtaken):
            await LargeCommit(view.position, judgement=None).advance(log, frame.position(other.store_id))
        assert not RecentRounds(view.position).leads_to(frame)


@virtual
async def test_a_post_too_large_for_the_bell_is_named_in_it_and_still_summons():
    with World() as world:
        near, far = await world.start("near"), await world.start("far", follow=False)
        world.bucket.distances_s["far"] = 0.3

        async def write_for_ever():
            while True:
                await near.db.put("near", 1)

        near.spawn(write_for_ever())
        world.bucket.inject("empty_page", "LIST")
        await far.db.put("k", "x" * 40_000)
        [ring] = decode_posts(checkout_of(far.db).store_id, world.bucket.read(names.BELL))
        assert ring.entries == [] and world.bucket.count("PUT", ring.key) == 1


def test_a_write_gives_way_once_and_only_to_a_live_claim_on_its_keys():
    right_of_way = RightOfWay()
    inside, outside = (Proposal(key.encode() * 16, 0, b"", "", build_request({key: 1})) for key in "bz")
    cancellation = Proposal(bytes(16), 0, b"", "", None)

    def passing(until, now):
        state = SimpleNamespace(scan=lambda *_: [(b"", msgspec.json.encode(Claimed(b"a", b"c", until)), 1)])
        return right_of_way.passing([inside, outside, cancellation], state, now)

    assert passing(5, now=6) == passing(1000, now=6) == [inside, outside, cancellation]
    assert passing(10, now=6) == [outside, cancellation]
    assert passing(15, now=11) == [inside, outside, cancellation]
