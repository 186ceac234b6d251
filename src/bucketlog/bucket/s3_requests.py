"""The requests of `Bucket` over the S3 protocol, as both kinds of bucket send them."""

import binascii
import copy
import hashlib
import os
import re
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import AbstractContextManager
from functools import cached_property, partial
from typing import TYPE_CHECKING, TypeVar, cast
from urllib.parse import quote

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket import lifecycle, replies
from bucketlog.bucket.checksums import has_checksum_of
from bucketlog.bucket.credentials.keys import Credentials, Resolver
from bucketlog.bucket.http.connections import Pool, Reply
from bucketlog.bucket.http.dialer import Dialer
from bucketlog.bucket.interface import (
    CREATE,
    GENERAL_PURPOSE,
    WHATEVER,
    Deleted,
    Fetched,
    Hint,
    MaySend,
    NotModified,
    Page,
    Stored,
    Traffic,
    Unknown,
    Version,
)
from bucketlog.bucket.replication import REPLICATED, ReplicationGuard
from bucketlog.bucket.settings import (
    Endpoint,
    Settings,
    endpoint_variable,
    is_region,
    parse_location,
    proxy_for,
    server_name,
    with_absolute_paths,
)
from bucketlog.bucket.signing import signed_head
from bucketlog.bucket.timekeeping import BucketClock
from bucketlog.bucket.traits import TraitSource
from bucketlog.environment import Environment
from bucketlog.errors import InvalidInput

if TYPE_CHECKING:
    from xml.etree.ElementTree import Element

T = TypeVar("T")
Twin = TypeVar("Twin", bound="S3Requests")

MAX_KEY_BYTES = 1024
MAX_DELETE_KEYS = 1000
_HASH_IN_THREAD_BYTES = 1 << 20
_DETOUR_S = 300.0
_REPEATED_S = 10.0  # a quiet store's polls are all alike, and S3 takes a signature for 15 minutes
_VERSIONS_A_PAGE = 1000
_NOT_IN_XML = "[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]"
_ESCAPED_IN_XML = "[&<>\t\n\r]"


_Request = tuple[str, str | None, dict[str, str], dict[str, str], tuple[Settings, Credentials]]


class _Signed(Struct, frozen=True):
    request: _Request  # its method, key, query, headers and signer
    pool: Pool
    time: float
    key_path: str
    head: bytes


class S3Requests:
    """Belongs to one event loop. Constructing it checks the URL and the variables, and does no I/O.

    Trouble that takes I/O to find, such as having no credentials, is an `Unknown` from each request.
    The first PUT reads the place's `traits` beforehand, unless a checkout's note has given them.
    """

    capabilities = GENERAL_PURPOSE
    is_portable = True
    _service = "s3"  # in a signature
    _gets_head_start = True  # see `Dialer`

    def __init__(self, url: str, env: Environment, environ: Mapping[str, str] | None = None) -> None:
        self.location = parse_location(url)
        self.url = self.location.url
        self._env = env
        self._environ = with_absolute_paths(os.environ if environ is None else environ)
        endpoint_variable(self._environ)
        self._replication = ReplicationGuard(self._environ.get("BUCKETLOG_REPLICATION", ""))
        self._clock = BucketClock()
        self._resolver = Resolver(self.location.bucket, self._environ, env, self._signing_time)
        self._detour: tuple[Endpoint, float] | None = None  # where a 307 pointed, and until when
        self._pool: Pool | None = None
        self._last_read: _Signed | None = None
        self.traffic = Traffic()
        self.server = ""
        self.traits = TraitSource(self)

    @property
    def settings(self) -> Settings | None:
        """Known once a request has been sent."""
        return self._resolver.settings

    @property
    def keys(self) -> Credentials | None:
        """The newest that it or a twin has found."""
        return self._resolver.keys

    @property
    def keys_and_settings(self) -> object:
        return self.keys, self.settings

    def has_current_keys(self, printed: bytes = b"") -> bool:
        return self._resolver.has_current_keys(printed)

    def needing_keys_within(self, seconds: float) -> AbstractContextManager[None]:
        return self._resolver.login_wait.pausing_at_most(seconds)

    def address(self) -> str:
        return f"{self.settings and self.settings.endpoint} {self.url}"

    @cached_property
    def endpoint(self) -> str:
        return server_name(self._environ)

    def _copy_into(self, twin: Twin) -> Twin:
        twin._clock = copy.copy(self._clock)
        twin._resolver, twin._detour = self._resolver.twin(twin._signing_time), self._detour
        twin.traits.known = self.traits.known
        return twin

    async def get(
        self,
        key: str,
        *,
        timeout_s: float,
        unless_etag: str | None = None,
        start: int = 0,
        length: int | None = None,
        last: int = 0,
    ) -> Fetched | NotModified | Unknown:
        headers = {}
        if unless_etag and replies.ETAG.fullmatch(unless_etag):  # no version has any other ETag
            headers["if-none-match"] = unless_etag
        if min(start, length or 0, last) < 0:
            return Unknown(Hint.UNSENT, "a range cannot be negative")
        if start or length is not None:
            headers["range"] = f"bytes={start}-{'' if length is None else start + max(length, 1) - 1}"
        elif last:
            headers["range"] = f"bytes=-{last}"

        def read(reply: Reply) -> Fetched | NotModified | Unknown:
            if (refusal := self._replication.refusal_of(key, reply)) is not None:
                return refusal
            if isinstance(found := replies.read_get(reply, unless_etag, start, length, last), Fetched):
                self._replication.note_read(key, found.etag, reply)
            return found

        answer = await self._request("GET", key, {}, headers, b"", timeout_s, read)
        if isinstance(answer, NotModified):
            look = await self._look_for_mark(key, unless_etag or "", timeout_s)
            return answer if look is None else look
        return answer

    async def old_versions(self, key: str, *, timeout_s: float, after: str = "") -> Sequence[Version] | Unknown:
        from bucketlog.bucket.versions import read_versions

        query = {"encoding-type": "url", "prefix": self.location.prefix + key, "versions": ""}
        query["max-keys"] = str(_VERSIONS_A_PAGE)
        if after:
            query |= {"key-marker": query["prefix"], "version-id-marker": after}
        read = partial(read_versions, whole_key=query["prefix"])
        while not isinstance(page := await self._request("GET", None, query, {}, b"", timeout_s, read), Unknown):
            if after and after in [version.id for version in page.old]:
                return Unknown(Hint.FAILED, "the listing does not advance")
            if page.old or not page.markers:
                return page.old
            if query == (query := query | page.markers):
                return Unknown(Hint.FAILED, "the listing does not advance")
        if page.hint is not Hint.DENIED and page.code != "NotImplemented":
            return page
        setting = await self.configuration("versioning", "VersioningConfiguration", timeout_s=timeout_s)
        if isinstance(setting, Unknown):
            return [] if setting.code == page.code == "NotImplemented" else page
        return page if setting.findtext("Status") else []  # only a bucket that was never versioned has none

    async def get_version(self, key: str, id: str, *, timeout_s: float) -> Fetched | Unknown:
        read = partial(replies.read_get, unless_etag=None, start=0, length=None)
        return cast(Fetched | Unknown, await self._request("GET", key, {"versionId": id}, {}, b"", timeout_s, read))

    async def vouches_for(self, key: str, body: bytes, *, timeout_s: float, version: Version | None = None) -> bool:
        asking = {"x-amz-checksum-mode": "ENABLED"}  # a reply to a range has none
        query = {"versionId": version.id} if version else {}
        said = await self._request("GET", key, query, asking, b"", timeout_s, lambda reply: reply.headers)
        if isinstance(said, Unknown) or (version and said.get(b"etag") != version.etag.encode()):
            return False  # a proxy's page may come with a checksum of its own
        return await self._env.offload(partial(has_checksum_of, body, said))

    async def put(
        self, key: str, body: bytes, *, replaces: str, timeout_s: float, may_send: MaySend | None = None
    ) -> Stored | Unknown:
        if replaces not in (CREATE, WHATEVER) and not replies.ETAG.fullmatch(replaces):
            return Unknown(Hint.UNSENT, f"{replaces!r} is not an ETag")  # a server might skip such a condition
        traits = await self.traits.get(timeout_s)
        if isinstance(traits, Unknown):
            return traits
        look = None if replaces in (CREATE, WHATEVER) else await self._look_for_mark(key, replaces, timeout_s)
        if look is not None and (look.code == REPLICATED or not look.status):  # of other refusals, the PUT's says more
            return replace(look, hint=Hint.UNSENT)

        def read(reply: Reply) -> Stored | Unknown:
            if isinstance(stored := replies.read_put(reply), Stored):
                self._replication.note_written(key, stored.etag, reply)
            return stored

        answer = await self._request("PUT", key, {}, traits.put_headers(replaces), body, timeout_s, read, may_send)
        if isinstance(answer, Stored) and (look := await self._look_for_mark(key, answer.etag, timeout_s)) is not None:
            return replace(look, hint=Hint.FAILED)
        # A policy that demands conditions denies every write without one, which must not slow the others.
        if isinstance(answer, Unknown) and answer.code.startswith(("AccessDenied", "KMS.")) and replaces != WHATEVER:
            self.traits.doubt()
        return answer

    async def delete(self, keys: Sequence[str], *, timeout_s: float) -> Deleted | Unknown:
        if len(keys) > MAX_DELETE_KEYS or not all(map(self._is_key, keys)):
            return Unknown(Hint.UNSENT, f"a delete takes at most {MAX_DELETE_KEYS} valid keys")
        if len(keys) < 2 or re.search(_NOT_IN_XML, "".join(keys)):
            return await self._delete_singly(keys, timeout_s)
        escaped = (re.sub(_ESCAPED_IN_XML, lambda it: f"&#{ord(it[0])};", self.location.prefix + key) for key in keys)
        objects = "".join(f"<Object><Key>{key}</Key></Object>" for key in escaped)
        body = f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode()
        return await self._request("POST", None, {"delete": ""}, {}, body, timeout_s, replies.read_batch_delete)

    async def headers_of(self, key: str, *, timeout_s: float) -> Mapping[bytes, bytes] | Unknown:
        """What the server says of an object."""
        return await self._request("GET", key, {}, {"range": "bytes=0-0"}, b"", timeout_s, lambda reply: reply.headers)

    async def configuration(self, name: str, root_tag: str, *, timeout_s: float) -> "Element | Unknown":
        """One of the bucket's own settings, such as `versioning`."""
        read = partial(replies.read_document, root_tag=root_tag)
        return await self._request("GET", None, {name: ""}, {}, b"", timeout_s, read)

    async def lifecycle_threat(self, *, timeout_s: float) -> str | Unknown:
        rules = await self.configuration("lifecycle", "LifecycleConfiguration", timeout_s=timeout_s)
        if isinstance(rules, Unknown):
            return "" if rules.status in lifecycle.NOT_TOLD else rules
        return lifecycle.threat_in(rules, self.location.prefix)

    async def list(
        self, prefix: str, *, timeout_s: float, after: str = "", token: str | None = None, names: int = 0
    ) -> Page | Unknown:
        if not self.capabilities.sorted_listings and (after or prefix[-1:] not in ("", "/")):
            return Unknown(Hint.UNSENT, "a directory bucket lists only whole folders")
        root = self.location.prefix
        query = {"encoding-type": "url", "list-type": "2", "prefix": root + prefix}
        if names:
            query["max-keys"] = str(names)
        if token is not None:
            query["continuation-token"] = token
        elif after:
            query["start-after"] = root + after
        read = partial(replies.read_list, store_prefix=root, prefix=prefix, keys_only=bool(names))
        return await self._request("GET", None, query, {}, b"", timeout_s, read)

    def time(self) -> float | None:
        return self._clock.read(self._env.now())

    async def close(self) -> None:
        self._close_pool()
        await self._resolver.close()

    async def _look_for_mark(self, key: str, etag: str, timeout_s: float) -> Unknown | None:
        """None if the object is known not to be replicated."""
        if not self._replication.doubts(key, etag, self._env.now()):
            return None
        found = await self.get(key, length=1, timeout_s=timeout_s)
        return found if isinstance(found, Unknown) else None

    async def _delete_singly(self, keys: Sequence[str], timeout_s: float) -> Deleted | Unknown:
        for index, key in enumerate(keys):
            answer = await self._request("DELETE", key, {}, {}, b"", timeout_s, replies.read_delete)
            if isinstance(answer, Unknown):
                return replace(answer, hint=Hint.FAILED) if index and answer.hint is Hint.UNSENT else answer
        return Deleted()

    async def _request(
        self,
        method: str,
        key: str | None,
        query: dict[str, str],
        headers: dict[str, str],
        body: bytes,
        timeout_s: float,
        read: Callable[[Reply], T | Unknown],
        may_send: MaySend | None = None,
    ) -> T | Unknown:
        if key is not None and not self._is_key(key):
            return Unknown(Hint.UNSENT, f"an object's key must be 1 to {MAX_KEY_BYTES} bytes of UTF-8")
        if isinstance(signer := await self._signer(timeout_s), Unknown):
            return signer
        return await self._send(signer, method, key, query, headers, body, timeout_s, read, may_send)

    def _signer(self, timeout_s: float) -> Awaitable[tuple[Settings, Credentials] | Unknown]:
        return self._resolver.get(timeout_s)

    async def _send(
        self,
        signer: tuple[Settings, Credentials],
        method: str,
        key: str | None,
        query: dict[str, str],
        headers: dict[str, str],
        body: bytes,
        timeout_s: float,
        read: Callable[[Reply], T | Unknown],
        may_send: MaySend | None = None,
    ) -> T | Unknown:
        try:
            request, last = (method, key, query, headers, signer), self._last_read
            if last and last.request == request and self._may_repeat(last, signer[0]):
                signed = last
            else:
                describe = partial(self._body_headers, method, body)
                described = describe() if len(body) < _HASH_IN_THREAD_BYTES else await self._env.offload(describe)
                signed = self._sign(request, described)
        except InvalidInput as error:
            return Unknown(Hint.DENIED, str(error), code="BadSettings")
        except UnicodeEncodeError:
            return Unknown(Hint.UNSENT, "a listing's prefix and start must be UTF-8")
        reply = await signed.pool.request(signed.head, body, timeout_s, may_send)
        if isinstance(reply, Unknown):
            self._detour = None
            return reply
        answer = read(reply) if reply.status in (200, 204, 206, 304) else self._refusal(reply, *signer, signed.key_path)
        if isinstance(answer, Unknown) and (answer.status == 413 or answer.code == "EntityTooLarge"):
            answer = replace(answer, refused_bytes=len(body))
        if not isinstance(answer, Unknown) or answer.hint in (Hint.MISSING, Hint.RACED):
            self._note_accepted()
        if not isinstance(answer, Unknown):
            self.server = reply.headers.get(b"server", b"").decode("latin-1")
        if not isinstance(answer, Unknown) or answer.code:  # a stranger's page may carry any date
            self._clock.observe(reply.headers.get(b"date", b""), reply.sent_at, reply.received_at)
        return answer

    def _sign(self, request: _Request, body_headers: dict[str, str]) -> _Signed:
        method, key, query, headers, (settings, credentials) = request
        pool, time = self._pool_for(settings), self._signing_time()
        key_path = "" if key is None else "/" + quote(self.location.prefix + key)
        headers, path = {**headers, **body_headers, "host": pool.endpoint.authority}, pool.endpoint.path + key_path
        query_text = "&".join([f"{name}={quote(query[name], safe='')}" for name in sorted(query)])
        head = signed_head(method, path or "/", query_text, headers, credentials, settings.region, self._service, time)
        signed = _Signed(request, pool, time, key_path, head)
        if method == "GET" and key is not None:
            self._last_read = signed
        return signed

    def _may_repeat(self, read: _Signed, settings: Settings) -> bool:
        return read.pool is self._pool_for(settings) and abs(self._signing_time() - read.time) < _REPEATED_S

    def _note_accepted(self) -> None:
        self._resolver.accepted()
        self.traffic.keys_expired_s = 0.0

    def _refusal(self, reply: Reply, settings: Settings, credentials: Credentials, key_path: str) -> Unknown:
        """Acts on what the refusal says, so that the caller's next try can do better."""
        refusal = replies.read_refusal(reply, credentials.redact(reply.body.decode(errors="replace")))
        if refusal.code in replies.BAD_KEY_CODES:
            self._resolver.rejected()
        if replies.means_expiry(refusal, bool(credentials.token)):
            self.traffic.keys_expired_s = self._resolver.expired()
            if self._resolver.may_be_renewed:
                return replace(refusal, hint=Hint.FAILED)
        if refusal.code == "AccessDenied":
            self._resolver.denied()
        if refusal.code == "TemporaryRedirect":
            target = replies.redirect_target(reply, key_path)
            if target and target.tls >= settings.endpoint.tls:
                self._detour = target, self._env.now() + _DETOUR_S
        region = replies.bucket_region(reply)
        if refusal.code not in replies.WRONG_REGION_CODES or not is_region(region) or region == settings.region:
            return refusal
        self._resolver.move_to(region)
        detail = f"the bucket is in {region}, not {settings.region}; set AWS_REGION={region}"
        return Unknown(Hint.FAILED, detail, reply.status, refusal.code)

    def _pool_for(self, settings: Settings) -> Pool:
        endpoint = self._detour[0] if self._detour and self._env.now() < self._detour[1] else settings.endpoint
        if self._pool is None or self._pool.endpoint != endpoint:
            self._close_pool()
            proxy = proxy_for(self._environ, endpoint)
            dialer = Dialer(endpoint, proxy, settings.ca_bundle, gets_head_start=self._gets_head_start)
            self._pool = Pool(dialer, self._env.now, self.traffic)
        return self._pool

    def _close_pool(self) -> None:
        if self._pool is not None:
            self._pool.close()

    def _signing_time(self) -> float:
        return self.time() or self._env.wall_time()

    def _is_key(self, key: str) -> bool:
        try:
            return bool(key) and len((self.location.prefix + key).encode()) <= MAX_KEY_BYTES
        except UnicodeEncodeError:
            return False

    def _body_headers(self, method: str, body: bytes) -> dict[str, str]:
        headers = {"x-amz-content-sha256": hashlib.sha256(body).hexdigest()}
        if method in ("PUT", "POST"):
            headers |= {"content-length": str(len(body)), **self._checksum_headers(body)}
        return headers

    @staticmethod
    def _checksum_headers(body: bytes) -> dict[str, str]:
        """A batch delete needs one, and so does every PUT under Object Lock."""
        md5 = hashlib.md5(body, usedforsecurity=False).digest()
        return {"content-md5": binascii.b2a_base64(md5, newline=False).decode()}
