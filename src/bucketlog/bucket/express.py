"""`Bucket` over a directory bucket of S3 Express One Zone. Only what differs from `S3Requests` is here."""

import zlib
from base64 import b64encode
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from typing import Final

from msgspec.structs import replace

from bucketlog.bucket import replies
from bucketlog.bucket.client import BucketHandle
from bucketlog.bucket.credentials.keys import Credentials, Resolver
from bucketlog.bucket.http.connections import Reply
from bucketlog.bucket.interface import DIRECTORY, Hint, Unknown, Version
from bucketlog.bucket.replication import ReplicationGuard
from bucketlog.bucket.s3_requests import S3Requests
from bucketlog.bucket.sessions import Session, SessionKeys, Sessions
from bucketlog.bucket.settings import Settings
from bucketlog.bucket.traits import Traits
from bucketlog.environment import Environment
from bucketlog.errors import InvalidInput

SESSION_DENIED: Final = "SessionDenied"  # the code of a request that the session's mode or the bucket's policy forbids

_SESSION_S: Final = 300.0
_READ_ONLY: Final = {"x-amz-create-session-mode": "ReadOnly"}


class ExpressBucket(S3Requests):
    """`S3Bucket.at` makes it, and lends it the `resolver` of the keys with which it asks for sessions.

    It tells that resolver nothing, so no trouble here can run a user's login program or cost the store its keys.
    """

    capabilities = DIRECTORY
    _service = "s3express"
    _gets_head_start = False

    def __init__(
        self,
        url: str,
        env: Environment,
        environ: Mapping[str, str],
        handle_at: Callable[["ExpressBucket", str, str | None, str | None], BucketHandle],
        resolver: Resolver | None = None,
    ) -> None:
        super().__init__(url, env, environ)
        self._handle_at = handle_at
        self._resolver, self._owns_resolver = resolver or self._resolver, resolver is None
        self._sessions = Sessions(self._create_session, env)
        self._replication = ReplicationGuard("ended")  # it cannot be replicated
        self.traits.choose(Traits())  # its objects all get the bucket's own encryption

    @property
    def settings(self) -> Settings | None:
        return session.settings if (session := self._sessions.held) else None

    def at(self, url: str, endpoint: str | None = None, profile: str | None = None) -> BucketHandle:
        return self._handle_at(self, url, endpoint, profile)

    def twin(self) -> "ExpressBucket":
        twin = self._copy_into(ExpressBucket(self.url, self._env, self._environ, self._handle_at))
        twin._sessions.copy_from(self._sessions)
        return twin

    async def old_versions(self, key: str, *, timeout_s: float, after: str = "") -> Sequence[Version]:
        return []

    async def lifecycle_threat(self, *, timeout_s: float) -> str:
        """Its zone's endpoint does not show the rules."""
        return ""

    async def close(self) -> None:
        await self._sessions.close()
        self._close_pool()
        if self._owns_resolver:
            await self._resolver.close()

    async def _signer(self, timeout_s: float) -> tuple[Settings, Credentials] | Unknown:
        session = await self._sessions.get(timeout_s)
        return session if isinstance(session, Unknown) else (session.settings, session.keys)

    def _note_accepted(self) -> None:
        """A session may outlive the keys that made it, so this says nothing of them."""

    def _refusal(self, reply: Reply, settings: Settings, credentials: Credentials, key_path: str) -> Unknown:
        refusal = replies.read_refusal(reply, credentials.redact(reply.body.decode(errors="replace")))
        if not isinstance(credentials, SessionKeys):
            may_pass = replies.means_expiry(refusal, bool(credentials.token)) and self._resolver.may_be_renewed
            return replace(refusal, hint=Hint.FAILED) if may_pass else refusal
        if refusal.code in replies.BAD_KEY_CODES:
            self._sessions.rejected(credentials)
            return replace(refusal, hint=Hint.FAILED)
        if reply.status in (400, 401, 403):  # AWS does not document its code for a session that has ended
            self._sessions.denied()
        # Every session may list, so here a denial never stands for a missing key.
        return replace(refusal, code=SESSION_DENIED) if refusal.code == "AccessDenied" else refusal

    @staticmethod
    def _checksum_headers(body: bytes) -> dict[str, str]:
        crc = b64encode(zlib.crc32(body).to_bytes(4)).decode()
        return {"x-amz-sdk-checksum-algorithm": "CRC32", "x-amz-checksum-crc32": crc}

    async def _create_session(self, timeout_s: float) -> Session | Unknown:
        if isinstance(signer := await self._resolver.get_for(self.location.bucket, timeout_s), Unknown):
            return signer

        async def ask(headers: Mapping[str, str]) -> SessionKeys | Unknown:
            return await self._send(signer, "GET", None, {"session": ""}, {**headers}, b"", timeout_s, _read_session)

        # With no mode, editions of AWS's reference differ: it gives read-write, or the most that the keys allow.
        if isinstance(keys := await ask({}), Unknown) and keys.code == "AccessDenied":
            keys = await ask(_READ_ONLY)
        if isinstance(keys, Unknown):
            return keys
        life_s = keys.expires - self._signing_time()  # if a date is wrong, the bucket will say when it has ended
        return Session(signer[0], keys, life_s if 0 < life_s < _SESSION_S else _SESSION_S)


def _read_session(reply: Reply) -> SessionKeys | Unknown:
    if isinstance(result := replies.read_document(reply, "CreateSessionResult"), Unknown):
        return result
    names = "AccessKeyId", "SecretAccessKey", "SessionToken", "Expiration"
    key_id, secret, token, expiration = (result.findtext(f"Credentials/{name}", "") for name in names)
    with suppress(ValueError, OverflowError, InvalidInput):
        if key_id and secret and token:
            return SessionKeys(key_id, secret, token, datetime.fromisoformat(expiration).timestamp())
    return Unknown(Hint.FAILED, "the session's keys are malformed")
