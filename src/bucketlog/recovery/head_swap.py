"""Puts a recovery's `head` in place of whatever stands there, keeping a copy of that, or withdraws its uploads."""

from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress

from msgspec.structs import replace

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, BucketClient, Deadline, Retry
from bucketlog.bucket.interface import CREATE, WHATEVER, Unknown
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Conflict, Diverged, Error, LeaseLost, NotLive, OutcomeUnknown, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.protocol.places import (
    recovering_notice,
    stop_notice,
)
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import LONGEST_WAIT_MS, Post, Turn, new_id
from bucketlog.recovery.head_status import HeadStatus, examine, keep_head, replace_head
from bucketlog.recovery.late_writes import LateWrites
from bucketlog.recovery.succession import is_same_state
from bucketlog.recovery.survey import RecoverySurvey
from bucketlog.recovery.waivers import NOTHING_RECOVERED
from bucketlog.snapshots.reports import Recovery
from bucketlog.snapshots.uploads import Uploaded

_LONGEST_PAUSE_S = 0.3
_RACES_BEFORE_A_TURN = 2
_TURN_S = 5.0


class HeadSwap:
    def __init__(self, checkout: Checkout, survey: RecoverySurvey, late: LateWrites) -> None:
        self._checkout, self._client, self._survey, self._late = checkout, checkout.client, survey, late
        self._kept_here: list[str] = []  # copies of each `head` that its own is to replace
        self._unanswered: list[Unknown] = []  # swaps that may yet land

    async def stop_if_emptied(self, found: HeadStatus) -> HeadStatus:
        """Only its lack of an anchor keeps writers from that `head`, and the recovery is about to store one."""
        client = self._client
        if (client.bucket.url, client.bucket.endpoint) not in self._survey.emptied:
            return found
        await self.before_replacing(client, found, found)
        notice = stop_notice(found.round, "outlived the other objects")
        await client.swap(names.HEAD, notice, found.replaces)
        if (found := await examine(client)).body != notice:
            raise changed_meanwhile(client)
        return found

    @asynccontextmanager
    async def withdrawn_if_refused(self, uploaded: Uploaded, surveyed: HeadStatus) -> AsyncIterator[None]:
        """Those objects may be named above every floor to come, where no collection or erasure would reach them."""
        self._kept_here.clear()  # a `head` that it has stopped already is nowhere else
        try:
            yield
        except (Conflict, Diverged, LeaseLost, NotLive):
            with suppress(Unavailable):
                found, own = await examine(self._client), names.lineage_of(uploaded.key)
                # After a forwarding address, this one may have landed, and been moved since.
                if not found.forward and (not self._unanswered or self._has_lost_race(own, surveyed, found)):
                    if found.head and found.head.index.history_round >= self._survey.held.round:
                        # They may have come after an erasure.
                        await self._client.delete([*self._kept_here, *self._late.spares])
                    await self._client.delete([uploaded.key, *(part.key for part in uploaded.manifest.parts)])
                    await self._client.delete([names.origin(own)])
            raise

    def _has_lost_race(self, own: bytes, surveyed: HeadStatus, found: HeadStatus) -> bool:
        """To another recovery. If its swap still landed, it would lack that one's writes, and must not be joined."""
        lineages = found.head.index.lineages if found.head and not is_same_state(surveyed, found) else []
        later = [each.id for each in lineages if each.cause == "recover" and each.commit > self._survey.held.commit]
        return bool(later) and own not in later

    async def run(
        self,
        found: HeadStatus,
        kept: str | None,
        new_head: Callable[[list[str] | None], Head],
        id: bytes,
        fences: Sequence[Fence],
    ) -> tuple[Recovery, Head]:
        client, first, notice = self._client, found, recovering_notice(id)
        deadline, retry = Deadline(client.env, self._checkout.timeout_s), Retry(client.env)
        is_hurried = False  # writers would replace `head` again during any other request

        async def send(replaces: str, body: bytes) -> str | None:
            try:
                return await replace_head(client, replaces, body, fences, None if body == notice else self._unanswered)
            except LeaseLost as error:
                if retry.failures:  # an earlier try may yet land
                    raise _unknown(id, error) from error
                raise

        while True:
            if found.body == notice:
                await self._late.require_none_after(client, found, self._survey.held)
                await self._late.require_no_new_rival(client)
            report, before = replace(self._survey.report(found), replaced_head=kept), found
            head = new_head(self._late.segments)
            if found.replaces == CREATE and self._survey.was_old_format:
                # A write may pass an end mark. So the swap names an object, which any write would have replaced.
                if etag := await send(CREATE, notice):
                    found = HeadStatus(etag, notice)
                    continue
            elif await send(found.replaces, head.encode()):
                if is_hurried:
                    with suppress(Unavailable):
                        report = replace(report, replaced_head=await keep_head(client, self._survey.held, found.body))
                return report, head
            if found.head and self._survey.left_out.commit is not None and retry.failures % _RACES_BEFORE_A_TURN:
                await _ask_for_a_turn(client, found.head.position)
            await retry.pause(longest_s=_LONGEST_PAUSE_S)
            with unknown_if_unavailable(id):
                found = await examine(client)
                if found.head and head.position.lineage in [lineage.id for lineage in found.head.index.lineages]:
                    return report, head
                if found.head and first.head and found.head.index.collected != first.head.index.collected:
                    await self._survey.require_unhealthy(found.head)
                    raise Conflict("A collection may have deleted this recovery's snapshot. Run it again.")
                goes_on = before.head and found.head and self._survey.left_out.goes_on_from(before.head, found.head)
                if found.body == notice:
                    before = found
                elif found.store_id is None and found.replaces != before.replaces and self._survey.was_old_format:
                    if before.replaces == CREATE:  # so only the notice was sent
                        raise changed_meanwhile(client)
                    raise Unavailable(f"Someone else has just changed {client.bucket.url}")
                if is_hurried := bool(goes_on and is_same_state(first, found)):
                    self.account_for(client, before, found)
                elif found.head and not self._survey.original_of(found.home):
                    await self._survey.require_unhealthy(found.head)
                elif not is_same_state(first, found):
                    raise changed_meanwhile(client)
                if not deadline.left_s():
                    raise client.unavailable("replace head")
                if found.replaces != before.replaces and not is_hurried:
                    kept = await self.before_replacing(client, first, found)

    async def before_replacing(self, client: BucketClient, surveyed: HeadStatus, found: HeadStatus) -> str | None:
        self.account_for(client, surveyed, found)
        if (key := await keep_head(client, self._survey.held, found.body)) and client is self._client:
            self._kept_here.append(key)
        return key

    def account_for(self, client: BucketClient, surveyed: HeadStatus, found: HeadStatus) -> None:
        if found.head:
            self._survey.left_out.note_new_head(client.bucket.url, found.head, surveyed.head, self._survey.held)
            self._survey.require_nothing_lost()


def changed_meanwhile(client: BucketClient) -> Conflict:
    return Conflict(f"Someone else has just changed {client.bucket.url}, so nothing was recovered.")


async def _ask_for_a_turn(client: BucketClient, at: Position) -> None:
    """Far from the writers of a rolled-back store, a swap never wins a race."""
    env, turn_s = client.env, _TURN_S + 4 * client.latency_s
    id = new_id(at.round, env.tuning.window_rounds, env.random)
    turn = Turn(id, at.round, at.chain, min(LONGEST_WAIT_MS, round(1000 * turn_s)))
    ring = Post(env.random.randbytes(8), client.time() + turn_s, [turn]).encode(at)
    await client.bucket.put(names.BELL, ring, replaces=WHATEVER, timeout_s=REQUEST_TIMEOUT_S)


@contextmanager
def unknown_if_unavailable(id: bytes, more_advice: str = "") -> Iterator[None]:
    try:
        yield
    except Unavailable as error:
        raise _unknown(id, error, more_advice) from error


def _unknown(id: bytes, cause: Error, more_advice: str = "") -> OutcomeUnknown:
    advice = "Run `bucketlog recover` again: it refuses if the store is healthy."
    reason = str(cause).removeprefix(NOTHING_RECOVERED)
    return OutcomeUnknown(f"The recovery may or may not be saved. {advice}{more_advice} {reason}", id.hex())
