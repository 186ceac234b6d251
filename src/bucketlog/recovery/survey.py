"""The first half of a recovery, and all of a dry run: is one needed, and which commits can it keep?

It reads every place that the store has been, and brings the local copy as far as their remains lead. Its only write
stops a store whose last recovery turns out to lack a commit.
"""

import asyncio
import math
from contextlib import aclosing, nullcontext, suppress

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.bucket.interface import CREATE
from bucketlog.checkout import Checkout
from bucketlog.errors import Conflict, Diverged, NotLive, Unavailable
from bucketlog.history import setting
from bucketlog.history.erasures import erased_through
from bucketlog.places.failovers import retiring
from bucketlog.places.residence import not_home
from bucketlog.places.whereabouts import listed_name, original_of, recall_whereabouts
from bucketlog.protocol import divergence, names
from bucketlog.protocol.encoding import FORMAT_VERSION
from bucketlog.protocol.head import Head
from bucketlog.protocol.mirroring import Mirroring
from bucketlog.protocol.places import STOP_NOTICE, Forward, Home, forward_in, is_end_mark, show_endpoint
from bucketlog.recovery.erased import Dropped, Purge, plan_purge, rounds_below
from bucketlog.recovery.head_status import (
    HeadStatus,
    contradiction_of,
    examine,
    guess_at_head,
    is_same_address,
    occupied,
)
from bucketlog.recovery.left_out import LeftOut
from bucketlog.recovery.lineages import best_index
from bucketlog.recovery.noted_home import remembered_home
from bucketlog.recovery.old_heads import last_replaced_head, may_hide_a_lost_head
from bucketlog.recovery.salvage import Salvage
from bucketlog.recovery.second_names import may_be_live
from bucketlog.recovery.succession import Place, Predecessors, look_at, next_number
from bucketlog.recovery.targets import require_unused, was_going_to
from bucketlog.recovery.waivers import Unread, Waivers, options_for, unread
from bucketlog.resets.noted_lineages import noted_in
from bucketlog.snapshots.reports import Recovery, spell_span
from bucketlog.stored_log.end_marks import LATE_SPARE_WAIT_S, is_overtaken, overtaken_notice
from bucketlog.stored_log.put_back import predates_a_collection
from bucketlog.stored_log.spares import is_emptied, spare_of

_SET_ASIDE = (
    " Nothing proves that the bucket has this checkout's commits, up to {}, so its records are SET ASIDE in"
    " .bucketlog/kept."
)


class RecoveryOvertaken(Conflict):
    """A recovery's `head` lacked a write, and has been replaced with a stop notice."""


class RecoverySurvey:
    """Call `here` or `elsewhere` once. Its attributes then say what the recovery must keep, close and delete."""

    def __init__(
        self, checkout: Checkout, origin: BucketClient, to: BucketClient | None, waivers: Waivers, dry_run: bool
    ) -> None:
        self._checkout = checkout
        self._client = checkout.client
        self._origin = origin
        self.is_elsewhere = to is not None
        self._target_url = (to or origin).bucket.url
        self.is_target_new = False  # the store neither is there nor was going there
        self.waivers = waivers
        self.number = 0  # that the recovery must claim at its place
        self.predecessors = Predecessors(checkout, origin, to or origin, waivers)
        self._surveyed: list[Place] = []
        self.to_close: list[Place] = []
        self.salvage = Salvage(checkout, waivers)
        self._began_at = checkout.position
        self.left_out = LeftOut(checkout, self.salvage)
        self.held = checkout.position  # from before the next look at a place: other processes may advance the copy
        self._findings: list[str] = []
        # An older format's writers may not wait for their spares, and then meet no end mark.
        self.was_old_format = not ((status := checkout.local.status()) and status.origins)
        self.history_round = status.history_round if status else 0
        self.purge: Purge | None = None
        self._on_erasures = ""  # for the report
        self.on_outputs = ""  # likewise
        self._is_dry_run = dry_run
        self.old_heads: dict[tuple[str, str], bytes] = {}  # by URL and endpoint: the version that the survey read
        self.emptied: set[tuple[str, str]] = set()  # by URL and endpoint: places that have a `head` and little else

    async def here(self) -> HeadStatus:
        bucket, remembered = self._client.bucket, remembered_home(self._checkout)
        place = await self._look_here(remembered)
        found, self.number = place.found, place.number
        if found.forward:
            advice = (
                f"`bucketlog sync` follows it. If it is lost there, run `bucketlog recover --to {found.forward.url}`."
            )
            raise NotLive(f"The store has moved to {found.forward.url}, so nothing was changed", advice=advice)
        if found.is_damaged_forward(self._checkout.store_id):
            raise _damaged_forward(bucket.url)
        if place.copy_of and found.store_id in (None, self._checkout.store_id):
            raise not_home(bucket, place.copy_of)
        if not (found.head or remembered):
            raise NotLive(
                f"This checkout never noted whether {bucket.url} is the store or a copy, so nothing was changed",
                advice=f"Recover in another checkout. If it is the store, add `--to {bucket.url} --force --failover`.",
            )
        if found.head:
            await self.require_unhealthy(found.head)
            self._require_own_home()
        await self._require_former_places_closed()
        await self._take([place])
        self._require_still_listed()
        await self._require_former_places_closed()  # the commits that it took may name more
        self._require_not_left([place])
        await self._plan_purge(place)
        return found

    async def _require_former_places_closed(self) -> None:
        if reopened := await self.predecessors.reopened():
            raise NotLive(
                f"The store had left {reopened[0][0]}, which takes writes again, so nothing was changed",
                advice=f"Add `--to {self._client.bucket.url}`, which closes it.",
            )
        self._require_former_places_read()

    def _require_still_listed(self) -> None:
        """The copy may hold a commit that removed the checkout's endpoint."""
        bucket, folder, home = self._origin.bucket, self._checkout.folder, remembered_home(self._checkout)
        was_listed = (known := recall_whereabouts(folder)) and known.is_home and known.endpoint == bucket.endpoint
        if was_listed and home and listed_name(bucket, home, folder) is None:
            raise not_home(bucket, replace(home, url=bucket.url))  # the checkout's client may be elsewhere

    async def _look_here(self, remembered: Home | None) -> Place:
        client = self._client
        try:
            return await look_at(client, self._origin, self._checkout.folder, self.waivers, remembered)
        except Unread:
            raise
        except Unavailable as error:
            if (guess := await guess_at_head(client)) is None:
                raise
            self.waivers.do_without(client, names.HEAD, error)
        number = await next_number(client, self.waivers)
        return Place(self._origin, client.bucket.url, guess, self.original_of(remembered), number=number)

    async def elsewhere(self, to: BucketClient, backup: Place | None) -> HeadStatus:
        """It leaves the checkout's client at the new place. `backup` gives no commits: it may be a rehearsal's."""
        checkout, earlier, is_own = self._checkout, self.predecessors, is_same_address(self._origin.bucket, to.bucket)
        target = await look_at(to, to, checkout.folder, self.waivers, remembered_home(checkout) if is_own else None)
        found, self.number = target.found, target.number
        if found.store_id not in (None, checkout.store_id):
            raise occupied(to.bucket, "another store")
        force = self.waivers.force
        await earlier.visit(target)
        is_home = is_own and not (found.forward or target.copy_of)
        self.is_target_new = not (is_home or await was_going_to(target, earlier.places, self.held.round))
        if self.is_target_new:
            await require_unused(to, target, checkout.store_id)
        await self._take(sources := await self._sources(target))
        while not force and await earlier.visit_reopened():  # the commits that it took may name more
            await self._take(sources := await self._sources(target))
        if backup and backup.found.head and backup.address not in [place.address for place in sources]:
            await self._judge_head(backup, backup.found.head, sources)
            if self.left_out.commit is not None and not force:  # one of those commits may be a move
                await earlier.check_home_of(backup)
                if earlier.unchecked:
                    raise may_be_live(earlier.unchecked)
        if not force:
            self._require_former_places_read()
            self._require_still_listed()
        self._require_not_left([target] if force else sources)
        await self._client.move_to(to.bucket)
        self.to_close = [] if force else earlier.to_close
        self._findings.append(f"The store starts again at {to.bucket.url}.")
        self._findings += [f"{place.url} is closed, and given a forwarding address." for place in self.to_close]
        if mirror := Mirroring.of(self._checkout.local.view()).url:
            self._findings.append(f"It will not use the mirror {mirror}.")
        await self._plan_purge(target)
        if force:
            self._findings += self._on_forcing(to)
            self._findings += [f"Commits that only the unread head of {url} holds are LOST." for url in earlier.unread]
            if not is_own and to.bucket.endpoint == self._origin.bucket.endpoint:
                self._findings.append("This checkout goes to the new one.")
        return found

    def _on_forcing(self, to: BucketClient) -> list[str]:
        if not self.waivers.is_failover:
            return ["It is a REHEARSAL: the original is NOT checked or closed, and this store can never retire it."]
        commands = (retiring(home, to.bucket.endpoint) for home in self.predecessors.open_homes())
        warning = "Its old place is NOT checked or closed: if it takes a write, two stores are live."
        return [warning, *(f"Close it with `{command}`." for command in commands)]

    async def _sources(self, target: Place) -> list[Place]:
        """The places to take commits from. Raises if the store may be sound at one."""
        earlier, force = self.predecessors, self.waivers.force
        sources = []
        for place in *earlier.places, target:
            with suppress(Conflict, NotLive) if force and place is not target else nullcontext():
                if place.found.head and place.is_live:
                    await self._go_to(place)
                    await self.require_unhealthy(place.found.head)
                    if not (force and place is target):
                        self._require_own_home()
                sources.append(place)
            if place not in sources and (head := place.found.head) and head.position.commit > self.held.commit:
                self._findings.append(
                    f"{place.url} is live at commit {head.position.commit}, and NO commit is taken from it."
                )
        if earlier.unchecked and not force:
            raise may_be_live(earlier.unchecked)
        if not force:
            self._require_former_places_read()
        self._require_heads_read(sources)
        return sources

    async def stop_if_overtaken(self, head: Head) -> None:
        """A swap cannot tell that `head` came back, took a write, and was lost again."""
        client = self._client
        if not await is_overtaken(client, head):
            return
        if self._is_dry_run:
            raise NotLive(
                f"The last recovery of {client.bucket.url} lacks a write that came while it ran",
                advice="Run `bucketlog recover`, which finds it.",
            )
        found = await examine(client)
        if found.head and found.head.position == head.position:
            await client.swap(names.HEAD, await overtaken_notice(client, head), found.replaces)
        raise RecoveryOvertaken(late_write_message(client.bucket.url))

    async def _plan_purge(self, target: Place) -> None:
        """The client must be at that place."""
        client, held, forward, view = self._client, self.held, target.found.forward, self._checkout.local.view()
        if not (erased := erased_through(view)):
            return
        rounds, copy, lineages = await rounds_below(client, math.inf), target.found.head, noted_in(view)
        # A move back has dealt with what the store left there before a recovery, which may be of another history.
        recovered = max((each.fork.round for each in lineages if each.fork and each.cause == "recover"), default=-1)
        first = forward.round + 1 if forward and recovered >= forward.round else 0
        purge = plan_purge(Dropped(erased, lineages=lineages), rounds, copy, held.round, target.found.round, first)
        if purge and self.left_out.commit is None:
            self.purge = purge
            self._on_erasures = (
                " The store may have erased values that this place still holds, so its older objects are deleted."
            )
            rounds = {key: round for key, round in rounds.items() if not purge.takes(round)}
            copy = copy if purge.first_round else None
        if plan_purge(Dropped(erased), rounds, copy, held.round, target.found.round, 0):
            self._on_erasures += (
                " Objects there may hold ERASED values, which stay until `bucketlog gc --keep-history 0` is run."
            )

    @property
    def is_at_a_former_home(self) -> bool:
        """Whether the store may have taken writes at the recovery's place."""
        return not self.is_elsewhere or self.predecessors.has_met_target

    @property
    def due_purge(self) -> Purge | None:
        """None once commits are left out, since the older objects may be their last copy."""
        return self.purge if self.left_out.commit is None else None

    def original_of(self, home: Home | None) -> Home | None:
        return original_of(self._client.bucket, home, self._checkout.folder)

    def history_s(self) -> float:
        return setting.last_known(self._checkout.local.view(), best_index(self.salvage.indexes, self.held))

    def _trouble_at(self, found: HeadStatus, url: str) -> str:
        if any(url == emptied for emptied, _ in self.emptied):
            return f"The objects of {url} have been deleted, all but its head."
        if found.head is None:
            return f"The head of {url} is {'missing' if found.is_missing else 'damaged'}."
        return f"{url} was rolled back, and is now at commit {found.head.position.commit}."

    async def require_none_reopened(self) -> None:
        """If a place takes writes again, commits that the survey missed may be live, and must not be discarded."""
        for place in self._surveyed:
            if not (place.is_live or place.unread):
                async with aclosing(place.client()) as client:
                    if (await look_at(client, place.server, self._checkout.folder, self.waivers)).is_live:
                        raise Conflict(f"{place.url} takes writes again, so nothing was recovered.")

    def require_nothing_lost(self) -> None:
        if self.waivers.plan:
            self.waivers.require_planned(self._effects())
        elif not self.waivers.discard:
            self.left_out.refuse()

    def _effects(self) -> tuple[str, ...]:
        purges = [f"delete the older objects at {self._client.bucket.url}"] if self.purge else []
        aside = [f"set aside this checkout's records at commit {at.commit}"] if (at := self.salvage.set_aside) else []
        return *self.left_out.effects, *aside, *(f"close {place.url}" for place in self.to_close), *purges

    def report(self, found: HeadStatus) -> Recovery:
        held, abandoned = self.held, self.left_out.commit
        salvaged, aside = held.commit - self._began_at.commit, self.salvage.set_aside
        findings = self._findings if self.is_elsewhere else [self._trouble_at(found, self._client.bucket.url)]
        finding = (
            " ".join(dict.fromkeys(findings))
            + self._on_erasures
            + self.on_outputs
            + self.left_out.warning
            + (_SET_ASIDE.format(aside.commit) if aside else "")
            + f" The store goes on from the records at commit {held.commit}"
            + (f", with {salvaged:,} commits that this checkout lacked and the bucket still held" if salvaged else "")
            + ". Writes that were saved after that are missing, so use the checkout that is furthest ahead."
            + " If such a write set a mirror, no erasure will reach that, so empty it yourself."
            + f" History starts again, and is kept for {spell_span(self.history_s())}."
            + f" Every lease ends, and none is granted for {self._checkout.env.tuning.max_ttl_s:g} s."
            + "".join(
                f" {url}, which it had left, did not answer: keep writers away."
                for url in self.predecessors.left_unread
            )
            + f" It goes on in format {FORMAT_VERSION}, which older releases cannot use." * self.was_old_format
        )
        return Recovery(finding, held.commit, salvaged, abandoned, 0, "", dry_run=True, effects=self._effects())

    async def _is_unsaved(self, place: Place, head: Head) -> bool:
        """Whether it adds only one round, with no spare, in place of one that the copy and the anchor have passed.

        Each writer of format 4 reads the anchor before it reports a round.
        """
        round, stated = head.position.round, self.salvage.stated_rounds.get(place.address, 0)
        if head.format < 4 or place.copy_of or not (head.frames and round < stated <= self.held.round):
            return False
        await self._go_to(place)
        if await self._client.listed(spare_of(head, last := head.frames[-1])):  # the anchor may have been restored
            return False
        await self.salvage.trace_back(round - 1, None)
        has = self.salvage.ancestry.has
        return bool(has(round - 1, last.previous)) and has(round, head.position.chain) is False

    async def _take(self, places: list[Place]) -> None:
        """Take whatever they hold past the local copy."""
        checkout, salvage, env = self._checkout, self.salvage, self._checkout.env
        self._surveyed = places
        settled_at = env.now() + LATE_SPARE_WAIT_S  # every `head` has been read
        heads = {place: head for place in places if (head := place.found.last_head)}
        replaced, unread_versions = await self._replaced_heads(places)
        may_lead_on = True
        while may_lead_on:  # one place's rounds may continue another's
            before, is_settled = checkout.position, self._is_dry_run or env.now() >= settled_at
            for place in places:
                await self._go_to(place)
                bodies = [place.found.body, replaced.get(place, b"")]
                await salvage.run(bodies, is_copy=bool(place.found.head and place.copy_of))
            may_lead_on = len(places) > 1 and checkout.position != before
            if not is_settled:
                await asyncio.sleep(settled_at - env.now())  # a later spare is reported only on another read of `head`
                may_lead_on = True
            elif may_lead_on:
                await self.require_none_reopened()  # whose writers would lead it on for ever
        if unread_versions and not self.was_old_format:
            logger.warning("The old versions of head could not be read. But this store waits for every write's spare.")
        elif unread_versions:
            raise unread_versions
        salvage.require_nothing_unread()
        held = self.held = checkout.position
        if salvage.ancestry.has(held.round, held.chain) is None:  # another process has moved the copy on
            salvage.ancestry.add(held, checkout.local.recent_frames())
        salvage.ancestry.add_forks(noted_in(checkout.local.view()))
        for place, head in heads.items():
            await self._judge_head(place, head, places)
        for place in places:
            if (round := self.left_out.oldest_in_doubt(held)) is not None:
                await self._go_to(place)
                await salvage.trace_back(round, place.found.last_head)
        await self.left_out.note_remains(held)
        for place in places:
            found = place.found
            is_new = found.replaces == CREATE and place is places[-1] and not self.predecessors.has_met_target
            if (found.store_id is None and not (is_new or place.unread)) or place.is_live:
                self._findings.append(self._trouble_at(found, place.url))
            salvage.highest_round = max(salvage.highest_round, found.round)
        for place in () if self._is_dry_run else places:  # for the trail, by which a checkout proves that it is behind
            if salvage.ancestry.leading_to(held).first_round > self.history_round:
                await self._go_to(place)
                await salvage.trace_back(self.history_round, place.found.last_head)

    async def _judge_head(self, place: Place, head: Head, places: list[Place]) -> None:
        witnesses = [each for each in self.predecessors.places if place.copy_of and each is not place]
        for witness in dict.fromkeys([*witnesses, *places]):
            if self.left_out.is_in_doubt(head, self.held):
                await self._go_to(witness)
                await self.salvage.trace_back(head.position.round, witness.found.last_head)
        if await self._is_unsaved(place, head):
            self.salvage.forget_head(place.url, head)
        else:
            await self.left_out.note_head(place.url, head, self.held)
        self.salvage.highest_commit = max(self.salvage.highest_commit, head.position.commit)

    async def _replaced_heads(self, places: list[Place]) -> tuple[dict[Place, bytes], Unread | None]:
        """The old version of `head` at each place that may have lost one, and why any could not be read."""
        replaced, failure = {}, None
        for place in places:
            if not place.copy_of and may_hide_a_lost_head(place.found, self._checkout.position):
                await self._go_to(place)
                try:
                    replaced[place] = await last_replaced_head(
                        self._client, self._checkout.store_id, self.history_round, self.waivers
                    )
                    self.old_heads[place.url, self._client.bucket.endpoint] = replaced[place]
                except Unread as error:
                    failure = error
        return replaced, failure

    def _require_heads_read(self, places: list[Place]) -> None:
        """`force` speaks for a place that is gone. One that lists its `head` may only be throttled."""
        status = self._checkout.local.status()
        for place in places:
            is_known, name = status and status.etag == place.found.replaces, f"{place.url}/{names.HEAD}"
            if place.unread and not (is_known or self.waivers.covers(name)):
                raise unread([name], place.unread) from place.unread

    def _require_former_places_read(self) -> None:
        """A rollback may have opened one again."""
        for url in self.predecessors.gone_on:
            raise NotLive(
                f"The store had left {url}, which takes writes again and has gone on since. It may be a healthy "
                "original that has moved back, a rehearsal, or a place that was rolled back, so nothing was changed",
                advice="If that is the real store, work there. To recover this one all the same, keep its writers "
                f"away from there, and use `recover --to {self._target_url} --force --failover`, which leaves that "
                "place alone.",
            )
        if silent := [url for url in self.predecessors.left_unread if not self.waivers.gives_up(url)]:
            raise NotLive(
                f"{' and '.join(silent)}, which the store had left, did not answer and may take writes again, "
                "so nothing was changed",
                advice=f"Try again. If no writer can use it any more, add {options_for(silent)}.",
            )

    def _require_not_left(self, places: list[Place]) -> None:
        """A copy of a forwarding address shows that the store went on elsewhere, whatever has become of `head`."""
        surveyed = [place.address for place in places]
        for place in places:
            left = None if place.found.forward else self.salvage.left_by.get(place.address)
            if left and left.round >= self.held.round and place.onward(left) not in surveyed:
                raise _damaged_forward(place.url, left)

    async def _go_to(self, place: Place) -> None:
        if self.is_elsewhere:
            await self._client.move_to(place.client().bucket)

    async def require_unhealthy(self, head: Head) -> None:
        client, held = self._client, self.held
        divergence.require_same_store(held.store_id, head.position)
        await self.stop_if_overtaken(head)
        if await is_emptied(client, head):
            self.emptied.add((client.bucket.url, client.bucket.endpoint))
            return
        try:
            divergence.require_not_ahead(held, head.position)
            await self._checkout.is_proven_prefix(held, head)
        except Diverged as error:
            if any(lineage.cause == "recover" and lineage.commit > held.commit for lineage in head.index.lineages):
                raise Conflict(f"The store has already been recovered from another checkout. {error}") from error
            return
        if (contradiction := await contradiction_of(client, head)) and not is_end_mark(contradiction):
            return
        if not contradiction and await predates_a_collection(client, head):
            return
        if forward := forward_in(contradiction):
            raise Conflict(
                f"The store has moved to {forward.url}, so nothing was changed. The head of {client.bucket.url} was "
                "put back, and any write there closes it again."
            )
        if contradiction.startswith(STOP_NOTICE):
            raise NotLive(
                f"The head of {self._client.bucket.url} was put back after a recovery had begun, so the next write "
                "will stop the store. Nothing was changed",
                advice="Try any write, which will fail, and then run `bucketlog recover` again.",
            )
        advice = "`bucketlog sync` brings this checkout up to date, and `bucketlog rewind` undoes commits."
        if self.is_elsewhere:
            advice = f"Use {self._client.bucket.url}, or run `bucketlog move` in a checkout of it."
        raise Conflict(f"The store is healthy at commit {head.position.commit}, so nothing was changed. {advice}")

    def _require_own_home(self) -> None:
        """A checkout of a rehearsal on another server is ahead of the store too, when its settings lead back there."""
        bucket = self._client.bucket
        if is_same_address(bucket, self._origin.bucket) and (home := self.original_of(remembered_home(self._checkout))):
            raise Conflict(
                f"This checkout last followed {home.url} on {home.shown_endpoints}, so it cannot show that "
                f"{bucket.url} on {bucket.endpoint or 'AWS'} was rolled back, and nothing was changed. "
                "Check the AWS settings, or recover in another checkout."
            )


def late_write_message(url: str) -> str:
    return (
        f"A write has reached {url} since this recovery began, so nothing was recovered. "
        "Run it again, and it keeps that write."
    )


def _damaged_forward(url: str, copy: Forward | None = None) -> NotLive:
    server = "" if copy is None or copy.endpoint is None else f" on {show_endpoint(copy.endpoint)}"
    return NotLive(
        f"The store has left {url}, whose forwarding address is damaged or gone, so nothing was changed",
        advice=f"`bucketlog join` {copy.url + server if copy else 'its new URL'}. If it is lost there too, run "
        "`recover --to URL --force --failover`.",
    )
