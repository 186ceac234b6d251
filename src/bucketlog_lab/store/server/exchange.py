"""The life of one request: the way in, the effect, and the way out, with the faults that can strike at each."""

import asyncio
import math
import time
from collections.abc import Container
from typing import Final

from msgspec.structs import replace

from bucketlog_lab.store.faults import (
    BODY_FAULTS,
    DEMANDED_HEADERS,
    ERROR_CODES,
    IGNORED_HEADERS,
    LOST_REPLIES,
    PAGE_SHARES,
    REFUSALS,
)
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.express import check_directory_rules
from bucketlog_lab.store.s3.messages import Reply, Request
from bucketlog_lab.store.s3.parsing import name_deleted_keys
from bucketlog_lab.store.s3.payload import verify_payload
from bucketlog_lab.store.s3.signature import authenticate
from bucketlog_lab.store.server.backends import Backend
from bucketlog_lab.store.server.connection import COPIED_BYTES, Connection, sleep_until
from bucketlog_lab.store.server.injector import READS, Armed, Injector
from bucketlog_lab.store.server.links import Wire
from bucketlog_lab.store.server.meter import Meter
from bucketlog_lab.store.settings import IS_LIKE_MINIO, site_of
from bucketlog_lab.store.stats import NO_REPLY

HASHED_ON_LOOP_BYTES: Final = 256 * 1024
HTML_TYPE: Final = "Content-Type: text/html\r\n"
HTML_PAGE: Final = b"<!DOCTYPE html><html><head><title>Proxy</title></head><body>Sign in to continue.</body></html>"


class Exchange:
    def __init__(
        self, request: Request, connection: Connection, backend: Backend, injector: Injector, meter: Meter
    ) -> None:
        self._request = request
        self._connection = connection
        self._backend = backend
        self._injector = injector
        self._meter = meter
        self._profile = injector.profile_of(request)
        self._bytes_per_s = self._profile.connection_bytes_per_s if self._profile else None
        self._faults: list[Armed] = []
        self._way_out_s = 0.0
        self._finishing_s = 0.0  # the store's own part of the way out
        self._handshake_bytes = 0
        self._wire_out: Wire | None = None
        self._effect_at = request.arrived_at

    async def run(self) -> None:
        request = self._request
        await self._check()
        await self._travel_in()
        self._faults = self._injector.aimed_at(request)
        if not self._faults:
            reply: Reply | None = await self._take_effect()
        else:
            reply = await self._take_effect_among_faults()
        if reply is not None:
            await self._deliver(reply)

    async def _travel_in(self) -> None:
        """Half of each latency comes before the effect, and the other half after it."""
        request, size = self._request, self._request.head_bytes + len(self._request.body)
        if self._profile:
            self._way_out_s = self._finishing_s = self._injector.latency_s(self._profile, request) / 2
            self._effect_at += size / self._profile.connection_bytes_per_s
        if route := self._injector.routes.get(site_of(request.client)):
            self._effect_at = max(self._effect_at, await route.up.carry(size, request.arrived_at))
            self._way_out_s += route.round_trip_s / 2
            self._wire_out = route.down
        if request.ordinal == 1:  # a connection that was opened ahead has had some of that time already
            handshakes_s = (route.round_trip_s if route else 0.0) + await self._tls_handshake_s()
            self._effect_at += max(0.0, self._connection.opened_at + handshakes_s - request.arrived_at)
        self._effect_at += self._way_out_s
        await sleep_until(self._effect_at)

    async def _tls_handshake_s(self) -> float:
        if not (tls := self._profile and self._profile.tls):
            return 0.0
        link, began_at = self._injector.settings.links.get(site_of(self._request.client)), self._request.arrived_at
        carried_at = await self._wire_out.carry(tls.bytes_out, began_at) if self._wire_out else began_at
        self._handshake_bytes = tls.bytes_out
        return carried_at - began_at + tls.seconds + (link.round_trip_s if link else 0.0)

    async def _check(self) -> None:
        request = self._request
        authenticate(request, self._injector.now())
        if not request.may_write and request.kind not in READS:
            raise S3Error("AccessDenied")
        if request.is_express:
            check_directory_rules(request)
        if len(request.body) > HASHED_ON_LOOP_BYTES:
            await asyncio.to_thread(verify_payload, request)
        elif request.kind not in READS:
            verify_payload(request)
        if request.kind == "DELETE" and request.method == "POST":
            name_deleted_keys(request)

    async def _take_effect(self) -> Reply:
        request, busy_keys = self._request, self._injector.busy_keys
        request.now, request.session_s = self._injector.date(), self._injector.settings.session_s
        reply = await self._backend.perform(request, is_limited=True)
        if self._profile and self._profile.overlaps_conflict and request.is_conditional_put():
            if reply.status == 200:
                busy_keys.occupy(request.path, self._effect_at + self._finishing_s)
            elif reply.status == 412:
                await sleep_until(self._effect_at + self._finishing_s)  # for the winner's worker to have said so
                if busy_keys.is_busy(request.path, self._effect_at - self._finishing_s):
                    return S3Error("ConditionalRequestConflict").reply()
        return reply

    async def _take_effect_among_faults(self) -> Reply | None:
        """None if the connection was given up without a reply."""
        request = self._request
        if latency := self._strike(("latency",)):
            await asyncio.sleep(latency.fault.seconds / 2)
            self._effect_at = time.monotonic()
            self._way_out_s += latency.fault.seconds / 2
        if hold := self._strike(("hold",)):
            await hold.hold()
        if refusal := self._strike(REFUSALS):
            return await self._refuse(refusal)
        if request.kind not in READS and (late := self._strike(("late_write",))):
            await self._abandon()
            await asyncio.sleep(late.fault.seconds)
            await self._take_effect()
            return None

        if code := self._unmet_demand() or await self._meet_rivals():
            return S3Error(code).reply()
        await self._weaken_request()
        reply = await self._take_effect()
        if reply.status == 304 and self._strike(("untagged_304",)):
            reply = Reply(304)
        if hold := self._strike(("hold_reply",)):
            await hold.hold()
        if lost := self._strike(LOST_REPLIES):
            reply.discard()
            return await self._refuse(lost)
        if reply.status == 404 and b"NoSuchKey" in reply.whole_body() and self._strike(("denied_if_missing",)):
            return S3Error("AccessDenied").reply()
        return reply

    def _unmet_demand(self) -> str | None:
        """The code of the error, if the PUT is not worded as this server wants."""
        if self._request.kind != "PUT":
            return None
        headers = self._request.headers
        for kind, (names, code) in DEMANDED_HEADERS.items():
            if not any(name in headers for name in names) and self._strike((kind,)):
                return code
        return "PreconditionFailed" if '"' in headers.get("if-match", "") and self._strike(("bare_if_match",)) else None

    async def _meet_rivals(self) -> str | None:
        """The code of the error, if the request's key is busy in this worker."""
        request = self._request
        for armed in self._faults:
            while armed.fault.kind == "stall_key" and request.path in armed.occupied:
                await asyncio.sleep(0.01)
        kinds = ("overlap", "stall_key") if request.is_conditional_put() else ("stall_key",)
        if request.kind != "PUT" or not (armed_now := self._strike(kinds)):
            return None
        rivals = armed_now.occupied.setdefault(request.path, [])
        rivals.append(request)
        await asyncio.sleep(armed_now.fault.seconds)
        if rivals[-1] is request:
            del armed_now.occupied[request.path]
        return "ConditionalRequestConflict" if len(rivals) > 1 else None

    async def _weaken_request(self) -> None:
        request = self._request
        is_swap = request.kind == "PUT" and "if-match" in request.headers
        if is_swap and (IS_LIKE_MINIO or any(armed.fault.kind == "match_missing" for armed in self._faults)):
            look = replace(request, method="HEAD", kind="HEAD", headers={}, body=b"")
            is_missing = (await self._backend.perform(look, is_limited=False)).status == 404
            if is_missing and (IS_LIKE_MINIO or self._strike(("match_missing",))):
                del request.headers["if-match"]
        for kind, header in IGNORED_HEADERS.items():
            if header in request.headers and self._strike((kind,)):
                del request.headers[header]
        if request.kind == "LIST" and (page := self._strike(PAGE_SHARES)):
            request.page_share = PAGE_SHARES[page.fault.kind]

    async def _refuse(self, armed: Armed) -> Reply | None:
        match armed.fault.kind:
            case "html_200":
                return Reply(200, HTML_TYPE, HTML_PAGE)
            case "html_404":
                return Reply(404, HTML_TYPE, HTML_PAGE)
            case "applied_500":
                return S3Error("InternalError").reply()
            case "outage" | "lost_reply":
                await self._abandon()
            case "hang" | "hang_reply":
                await self._abandon(after_s=armed.fault.seconds or None)
            case kind:
                return S3Error(ERROR_CODES[kind]).reply()
        return None

    async def _abandon(self, after_s: float | None = 0) -> None:
        self._meter.count(self._request, NO_REPLY, 0)
        if after_s != 0:
            await self._connection.wait_until_closed(after_s)
        self._connection.reset()

    async def _deliver(self, reply: Reply) -> None:
        if self._request.method == "HEAD":
            reply.body = b""
        damage = self._strike(BODY_FAULTS) if self._faults and reply.status < 300 and reply.body else None
        if damage:
            self._damage(reply, damage)
        listing_s = reply.listed_keys * self._profile.listed_key_s if self._profile else 0.0
        reply.latency_s = 2 * self._way_out_s + listing_s
        if self._profile:
            self._way_out_s += listing_s
            if not damage and len(reply.body) <= COPIED_BYTES:
                self._way_out_s += len(reply.body) / self._profile.connection_bytes_per_s
                self._bytes_per_s = None
        if self._way_out_s:
            # The store's own work, such as the sync, is part of the latency drawn and not added to it.
            await sleep_until(self._effect_at + self._way_out_s)
        if is_last := self._profile and self._request.ordinal >= (self._profile.requests_a_connection or math.inf):
            reply.headers += "Connection: close\r\n"
        size = self._handshake_bytes + len(self._connection.head_of(reply)) + len(reply.body)
        self._meter.count(self._request, reply.status, size)
        await self._connection.send(reply, self._bytes_per_s, self._wire_out)
        if is_last or (damage and damage.fault.kind == "cut_body"):
            self._connection.close()

    def _damage(self, reply: Reply, armed: Armed) -> None:
        if armed.fault.kind == "drip_body":
            self._bytes_per_s = armed.fault.per_second
            return
        body = reply.whole_body()
        middle = len(body) // 2
        if armed.fault.kind == "cut_body":
            reply.body, reply.announced_bytes = body[:middle], len(body)
        else:
            reply.body = body[:middle] + bytes([body[middle] ^ 1]) + body[middle + 1 :]

    def _strike(self, kinds: Container[str]) -> Armed | None:
        return self._injector.strike(self._faults, kinds, self._request)
