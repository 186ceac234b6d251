"""Takes a store from an older format to this one. At every step it is whole in one, and a second run finishes.

1. Wait until no lease is held, since an older release can save nothing afterwards.
2. Swap `head` for a new one, one commit further on. Older releases refuse it, and their swaps name another ETag.
   Just before, upload the object that stops their `recover`, and a spare of the rounds that only `head` has.
   That commit also corrects a digest that an older release spoilt.
3. Replace the heartbeats that older holders still have, so that their next renewal fails.
4. Note a history setting, former places and endpoints, and superseded objects among the records, for a recovery.
5. State in the anchor how far the log has come, since older releases may have collected spares, or stored none.
"""

import asyncio
import math
from collections.abc import Callable

from msgspec.structs import replace

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Action, Deadline, Retry, garbled
from bucketlog.bucket.interface import CREATE, WHATEVER, Fetched, Hint, Stored, Unknown
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, LeaseHeld, NotLive, Unavailable, Unfinished
from bucketlog.history import setting
from bucketlog.leases.grants import MAINTENANCE, Grant, describe, open_grants
from bucketlog.leases.heartbeat import outdating
from bucketlog.leases.watching.expiry import survey
from bucketlog.leases.watching.observations import Observations
from bucketlog.local.view import LocalView
from bucketlog.maintenance.floor import state_floor
from bucketlog.maintenance.older_moves import Moves, unrecorded_moves
from bucketlog.maintenance.repeated_keys import digest_error
from bucketlog.places.residence import new_home, not_home
from bucketlog.places.whereabouts import original_of
from bucketlog.protocol import names
from bucketlog.protocol.encoding import FORMAT_VERSION, NO_LINEAGE, Kind, pack, unwrap_first, wrap
from bucketlog.protocol.frames import Note
from bucketlog.protocol.head import Head
from bucketlog.protocol.places import Home
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import LONGEST_WAIT_MS, Request, new_id
from bucketlog.recovery import noted_home
from bucketlog.recovery.superseded import note_superseded
from bucketlog.stored_log.anchor import Reached, read_anchor
from bucketlog.stored_log.late_uploads import spare_unsealed
from bucketlog.stored_log.put_back import require_not_put_back
from bucketlog.tasks import run_each

_RACING_TIMEOUTS = 4  # losing races is no outage
_RACES_BEFORE_A_TURN = 2
_TURN_S = 5.0
_LOOK_EVERY_S = 1.0
_LONGEST_GAP_S = 5.0
_HEARTBEATS_AT_ONCE = 64


class Upgrader:
    def __init__(self, checkout: Checkout, is_vouched_for: bool) -> None:
        """`is_vouched_for` is the user's word that the endpoint is a name for the store's own server."""
        self._checkout = checkout
        self._is_vouched_for = is_vouched_for
        self._client = checkout.client
        self._env = checkout.env
        self._observations = Observations(checkout)
        self._looked_at = -math.inf  # when the last look began
        self._watched_since: dict[str, float] = {}  # by grant: with no gap in which its holder may have been cut off
        self._dead: set[str] = set()
        self._moves = Moves({}, {})
        self._digest_error = 0
        self._may_have_landed = self._is_guarded = False
        self.holders: list[Grant] = []  # at the last look

    async def look(self) -> Head:
        """It changes nothing in the store."""
        head = await self._checkout.head()
        if home := original_of(self._client.bucket, head.index.home, self._checkout.folder):
            await self._require_same_server(head, home)
        if head.format != FORMAT_VERSION:
            await self._survey()
        return head

    async def _require_same_server(self, head: Head, home: Home) -> None:
        """An older format takes no change of endpoints, so the upgrade must list this one."""
        bucket = self._client.bucket
        may_be_home = head.format < FORMAT_VERSION and home.is_live_at(bucket.url)
        if may_be_home and head.format < 3:  # its home has the anchor's date, as a clone's does
            may_be_home = (anchor := await self._client.listed(names.ANCHOR)) is not None and anchor.modified == home.id
        if not may_be_home:
            raise not_home(bucket, home)
        if not self._is_vouched_for:
            raise NotLive(
                f"The store was made on {home.shown_endpoints}, so this may be a clone, and nothing was upgraded",
                advice="Upgrade it there. If this is another name for that server, add --same-server.",
            )
        if await self._checkout.residence.is_home(home) is False:
            raise not_home(bucket, home)

    async def run(self, head: Head, force: bool, wait_s: float, on_wait: Callable[[list[Grant]], object]) -> Position:
        if head.index.home:
            self._moves = await unrecorded_moves(self._checkout, head.index.home)
        try:
            if head.format != FORMAT_VERSION:
                await self._checkout.require_write_access()
                await require_not_put_back(self._client, head)  # or a recovery could only discard the upgrade
                home = self._listing_own(head.index.home or await new_home(self._client))
                self._digest_error = await digest_error(self._checkout, head)
                left_s = self._env.wait(wait_s)
                while not await self._swap(home, force):
                    await self._wait_for_holders(left_s(), on_wait)
            at = await self._checkout.sync()
            grants = await self._checkout.read(open_grants, None)
            await run_each(grants, self._stop_renewals, _HEARTBEATS_AT_ONCE)
            head = await self._checkout.head()  # an older release may have changed its index during the wait
            await self._checkout.confirm(head)
            await self._checkout.update(lambda view: setting.mending(view, head.index.history_s), max_staleness_s=None)
            await self._checkout.update(self._recording_moves, max_staleness_s=None)
            await self._checkout.update(lambda view: noted_home.mending(view, head), max_staleness_s=None)
            await note_superseded(self._checkout, head)
            await self._state_older_floor(head)
        except Unavailable as error:
            if not self._may_have_landed:
                raise
            problem = f"The upgrade may have taken effect, but has not finished. {error.problem}"
            raise Unfinished(problem, advice="Run `bucketlog upgrade` again.") from error
        return at

    def _recording_moves(self, view: LocalView) -> Request | None:
        return self._moves.noting(view, self._checkout.folder)

    async def _state_older_floor(self, head: Head) -> None:
        stated = await read_anchor(self._client, head.position.store_id) or Reached()
        if stated.round < max(head.index.floor, head.index.opened_round):
            await require_not_put_back(self._client, head)  # an anchor that could not be read may state more
            await state_floor(self._checkout, head)

    def _holders_in(self, view: LocalView) -> list[Grant]:
        """Upkeep may be cut short at any time. Nobody is revoked, since older watchers could not read that."""
        return [
            grant
            for grant in open_grants(view)
            if grant.name != MAINTENANCE and not (grant.token in self._dead and self._is_still_watched(grant))
        ]

    def _is_still_watched(self, grant: Grant) -> bool:
        return self._env.now() - self._looked_at < max(grant.ttl_s / 3, _LONGEST_GAP_S)

    async def _survey(self) -> None:
        """No swap tests these deaths. So a heartbeat must stand for a TTL throughout which the bucket worked."""
        began_at = self._env.now()
        found = await survey(self._checkout, self._observations)
        since = self._watched_since
        self._watched_since = since = {
            grant.token: since.get(grant.token, began_at) if self._is_still_watched(grant) else self._env.now()
            for grant in found.grants
        }
        self._dead = {
            grant.token
            for grant in found.grants
            if began_at - max(since[grant.token], self._observations.of(grant).since) >= grant.ttl_s
        }
        self._looked_at = began_at
        self.holders = self._holders_in(found.view)

    async def _until_writes_work(self) -> None:
        """Holders cannot renew while they do not."""

        async def attempt() -> Stored | Unknown | None:
            reply = await self._client.bucket.put(
                names.SPOT_CHECK, b"probe", replaces=CREATE, timeout_s=REQUEST_TIMEOUT_S
            )
            return None if isinstance(reply, Unknown) and reply.hint is Hint.RACED else reply

        await self._client.until_answered(Action.WRITE, f"write to {self._client.bucket.url}", attempt, _LOOK_EVERY_S)

    async def _wait_for_holders(self, left_s: float, on_wait: Callable[[list[Grant]], object]) -> None:
        first, *others = self.holders
        if not left_s:
            raise LeaseHeld(
                f"{first.holder} (pid {first.pid}) still holds {describe(first.name)}"
                f"{f', and {len(others):,} more are held' * bool(others)}, so nothing was upgraded",
                advice="Stop the older runners and lock holders, or force the upgrade.",
            )
        on_wait(self.holders)
        await asyncio.sleep(min(_LOOK_EVERY_S, left_s))
        await self._until_writes_work()
        await self._survey()

    async def _swap(self, home: Home, force: bool) -> bool:
        """False if there are holders to wait for."""
        checkout, client, retry, lost_races = self._checkout, self._client, Retry(self._env), 0
        deadline = Deadline(self._env, checkout.timeout_s * _RACING_TIMEOUTS)
        while deadline.left_s():
            is_current = await checkout.poller.poll(whole=True)
            head, etag, view = checkout.health.head, checkout.health.etag, checkout.local.view()
            if not is_current or head is None or head.position != view.position:
                await retry.pause(longest_s=0.5)
                continue
            if head.format == FORMAT_VERSION:
                return True
            self.holders = self._holders_in(view)
            if self.holders and not force:
                return False
            if not self._is_guarded:
                await client.swap(names.UPGRADE_GUARD, wrap(Kind.SEGMENT, checkout.store_id, NO_LINEAGE, b""), CREATE)
                self._is_guarded = True
                continue
            if head.format > 1:  # which has spares, and a round with a successor is taken to own its spare
                await checkout.confirm(head)
            if head.unsealed():
                await spare_unsealed(client, head)
            note, id = Note(self._env.author(), f"upgrade to format {FORMAT_VERSION}"), self._new_id(head.position)
            index = replace(head.index, home=home)
            left = moves.writes if (moves := self._recording_moves(view)) else None
            time, tuning = client.clock.fine_time(), self._env.tuning
            body = head.then_noting(id, note, index, time, tuning, added=left, digest_error=self._digest_error).encode()
            reply = await client.bucket.put(names.HEAD, body, replaces=etag, timeout_s=REQUEST_TIMEOUT_S)
            self._may_have_landed |= isinstance(reply, Stored) or reply.hint is not Hint.UNSENT
            if isinstance(reply, Stored):
                return True
            if reply.hint is not Hint.RACED:
                client.note_failure("replace head", reply)
                await retry.pause(longest_s=0.5)
            elif (lost_races := lost_races + 1) % _RACES_BEFORE_A_TURN == 0:
                await self._ask_for_a_turn(head)
        if lost_races > _RACES_BEFORE_A_TURN:
            raise Unavailable("Older writers kept coming first: stop them, or upgrade from nearer the bucket.")
        raise client.unavailable(f"replace the head of {client.bucket.url}")

    def _listing_own(self, home: Home) -> Home:
        """An older release may have named the server by a profile, which is no address."""
        if home.lists(self._client.bucket.endpoint) or not self._is_vouched_for:
            return home
        others = [name for name in home.endpoints if not name.startswith("the server of profile ")]
        return home.listing([*others, self._client.bucket.endpoint])

    def _new_id(self, at: Position) -> bytes:
        return new_id(at.round, self._env.tuning.window_rounds, self._env.random)

    async def _ask_for_a_turn(self, head: Head) -> None:
        """Far from a busy store, a swap never wins a race."""
        at, turn_s = head.position, _TURN_S + 4 * self._client.latency_s
        id, expires = self._new_id(at), self._client.time() + turn_s
        turn_ms = round(1000 * turn_s)
        if head.format == 1:  # each is spelt out, since today's posts may differ
            post: object = id[-8:], expires, [], [], (id, at.round, at.chain, "", None), turn_ms
        else:
            post = id[-8:], expires, [(1, id, at.round, at.chain, min(LONGEST_WAIT_MS, turn_ms))]
        ring = wrap(Kind.POST, at.store_id, at.lineage, pack(post), head.format)
        await self._client.bucket.put(names.BELL, ring, replaces=WHATEVER, timeout_s=REQUEST_TIMEOUT_S)

    async def _stop_renewals(self, grant: Grant) -> None:
        """None of this format is replaced, so the mark never comes back after a watcher has begun to time it."""
        client, key, mark = self._client, grant.heartbeat, outdating(self._checkout.store_id, grant.heartbeat)

        async def attempt() -> Stored | Unknown | None:
            if isinstance(found := await client.get(key), Fetched):
                try:
                    if found.body == mark or unwrap_first(Kind.HEARTBEAT, found.body).version == FORMAT_VERSION:
                        return None
                except Corrupt as error:
                    return None if await client.is_stored(key, found) else garbled(key, error)
            elif found.hint not in (Hint.MISSING, Hint.DENIED):  # under a narrow policy, S3 denies a missing key
                return found
            replaces = found.etag if isinstance(found, Fetched) else CREATE
            return await client.bucket.put(key, mark, replaces=replaces, timeout_s=REQUEST_TIMEOUT_S)

        await client.until_answered(Action.WRITE, f"replace {key}", attempt)
