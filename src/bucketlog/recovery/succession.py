"""For a recovery at another place: finds everywhere that the store has been, and closes those places."""

from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, Deadline, Retry
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Conflict, Unavailable
from bucketlog.places.departures import Departure, last_round_at, places_before
from bucketlog.places.whereabouts import listed_name, original_of
from bucketlog.protocol import names
from bucketlog.protocol.places import Forward, Handover, Home, closed_head, forward_in
from bucketlog.protocol.position import Position
from bucketlog.recovery.head_status import HeadStatus, examine, forward_between, is_same_address, leads_to, replace_head
from bucketlog.recovery.noted_home import remembered_home
from bucketlog.recovery.waivers import Waivers
from bucketlog.stored_log.end_marks import mark_end, read_end_mark
from bucketlog.stored_log.recovery_claims import claim

# Given a client of a place, its `head` at the survey, and the one that is about to be replaced.
Replacing = Callable[[BucketClient, HeadStatus, HeadStatus], Awaitable[object]]
# Given a client of a place that is closed, its `head` at the survey, and the forwarding address.
AfterClosing = Callable[[BucketClient, HeadStatus, bytes], Awaitable[object]]


class Place(Struct, eq=False):
    """One look at a place that holds this store, or what is left of it."""

    server: BucketClient  # of any place there
    url: str
    found: HeadStatus
    copy_of: Home | None = None
    is_over_its_original: bool = False  # a backup was copied back, so the store's checkouts look here
    awaited_after: int = -1  # the newest round of a forwarding address that leads here: even a copy may then open
    leads_on: bool = False  # its own forwarding address leads to a place that has been looked at
    unread: Unavailable | None = None  # why its `head`, which is listed, could not be read
    number: int = 0  # of its next recovery

    def client(self) -> BucketClient:
        return self.server.at(self.url)

    @property
    def address(self) -> tuple[str, str]:
        return self.url, self.server.bucket.endpoint

    def onward(self, forward: Forward) -> tuple[str, str]:
        """The URL and endpoint to which that forwarding address leads from here."""
        return forward.url, self.server.bucket.endpoint if forward.endpoint is None else forward.endpoint

    @property
    def is_live(self) -> bool:
        """It takes writes, so to a recovery it is healthy or has been rolled back."""
        return bool(self.found.head and not self.copy_of)

    @property
    def must_be_closed(self) -> bool:
        """A forwarding address that serves is kept: its move may yet finish first, and it holds the last `head`."""
        if forward := self.found.forward:
            return self.awaited_after > forward.round or not self.leads_on
        return self.awaited_after >= 0 or not self.copy_of or self.is_over_its_original


async def look_at(
    client: BucketClient, server: BucketClient, folder: Path, waivers: Waivers, remembered: Home | None = None
) -> Place:
    """`remembered` stands in for the home that a lost `head` named."""
    found = await examine(client)
    if (number := await next_number(client, waivers)) > 1:
        found = await examine(client)  # the last recovery may have landed since, and be taking writes
    home = found.home or (None if found.forward else remembered)
    return Place(server, client.bucket.url, found, original_of(client.bucket, home, folder), number=number)


async def next_number(client: BucketClient, waivers: Waivers) -> int:
    """If it is taken after all, the recovery's claim fails."""
    number = 1
    while True:
        try:
            if not await client.listed(names.recovery_claim(number)):
                return number
        except Unavailable as error:
            await client.listed(names.HEAD)  # which raises in an outage
            waivers.do_without(client, names.recovery_claim(number), error)
        number += 1


class Predecessors:
    """The places that forwarding addresses and copies' homes lead to, from a checkout's own and from the new one.

    It asks only the two servers that the user has named.
    """

    def __init__(self, checkout: Checkout, origin: BucketClient, to: BucketClient, waivers: Waivers) -> None:
        self._checkout = checkout
        self._waivers = waivers
        self._origin = origin  # of the checkout's own place, wherever its client has been sent since
        self._to = to
        self._servers = {client.bucket.endpoint: client for client in (to, origin)}
        self._seen: dict[tuple[str, str], Place | None] = {}  # by URL and endpoint
        self._former: set[tuple[str, str]] = set()  # that have been looked at
        self._remembered = remembered_home(checkout)
        self.places: list[Place] = []  # other than the new one
        self.unchecked: list[str] = []  # where the store may still be live, and why that is not known
        self.unread: list[str] = []  # those of them that gave no answer
        self._unanswered: list[tuple[str, str]] = []  # the URL and endpoint of those, and of any that were not asked
        self.left_unread: list[str] = []  # places that the store has left, and that gave no answer
        self.gone_on: list[str] = []  # live places that it once left, and that have made later rounds
        self.has_met_target = False

    async def visit(self, target: Place) -> None:
        own = self._origin.bucket
        self._seen[target.url, self._to.bucket.endpoint] = target
        self.has_met_target = is_same_address(own, self._to.bucket)
        if not self.has_met_target:
            await self._visit(own.url, own.endpoint, remembered=self._remembered)
        place = self._seen[own.url, own.endpoint]
        if place and not (place.found.head or place.found.forward or self._remembered):
            self.unchecked.append(f"the original, if {own.url} was a copy (this checkout never noted which it was)")
        if place and place.found.forward and (home := original_of(own, self._remembered, self._checkout.folder)):
            await self._visit_home(home)  # a forwarding address may have been copied to another server
        await self._go_on_from(target)
        await self.visit_reopened()

    async def check_home_of(self, backup: Place) -> None:
        """The checkout may not know that place. It gives no commits and is not closed, since it may be a rehearsal."""
        onward = Predecessors(self._checkout, self._origin, self._to, self._waivers)
        onward._seen = dict.fromkeys(self._seen)
        await onward._go_on_from(backup)
        live = [f"{place.url} (which the backup leads to)" for place in onward.places if place.is_live]
        self.unchecked += live + onward.unchecked

    async def visit_reopened(self) -> bool:
        """False if the local copy names no more such places than when this was last called."""
        for address in (addresses := await self.reopened()):
            await self._visit(*address)
        return bool(addresses)

    async def reopened(self) -> list[tuple[str, str]]:
        """The URL and endpoint of each place that the store has left, and that has been rolled back and takes writes.

        Each is looked at once.
        """
        return [(url, name) for name, server in self._servers.items() for url in await self._reopened_on(server)]

    async def _reopened_on(self, server: BucketClient) -> list[str]:
        own, to, endpoint = self._origin.bucket, self._to.bucket, server.bucket.endpoint
        met = [each for each in self._seen if self.has_met_target or each != (to.url, to.endpoint)]
        known = [url for url, at in [(own.url, own.endpoint), *met] if at == endpoint]
        urls = places_before(self._checkout.local.view(), self._checkout.folder, known, self._names_of(server))
        leading_here = places_before(self._checkout.local.view(), self._checkout.folder, known, set())
        found: list[str] = []
        for url in urls:
            if (url, endpoint) not in (*self._seen, *self._former):
                self._former.add((url, endpoint))
                try:
                    place = await self._look_at(url, server)
                    is_ours, forward = place.found.store_id == self._checkout.store_id, place.found.forward
                    if (head := place.found.head) and place.is_live and is_ours:
                        is_as_left = head.position.round <= last_round_at(self._checkout.local.view(), url)
                        (found if is_as_left else self.gone_on).append(url)
                    # A checkout that followed several moves at once noted only the first place.
                    leads_here = is_ours and url in leading_here
                    if leads_here and forward and forward.endpoint is None and forward.url not in (*urls, *known):
                        urls.append(forward.url)
                        leading_here.append(forward.url)
                except Unavailable:  # its bucket may be long gone
                    self.left_unread.append(url)
        return found

    async def _look_at(self, url: str, server: BucketClient, remembered: Home | None = None) -> Place:
        """It is no copy if it takes writes under any name of its server, though not under the one in use."""
        async with aclosing(server.at(url)) as client:
            place = await look_at(client, server, self._checkout.folder, self._waivers, remembered)
        if (home := place.found.home) and home.is_live_at(url) and any(map(home.lists, self._names_of(server))):
            place.copy_of = None
        if (home := place.copy_of) and home.url == url:
            place.is_over_its_original = any(map(home.lists, self._names_of(server)))
        return place

    def _names_of(self, server: BucketClient) -> set[str]:
        homes = filter(None, [self._remembered, *(place.found.home for place in self.places)])
        there = [home for home in homes if listed_name(server.bucket, home, self._checkout.folder) is not None]
        return {server.bucket.endpoint, *(name for home in there for name in home.endpoints)}

    async def _visit(self, url: str, endpoint: str, after: int = -1, remembered: Home | None = None) -> None:
        if (url, endpoint) in self._seen:
            if place := self._seen[url, endpoint]:
                place.awaited_after = max(place.awaited_after, after)
                self.has_met_target |= place not in self.places
            return
        self._seen[url, endpoint] = None
        if (server := self._servers.get(endpoint)) is None:
            self.unchecked.append(f"{url} on {endpoint or 'AWS'} (another server)")
            self._unanswered.append((url, endpoint))
            return
        try:
            place = await self._look_at(url, server, remembered)
        except Unavailable as error:
            self.unchecked.append(f"{url} ({error.problem})")
            self.unread.append(url)
            self._unanswered.append((url, endpoint))
            with suppress(Unavailable):  # if only `head` has rotted, the other objects still hold commits
                async with aclosing(server.at(url)) as client:
                    if entry := await client.listed(names.HEAD):
                        self.places.append(Place(server, url, HeadStatus(entry.etag), unread=error))
            return
        if place.found.store_id in (None, self._checkout.store_id):
            self._seen[url, endpoint], place.awaited_after = place, after
            self.places.append(place)
            await self._go_on_from(place)
        elif after < 0:  # or the place that leads here is closed in its stead
            self.unchecked.append(f"wherever it went from {url} (another store is there now)")

    async def _go_on_from(self, place: Place) -> None:
        if place.found.is_damaged_forward(self._checkout.store_id):
            self.unchecked.append(f"wherever it went from {place.url} (the forwarding address there is damaged)")
        elif forward := place.found.forward:
            onward = place.onward(forward)
            await self._visit(*onward, after=forward.round)
            place.leads_on = self._seen[onward] is not None
        elif home := place.copy_of:
            async with aclosing(place.client()) as client:
                ours = original_of(client.bucket, self._remembered, self._checkout.folder)
            # The copy's list of endpoints may be older.
            await self._visit_home(ours if ours and (ours.url, ours.id) == (home.url, home.id) else home)

    async def _visit_home(self, home: Home) -> None:
        buckets = self._origin.bucket, self._to.bucket
        reached = (it.endpoint for it in buckets if listed_name(it, home, self._checkout.folder) is not None)
        await self._visit(home.url, next(reached, home.endpoints[0]))

    @property
    def to_close(self) -> list[Place]:
        return [place for place in self.places if place.must_be_closed]

    def open_homes(self) -> list[Home]:
        """Every other place at which the store may take writes, as far as anything has shown."""
        own, to, remembered = self._origin.bucket, self._to.bucket, self._remembered
        addresses = [place.address for place in self.to_close if not place.unread] + self._unanswered
        if (own.url, own.endpoint) in self._unanswered and remembered:  # which says whether that is only a copy
            addresses.remove((own.url, own.endpoint))
            addresses.append((remembered.url, remembered.endpoints[0]))
        known = [home for home in (*(place.found.home for place in self.places), remembered) if home]
        homes = [
            next((home for home in known if home.url == url and home.lists(endpoint)), Home(url, endpoint, 0))
            for url, endpoint in addresses
        ]
        others = (home for home in homes if not (home.url == to.url and home.lists(to.endpoint)))
        return list(dict.fromkeys(replace(home, is_backup=False) for home in others))

    def departures(self, held: Position, round: int) -> list[Departure]:
        """Of every place that is closed, or will be by a recovery that starts at that round."""
        new = {place: forward_between(place.server.bucket, self._to.bucket, round) for place in self.to_close}
        forwards = ((place, new.get(place) or place.found.forward) for place in self.places)
        return [Departure.of(at.url, forward, held, self._names_of(at.server)) for at, forward in forwards if forward]

    async def close(
        self,
        place: Place,
        held: Position,
        round: int,
        before_replacing: Replacing,
        after_closing: AfterClosing,
        fences: Sequence[Fence],
    ) -> None:
        """Give it a forwarding address."""
        async with aclosing(place.client()) as old:
            forward = forward_between(old.bucket, self._to.bucket, round)
            body, found = closed_head(self._checkout.store_id, forward, Handover()), place.found
            retry, deadline = Retry(old.env), Deadline(old.env, old.patience_s)
            reviewed = None
            while found.body != body:
                if reviewed != found.replaces:
                    await before_replacing(old, place.found, found)
                if await replace_head(old, reviewed := found.replaces, body, fences):
                    break
                if not deadline.left_s():
                    raise old.unavailable(f"close {place.url}")
                await retry.pause()
                if (found := await examine(old)).body != body and not is_same_state(place.found, found):
                    raise Conflict(f"Someone else has just moved or recovered {place.url}, so nothing was recovered.")
            await self._finish_closing(old, place, found if found.head else place.found, held, body, after_closing)

    async def finish_closings(self, held: Position, after_closing: AfterClosing) -> None:
        """Of the places that an earlier try has closed, which may have died just afterwards."""
        for place in self.places:
            if (forward := place.found.forward) and forward.round >= held.round and not place.must_be_closed:
                async with aclosing(place.client()) as old:
                    address = closed_head(held.store_id, forward, Handover())
                    await self._finish_closing(old, place, place.found, held, address, after_closing)

    async def _finish_closing(
        self, old: BucketClient, place: Place, last: HeadStatus, held: Position, address: bytes, then: AfterClosing
    ) -> None:
        await self._yield_to_rival(old, place, await mark_ends(old, held, last, address, self._waivers))
        owner = address
        with self._waivers.needing(old, names.recovery_claim(place.number)):
            owner = await claim(old, place.number, address)
        if not forward_in(owner):
            raise Conflict(f"Someone else has just recovered {place.url}, so nothing was recovered.")
        await self._yield_to_rival(old, place, owner)
        # So that nobody recovers the store there if `head` is lost.
        await old.create(names.new_object("heads", held, old.env.random), address)
        await then(old, place.found, address)

    async def _yield_to_rival(self, old: BucketClient, place: Place, mark: bytes) -> None:
        """Its maker may open the place that an end mark leads to, even if the forwarding address was lost."""
        forward = forward_in(mark)
        if mark and not forward and not (forward := (await examine(old)).forward):
            raise Conflict(f"Someone else has just recovered {place.url}, so nothing was recovered.")
        if forward and place.onward(forward) not in self._seen:
            await self._withdraw_address(old, mark)
            raise Conflict(
                f"A move or recovery to {forward.url} had closed {place.url} first, so nothing was recovered. "
                f"Join the store there. If it is not live there, run `bucketlog recover --to {forward.url}`."
            )

    async def _withdraw_address(self, old: BucketClient, mark: bytes) -> None:
        """Or checkouts would wait for a place that never opens."""
        found = await examine(old)
        is_ours = found.forward and leads_to(old.bucket, found.forward, self._to.bucket)
        if is_ours and (await examine(self._to)).is_backup:
            await old.swap(names.HEAD, mark, found.replaces)


async def mark_ends(client: BucketClient, held: Position, replaced: HeadStatus, mark: bytes, waivers: Waivers) -> bytes:
    """A `head` that was lost was probably at the local copy's round. Gives any other mark that follows that round."""
    others: dict[Position, bytes] = {}
    for last in dict.fromkeys([held, replaced.head.position if replaced.head else held]):
        with waivers.needing(client, names.spare_after(last)):
            if await mark_end(client, last, mark):
                others[last] = await read_end_mark(client, last)
    return others.get(held, b"")


def is_same_state(before: HeadStatus, now: HeadStatus) -> bool:
    """Whether nothing but ordinary writes, or damage, can have come between."""

    def state(found: HeadStatus) -> object:
        return found.forward, found.is_backup, found.home, found.head and found.head.position.lineage

    return now.store_id is None or state(before) == state(now)
