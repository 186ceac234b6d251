"""A narrow checkout posts its writes, and takes their verdicts from answers. Time here is virtual."""

import asyncio
from contextlib import suppress

import pytest
from support.narrow_stores import OTHERS, OWN, busy_store, copy_round, is_on, regrow_and_stall_a_restore
from support.waiting import until_async

from bucketlog import Conflict, Diverged, OutcomeUnknown, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.protocol.polling import Polling
from bucketlog.writer.inbox.answers import AnswerFetcher
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual


@virtual
async def test_it_writes_reads_its_writes_and_hears_of_conflicts_without_widening():
    async with busy_store() as store:
        node = await store.laptop(max_staleness=None)
        db, round, link = node.db, copy_round(node), store.link(node)

        async def work():
            first = await db.put(f"{OWN}x", 1)
            assert (await db.get(f"{OWN}x")).version == first.commit
            await db.put(f"{OWN}x", 2, if_version=first.commit)
            with pytest.raises(Conflict):
                await db.put(f"{OWN}x", 3, if_version=first.commit)
            await asyncio.gather(*(db.add(f"{OTHERS}n", 1) for _ in range(10)))
            assert [(await db.get(key)).value for key in (f"{OWN}x", f"{OTHERS}n")] == [2, 10]

        await node.run(work())
        assert is_on(node) and copy_round(node) == round and link.carried_bytes < 40_000
        assert not any(sent[1:4] == (node.name, "PUT", names.HEAD) for sent in store.bucket.requests)


@virtual
async def test_a_peaks_answers_do_not_wait_for_later_rounds(monkeypatch):
    monkeypatch.setattr("bucketlog.writer.inbox.answers._MOST_UPLOADS", 2)
    async with busy_store() as store:
        nodes = await asyncio.gather(*(store.laptop(f"laptop{number}") for number in range(6)))
        await store.commit(put={f"{OWN}n": 0})
        uploads = store.bucket.inject("hold", "PUT", names.ANSWERS)
        puts = [node.spawn(node.db.add(f"{OWN}n", 1)) for node in nodes]
        while (await store.call(store.full.db.get(f"{OWN}n"))).value != len(nodes):
            await asyncio.sleep(0.05)
        swaps = store.bucket.inject("hold", "PUT", names.HEAD)
        await swaps.reached()
        assert len(uploads.held) == 2
        store.bucket.heal(uploads)
        await asyncio.gather(*puts)
        assert sum(key.startswith(names.ANSWERS) for key in store.bucket.objects) == len(nodes)
        store.bucket.heal(swaps)


@virtual
async def test_in_a_large_fleet_it_asks_for_its_answer_before_it_posts_again():
    async with busy_store(bucket=VirtualBucket(profile="s3")) as store:
        count = Polling(None, 5000, 10_000, store.bucket.time(), 5400)
        await store.call(checkout_of(store.full.db).update(lambda view: count.replacing(view, "count")))
        node, began_at = await store.laptop(), true_time()
        for number in range(10):
            await node.run(node.db.put(f"{OWN}x", number))
        posts = [it for it in store.bucket.requests if it[1:3] == (node.name, "PUT") and names.first_id_of_post(it.key)]
        assert is_on(node) and len(posts) <= 11 and true_time() - began_at < 10 * 0.75


@virtual
async def test_a_steady_writer_becomes_narrow():
    async with busy_store() as store:
        node = await store.laptop()
        await node.run(node.db.jobs.list())
        for number in range(10):
            await node.run(node.db.put(f"{OWN}x", number))
            await asyncio.sleep(1)
        assert is_on(node)


@virtual
async def test_two_steady_writers_of_one_checkout_do_not_keep_each_other_wide():
    async with busy_store() as store:
        store.world.machine("laptop").with_cache()
        store.bucket.distances_s["laptop"] = 0.2  # or it may be made the deputy, which follows the whole log
        node = await store.laptop()
        nodes = node, await store.second_process(node)

        async def keep_adding(db):
            while True:
                await db.add(f"{OWN}n", 1)
                await asyncio.sleep(0.1)

        for each in nodes:
            each.spawn(keep_adding(each.db))
        await node.run(node.db.jobs.list())
        await asyncio.sleep(22)
        round = copy_round(node)
        await asyncio.sleep(5)
        assert copy_round(node) == round
        await store.require_right(node)


@virtual
async def test_a_short_command_writes_without_widening_its_checkout():
    async with busy_store() as store:
        node = await store.laptop(max_staleness=None)
        command, round = await store.second_process(node, follow=False), copy_round(node)
        saved = await command.run(command.db.put(f"{OWN}x", 1))
        await command.run(command.db.close())
        assert (await node.run(node.db.get(f"{OWN}x"))).version == saved.commit
        assert is_on(node) and copy_round(node) == round


@pytest.mark.parametrize("lost", ["posts", "answers"])
@virtual
async def test_an_add_lands_once_and_it_stays_narrow_while_rounds_keep_coming(lost):
    async with busy_store() as store:
        node = await store.laptop()
        round = copy_round(node)
        if lost == "posts":
            fault = store.bucket.inject("internal", "PUT", client=node.name)
        else:
            fault = store.bucket.inject("missing", "GET", names.ANSWERS, client=node.name)
        adding = node.spawn(node.db.add(f"{OWN}n", 1))
        await asyncio.sleep(8)
        store.bucket.heal(fault)
        await adding
        await asyncio.sleep(3)
        assert (await store.call(store.full.db.get(f"{OWN}n"))).value == 1
        assert is_on(node) and copy_round(node) == round


@virtual
async def test_an_add_whose_answer_never_comes_is_found_in_the_log():
    async with busy_store(window_rounds=64) as store:
        node = await store.laptop()
        store.bucket.inject("missing", "GET", names.ANSWERS, client=node.name)
        await node.run(node.db.add(f"{OWN}n", 1))
        await asyncio.sleep(3)
        assert (await store.call(store.full.db.get(f"{OWN}n"))).value == 1


@virtual
async def test_a_write_that_cannot_be_posted_in_time_is_cancelled_without_widening():
    async with busy_store() as store:
        node = await store.laptop(timeout=10)
        round, fault = copy_round(node), store.bucket.inject("internal", "PUT", client=node.name)
        writing = node.spawn(node.db.put(f"{OWN}x", 1))
        await asyncio.sleep(8.1)
        store.bucket.heal(fault)
        with pytest.raises(Unavailable):
            await writing
        assert not (await store.call(store.full.db.get(f"{OWN}x"))).exists and copy_round(node) == round


@pytest.mark.parametrize("quiet_s", [0, 20], ids=["the combiner has died", "there is none"])
@virtual
async def test_it_widens_and_swaps_if_the_log_stands_still(quiet_s):
    async with busy_store() as store:
        node = await store.laptop()
        await store.stop_writing()
        await asyncio.sleep(quiet_s)
        for each in store.writers:
            each.crash()
        assert is_on(node)
        saved = await node.run(node.db.put(f"{OWN}x", 1))
        assert (await node.run(node.db.get(f"{OWN}x"))).version == saved.commit


@virtual
async def test_in_a_large_fleet_it_waits_out_a_change_of_combiner():
    async with busy_store() as store:
        node, checkout = await store.laptop(), checkout_of(store.full.db)
        count = Polling(budget=1000, machines=1500, checkouts=1500, counted_at=store.bucket.time())
        await store.call(checkout.update(lambda view: count.replacing(view, "count the fleet")))
        await asyncio.sleep(4)
        round = copy_round(node)
        for each in store.writers:
            each.pause()
        writing = node.spawn(node.db.put(f"{OWN}x", 1))
        await asyncio.sleep(5)
        for each in store.writers:
            each.resume()
        await writing
        assert is_on(node) and copy_round(node) == round


@virtual
async def test_a_far_one_goes_on_writing_once_its_combiner_is_overdue(monkeypatch):
    monkeypatch.setattr("bucketlog.writer.policy.machine._NARROW_LOOK_S", 3.0)  # so that it is overdue before any look
    async with busy_store() as store:
        store.bucket.distances_s["laptop"] = 0.2
        node, checkout = await store.laptop(), checkout_of(store.full.db)
        count = Polling(budget=1000, machines=1500, checkouts=1500, counted_at=store.bucket.time())
        await store.call(checkout.update(lambda view: count.replacing(view, "count the fleet")))
        await asyncio.sleep(4)
        for each in store.writers:
            each.pause()
        writing = node.spawn(node.db.put(f"{OWN}x", 1))
        for _ in range(20):  # each shows that the log stands still
            await node.run(node.db.sync())
        for each in store.writers:
            each.resume()
        await writing
        assert is_on(node)


async def lose_a_write_that_it_never_showed(store, node, regrown_s):
    """It leaves the node paused."""
    await node.run(node.db.sync())
    polls = store.bucket.inject("missing", "GET", names.HEAD, client=node.name)
    backup, twins = dict(store.bucket.objects), [each.machine.clone(f"{each.name}2") for each in store.writers]
    await node.run(node.db.put(f"{OWN}lost", 1))
    node.pause()
    for each in store.writers:
        each.crash()
    store.bucket.objects = backup
    store.writers = [await store.world.start(each.name) for each in twins]
    if regrown_s:
        store.start_writing()
    await asyncio.sleep(regrown_s)
    store.bucket.heal(polls)


@pytest.mark.parametrize("regrown_s", [0, 3])
@virtual
async def test_it_answers_no_read_once_the_bucket_has_lost_a_write_that_it_never_showed(regrown_s):
    async with busy_store(section_keep_s=20) as store:
        node = await store.laptop(max_staleness=None)
        await lose_a_write_that_it_never_showed(store, node, regrown_s)
        node.resume()
        for _ in range(2):
            with pytest.raises(Diverged, match="has lost a write"):
                await node.run(node.db.get(f"{OWN}lost"))
            await asyncio.sleep(1)


@pytest.mark.parametrize("answered", [1, 2])
@pytest.mark.parametrize("regrown_s", [0, 3])
@virtual
async def test_a_section_that_lacks_its_write_confirms_nothing_even_if_the_next_request_fails(regrown_s, answered):
    async with busy_store(section_keep_s=20) as store:
        node = await store.laptop(max_staleness=None)
        await lose_a_write_that_it_never_showed(store, node, regrown_s)
        command = await store.second_process(node, max_staleness=None, follow=False)
        shown = command.db.position
        store.bucket.inject("internal", "GET", names.HEAD, client=command.name, skip=answered, count=1)
        with pytest.raises(Diverged, match="has lost a write"):
            await command.run(command.db.get(f"{OWN}lost"))
        assert command.db.position == shown


@virtual
async def test_a_conflict_comes_at_once_when_the_write_has_had_to_bring_the_copy_up_to_date():
    async with busy_store(layer_log_bytes=30_000) as store:
        node = await store.laptop(max_staleness=None)
        outage = store.bucket.inject("outage", "GET", client=node.name)
        await asyncio.sleep(20)
        store.bucket.heal(outage)
        began_at = true_time()
        with pytest.raises(Conflict):
            await node.run(node.db.put(f"{OWN}1", 1, if_version=0))
        assert true_time() - began_at < 3


@virtual
async def test_a_checkout_that_is_closed_just_after_a_write_can_be_read_offline():
    async with busy_store(quickest_poll_s=2, busy_poll_s=2) as store:
        node = await store.laptop(max_staleness=None)
        await node.run(node.db.sync())
        saved = await node.run(node.db.put(f"{OWN}x", 1))
        await node.run(node.db.close())
        store.bucket.inject("outage")
        command = await store.second_process(node, max_staleness=None, follow=False)
        assert (await command.run(command.db.get(f"{OWN}x"))).version == saved.commit


@virtual
async def test_another_process_does_not_write_past_a_saved_write_that_the_bucket_has_lost():
    async with busy_store(section_keep_s=20) as store:
        node = await store.laptop(max_staleness=None)
        other = await store.second_process(node, max_staleness=None, timeout=5)
        await other.run(other.db.sync())
        polls = store.bucket.inject("missing", "GET", names.HEAD, client=other.name)
        await lose_a_write_that_it_never_showed(store, node, regrown_s=1)
        with suppress(Unavailable, OutcomeUnknown):
            await other.run(other.db.put(f"{OWN}next", 1))
        store.bucket.heal(polls)
        with pytest.raises(Diverged, match="has lost a write"):
            await other.run(other.db.get(f"{OWN}lost"))
        await (full := store.writers[0]).run(full.db.sync())
        assert not (await full.run(full.db.get(f"{OWN}next"))).exists


@virtual
async def test_the_answer_to_an_earlier_post_does_not_hide_that_the_bucket_has_lost_a_saved_write():
    async with busy_store(section_keep_s=20) as store:
        node = await store.laptop(max_staleness=None)
        other = await store.second_process(node, max_staleness=None, timeout=5)
        await other.run(other.db.sync())
        polls = store.bucket.inject("missing", "GET", names.HEAD, client=other.name)
        post = store.bucket.inject("hold", "PUT", client=other.name)
        writing = other.spawn(other.db.put(f"{OWN}next", 1))
        await lose_a_write_that_it_never_showed(store, node, regrown_s=1)
        store.bucket.heal(post)
        with suppress(OutcomeUnknown):
            await writing
        store.bucket.heal(polls)
        with pytest.raises(Diverged, match="has lost a write"):
            await other.run(other.db.get(f"{OWN}lost"))


@pytest.mark.parametrize("is_passed", [True, False], ids=["its round has been passed", "a later one is owed"])
@virtual
async def test_an_answer_from_before_a_rollback_is_not_believed_after_it(is_passed):
    async with busy_store(section_keep_s=20) as store:
        node = await store.laptop(max_staleness=None, timeout=20)
        other = await store.second_process(node, max_staleness=None)
        for each in node, other:
            await each.run(each.db.sync())
        polls = [store.bucket.inject("missing", "GET", names.HEAD, client=each.name) for each in (node, other)]
        backup, twins = dict(store.bucket.objects), [each.machine.clone(f"{each.name}2") for each in store.writers]
        answers = store.bucket.inject("missing", "GET", names.ANSWERS, client=node.name)
        writing = node.spawn(node.db.put(f"{OWN}lost", 1))
        await until_async(lambda: any(names.ANSWERS in key for key in store.bucket.objects), 5, 0.01)
        node.pause(), other.pause()
        for each in store.writers:
            each.crash()
        store.bucket.objects = backup | {key: it for key, it in store.bucket.objects.items() if names.ANSWERS in key}
        store.writers = [await store.world.start(each.name) for each in twins]
        store.start_writing()
        await asyncio.sleep(1.5)
        other.resume()
        await other.run(other.db.put(f"{OWN}next", 1))
        if is_passed:
            store.bucket.heal(polls[1])
            await other.run(other.db.sync())
        store.bucket.heal(answers)
        node.resume()
        await asyncio.sleep(1)
        store.bucket.heal()
        with suppress(OutcomeUnknown, Unavailable):
            saved = await writing
            assert (await node.run(node.db.get(f"{OWN}lost"))).version == saved.commit


@pytest.mark.parametrize("by_layer", [False, True])
@virtual
async def test_an_answer_that_comes_while_a_restore_passes_its_round_is_checked(by_layer):
    async with busy_store(section_keep_s=2, layer_log_bytes=30_000, inline_max_bytes=30_000) as store:
        node, bucket = await store.laptop(max_staleness=None, timeout=200), store.bucket
        await node.run(node.db.sync())
        polls = bucket.inject("missing", "GET", names.HEAD, client=node.name)
        backup, twins = dict(bucket.objects), [each.machine.clone(f"{each.name}2") for each in store.writers]
        answers = bucket.inject("missing", "GET", names.ANSWERS, client=node.name)
        writing = node.spawn(node.db.put(f"{OWN}lost", 1))
        await until_async(lambda: any(names.ANSWERS in key for key in bucket.objects), 5, 0.01)
        node.pause()
        bucket.heal(polls)
        bucket.inject("internal", "PUT", client=node.name)  # or the new log would take the write too
        await regrow_and_stall_a_restore(store, node, backup, twins, by_layer)
        bucket.heal(answers)
        await writing
        bucket.heal()
        await asyncio.sleep(5)
        with pytest.raises(Diverged, match="has lost a write"):
            await node.run(node.db.get(f"{OWN}lost"))


@pytest.mark.parametrize("by_layer", [False, True])
@virtual
async def test_rounds_that_a_neighbour_shows_while_a_restore_passes_them_are_checked(by_layer):
    async with busy_store(section_keep_s=2, layer_log_bytes=30_000, inline_max_bytes=30_000) as store:
        node, bucket = await store.laptop(max_staleness=None), store.bucket
        other = await store.second_process(node, max_staleness=None)
        await other.run(other.db.sync())
        follower = checkout_of(other.db).narrowing.follower()
        node.pause(), other.pause()
        backup, twins = dict(bucket.objects), [each.machine.clone(f"{each.name}2") for each in store.writers]
        await store.commit(put={f"{OWN}lost": 1})
        heard = await store.call(follower.reader.read(checkout_of(other.db).shown_position))
        bucket.inject("outage", client=other.name)
        await regrow_and_stall_a_restore(store, node, backup, twins, by_layer)
        other.resume()
        await other.run(follower._take(heard, heard.rounds))  # as if it had been stopped with that reply in hand
        assert (await other.run(other.db.get(f"{OWN}lost"))).exists
        other.crash()
        bucket.heal()
        await asyncio.sleep(5)
        with pytest.raises(Diverged):
            await node.run(node.db.get(f"{OWN}lost"))


@virtual
async def test_a_later_write_does_not_hide_a_lost_one_that_was_answered_just_as_thin_rounds_passed_it(monkeypatch):
    async with busy_store(section_keep_s=20) as store:
        node, bucket = await store.laptop(max_staleness=None, timeout=20), store.bucket
        other = await store.second_process(node, max_staleness=None, timeout=20)
        for each in node, other:
            await each.run(each.db.sync())
        polls = [bucket.inject("missing", "GET", names.HEAD, client=each.name) for each in (node, other)]
        backup, twins = dict(bucket.objects), [each.machine.clone(f"{each.name}2") for each in store.writers]
        local, take, in_hand = checkout_of(other.db)._local, AnswerFetcher._take, []
        monkeypatch.setattr(AnswerFetcher, "_take", lambda *args: in_hand.append(args))
        lost = node.spawn(node.db.put(f"{OWN}lost", 1))
        await until_async(lambda: in_hand, 5, 0.01)
        node.pause(), other.pause()
        for each in store.writers:
            each.crash()
        bucket.objects = backup
        store.writers = [await store.world.start(each.name) for each in twins]
        store.start_writing()
        await asyncio.sleep(1.5)
        other.resume()
        later = other.spawn(other.db.put(f"{OWN}next", 1))
        await until_async(lambda: in_hand[-1][0] is not in_hand[0][0], 5, 0.01)

        def append_thin(*args):
            take(*in_hand[0])
            is_done = type(local).append_thin(local, *args)
            take(*in_hand[-1])
            return is_done

        local.append_thin = append_thin
        bucket.heal(polls[1])
        await asyncio.wait([later])
        bucket.heal(), node.resume()
        await lost
        with pytest.raises(Diverged, match="has lost a write"):
            await other.run(other.db.get(f"{OWN}lost"))
