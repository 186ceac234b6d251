"""How every writer must word its PUTs at one place: the encryption that was chosen, and what the probe learnt.

A checkout notes them when it joins, so its writes spend no request on them.
"""

import asyncio
import re
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.checksums import checked_json, with_checksum
from bucketlog.bucket.interface import CREATE, WHATEVER, Bucket, Fetched, Hint, Listed, NotModified, Stored, Unknown
from bucketlog.bucket.listing import look_up
from bucketlog.errors import InvalidInput, JoinRefused
from bucketlog.tasks import stop

TRAITS: Final = "traits"  # the object's key, and the name of a checkout's note
KMS: Final = "aws:kms"
SSE_KINDS: Final = "AES256", KMS  # the weaker first
SSE_HEADER: Final = "x-amz-server-side-encryption"


class Traits(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    sse: str | None = None
    sse_kms_key_id: str | None = None
    bare_etags: bool = False  # the server matches `If-Match` only without its quotes

    def __post_init__(self) -> None:
        if self.sse not in (None, *SSE_KINDS):
            raise InvalidInput(f"The encryption must be AES256 or aws:kms, not {str(self.sse)[:40]!r}.")
        if (key := self.sse_kms_key_id) is not None:
            if self.sse != KMS:
                raise InvalidInput("A KMS key needs the encryption aws:kms. Add --sse aws:kms, or sse='aws:kms'.")
            if not isinstance(key, str) or not re.fullmatch(r"[\w:/.-]{1,2048}", key, re.ASCII):
                raise InvalidInput("The KMS key must be given by its ARN.")

    def put_headers(self, replaces: str) -> dict[str, str]:
        headers = {SSE_HEADER: self.sse} if self.sse else {}
        if self.sse == KMS:  # or every poll would be a billed request to KMS
            headers[f"{SSE_HEADER}-bucket-key-enabled"] = "true"
        if self.sse_kms_key_id:
            headers[f"{SSE_HEADER}-aws-kms-key-id"] = self.sse_kms_key_id
        if replaces == CREATE:
            headers["if-none-match"] = "*"
        elif replaces != WHATEVER:
            headers["if-match"] = replaces.strip('"') if self.bare_etags else replaces
        return headers


def _generated(traits: Traits) -> bytes:
    return with_checksum(msgspec.json.encode(traits, order="sorted"))


def _is_generated(body: bytes) -> bool:
    """Until 0.4.0 a person's own key was given a checksum along with `bare_etags`, which then came last."""
    return bool(checked_json(body)) and b',"bare_etags"' not in body


class TraitSource:
    """Knows a place's traits, or reads them before the first PUT. It never forgets them for want of an answer."""

    def __init__(self, bucket: Bucket) -> None:
        self._bucket = bucket
        self.known: Traits | None = None
        self.origin: TraitSource | None = None  # whose encryption a new copy takes, if it has none of its own
        self._is_chosen = self._is_doubted = False
        self.is_uploaded = False  # a person wrote the object that was last read
        self.may_be_generated = False  # though it `is_uploaded`: an older release's object has the same bytes
        self._etag = CREATE  # of that object
        self._before_move: Traits | None = None  # as noted at an earlier place, in case the object is lost
        self._note: Path | None = None
        self._listing: asyncio.Task[Listed | Unknown | None] | None = None  # for the next read to be answered
        self._refreshing: asyncio.Future[Traits | Unknown | None] | None = None  # None if it is cancelled

    @property
    def noted(self) -> Traits | None:
        return self.known or self._before_move

    @property
    def is_unstored(self) -> bool:
        """They ask for an encryption, and the last read found no object."""
        return bool(self.known and self.known.sse) and self._etag == CREATE

    def choose(self, traits: Traits) -> None:
        """For a new store. With no key, or with an alias, KMS would pick one from the account of whoever writes."""
        if traits.sse == KMS and not (traits.sse_kms_key_id or "").startswith("arn:"):
            raise InvalidInput(
                "With aws:kms, give the key's ARN, which means the same key in every account",
                advice="Add --sse-kms-key-id arn:aws:kms:REGION:ACCOUNT:key/ID, or sse_kms_key_id=.",
            )
        self.try_out(traits)

    def try_out(self, traits: Traits) -> None:
        self.known, self._is_chosen = traits, True

    def recall(self, folder: Path) -> None:
        """Go by a checkout's note, and keep it up to date."""
        self._note = folder / TRAITS
        with suppress(OSError, msgspec.DecodeError):
            url, traits = msgspec.json.decode(self._note.read_bytes(), type=tuple[str, Traits])
            self.known, self._before_move = (traits, None) if url == self._bucket.url else (None, traits)

    def note_in(self, folder: Path) -> None:
        """If they are not known, the note says nothing, and the checkout's next write reads them."""
        with suppress(OSError):
            (folder / TRAITS).write_bytes(msgspec.json.encode((self._bucket.url, self.known)))

    def doubt(self) -> None:
        """A PUT was denied. The bucket may have a new policy, and the store new traits to meet it."""
        self._is_doubted = not self._is_chosen

    def list_ahead(self, timeout_s: float) -> None:
        """While a join looks for the store. That may be newer than the listing, so the read must wait for it."""
        if self.known is None:
            self._listing = asyncio.create_task(look_up(self._bucket, TRAITS, timeout_s))

    async def stop_listing(self) -> None:
        listing, self._listing = self._listing, None
        await stop(listing)

    async def get(self, timeout_s: float) -> Traits | Unknown:
        """Writes that ask at once share one try."""
        if self.known is not None and not self._is_doubted:
            return self.known
        if (found := await asyncio.shield(self._refreshing) if self._refreshing else None) is None:
            refreshing = self._refreshing = asyncio.get_running_loop().create_future()
            try:
                found = await self.refresh(timeout_s)
            finally:
                self._refreshing = None
                refreshing.set_result(found)
        if isinstance(found, Unknown):
            return self.known or replace(found, hint=found.hint if found.hint is Hint.DENIED else Hint.UNSENT)
        return found

    async def refresh(self, timeout_s: float) -> Traits | Unknown:
        """Ask the bucket, since a note may be older than the store's encryption."""
        found = await self.stored(timeout_s)
        if found is None and self.known is None and self.origin is not None:
            found = await self.origin.get(timeout_s)
            found = found if isinstance(found, Unknown) else replace(found, bare_etags=False)  # it is another server's
        if isinstance(found, Unknown):
            return found
        self.known, self._is_doubted = found or self.noted or Traits(), False
        if self._note is not None:
            self.note_in(self._note.parent)
        return self.known

    async def publish(self, timeout_s: float) -> Stored | Unknown | None:
        """Store them, unless they are the usual ones. An encryption that is already stored is never changed."""
        if (wanted := self.known) is None or wanted == Traits():
            return None
        stored = await self.stored(timeout_s)
        if isinstance(stored, Unknown):
            return stored
        if stored is not None:
            if self._is_chosen and replace(stored, bare_etags=wanted.bare_etags) != wanted:
                raise JoinRefused(f"{self._bucket.url}/{TRAITS} asks for another encryption. Match it, or delete it.")
            wanted = self.known = replace(stored, bare_etags=wanted.bare_etags or stored.bare_etags)
        if wanted == stored:
            return None
        body, replaces = msgspec.json.encode(wanted), CREATE if stored is None else WHATEVER
        if not self.is_uploaded:
            body = _generated(wanted)
        return await self._bucket.put(TRAITS, body, replaces=replaces, timeout_s=timeout_s)

    async def inherit(self, theirs: Traits | None, timeout_s: float) -> Stored | Unknown | None:
        """Once they have been read: store that encryption, unless a person has uploaded this place's traits."""
        if self.is_uploaded or not ((before := self.known) and theirs and theirs.sse):
            return None
        if (wanted := replace(theirs, bare_etags=before.bare_etags)) == before:
            return None
        if isinstance(stored := await self.stored(timeout_s), Unknown):
            return stored
        if stored and (self.is_uploaded or stored == wanted):  # an earlier try may have landed
            self.known = stored
            return None
        self.known, self._is_doubted = wanted, False  # so this PUT shows whether the server accepts them
        put = partial(self._bucket.put, TRAITS, _generated(wanted), timeout_s=timeout_s)
        reply = await put(replaces=WHATEVER)  # no probe may have shown yet how this server wants an ETag
        if isinstance(reply, Unknown) and reply.hint is Hint.DENIED:  # a policy may demand a condition
            reply = await put(replaces=self._etag)
        if isinstance(reply, Unknown):
            self.known = before
        return reply

    async def stored(self, timeout_s: float) -> Traits | Unknown | None:
        first = await self._bucket.get(TRAITS, timeout_s=timeout_s)
        if not isinstance(found := await self._confirmed(first, timeout_s), Unknown):
            self.is_uploaded = isinstance(first, Fetched) and not _is_generated(first.body)
            self.may_be_generated = self.is_uploaded and isinstance(first, Fetched) and bool(checked_json(first.body))
            self._etag = first.etag if isinstance(first, Fetched) else CREATE
            await self.stop_listing()
        return found

    async def _confirmed(self, first: Fetched | NotModified | Unknown, timeout_s: float) -> Traits | Unknown | None:
        """One that a person wrote has no checksum. Two answers must agree instead, as they must on absence."""
        if isinstance(first, Unknown):
            if not first.may_be_missing:
                return first
            listing, self._listing = self._listing, None
            if not listing or isinstance(entry := await listing, Unknown):
                entry = await look_up(self._bucket, TRAITS, timeout_s)
            return first if isinstance(entry, Listed) else entry
        body = first.body if isinstance(first, Fetched) else b""
        if not checked_json(body) and (second := await self._bucket.get(TRAITS, timeout_s=timeout_s)) != first:
            return second if isinstance(second, Unknown) else Unknown(Hint.FAILED, f"two reads of {TRAITS} differ")
        try:
            return msgspec.json.decode(checked_json(body) or body, type=Traits)
        except msgspec.DecodeError as error:
            why = "it fails its checksum, which an edit must take out" if b'"checksum"' in body else error
            return Unknown(Hint.DENIED, f"{self._bucket.url}/{TRAITS} is not valid ({why})", code="BadSettings")
