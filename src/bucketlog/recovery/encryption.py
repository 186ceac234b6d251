"""Which encryption a store has after a recovery at another place. Nothing says which of two settings is the newer."""

from contextlib import aclosing

from msgspec.structs import replace

from bucketlog.bucket.client import HEAD_TIMEOUT_S, REQUEST_TIMEOUT_S, Action, BucketClient, Deadline
from bucketlog.bucket.interface import Unknown
from bucketlog.bucket.traits import TRAITS, Traits
from bucketlog.errors import InvalidInput, JoinRefused, Unavailable
from bucketlog.recovery.succession import Place

_LONGEST_READ_S = 3 * REQUEST_TIMEOUT_S
_CHOOSE = "Choose with --sse none, --sse AES256, or --sse aws:kms --sse-kms-key-id ARN."


async def settle_encryption(
    to: BucketClient, places: list[Place], chosen: Traits | None, *, is_new: bool, was_left: bool
) -> None:
    """Before the probe, which stores it. A new place's traits are a choice only if a person put them there for it."""
    source, there = to.bucket.traits, f"{to.bucket.url}/{TRAITS}"
    if not is_new and chosen is None and source.known:  # a checkout of this very place goes by its note
        return
    if own := await _stored_at(to, "Try again."):
        if chosen and _setting(own) != chosen:
            advice = "Match it, or delete it."
            raise JoinRefused(f"{there} asks for {_name(own)}, so nothing was changed", advice=advice)
        if chosen or not is_new or (source.is_uploaded and not was_left):
            source.known = own
            return
    if chosen:
        return source.choose(chosen)
    settings = {_setting(own): there} if own and (own.sse or source.is_uploaded) else {}
    if source.origin:  # one try, since it may be gone. What is stored there now is newer than the note of it.
        await source.origin.refresh(to.short_timeout_s(HEAD_TIMEOUT_S))
    if source.origin and (noted := source.origin.noted) and noted.sse:
        settings.setdefault(_setting(noted), "this checkout")
    for place in places:
        async with aclosing(place.client()) as client:
            found = await _stored_at(client, f"Try again, or go on without it. {_CHOOSE}")
            if found and (found.sse or client.bucket.traits.is_uploaded):
                settings.setdefault(_setting(found), f"{place.url}/{TRAITS}")
    if len(settings) > 1:
        listed = ", and ".join(f"{where} asks for {_name(setting)}" for setting, where in settings.items())
        raise InvalidInput(f"The settings of encryption disagree, so nothing was changed: {listed}", advice=_CHOOSE)
    source.try_out(next(iter(settings), Traits()))


async def _stored_at(client: BucketClient, advice: str) -> Traits | None:
    deadline = Deadline(client.env, min(client.patience_s, _LONGEST_READ_S))
    if isinstance(found := await client.ask(Action.READ, client.bucket.traits.stored, deadline), Unknown):
        unread = f"{client.bucket.url}/{TRAITS}{client.reason()}"
        raise Unavailable(f"Could not read {unread}, so nothing was changed", advice=advice)
    return found


def _setting(traits: Traits) -> Traits:
    return replace(traits, bare_etags=False)


def _name(traits: Traits) -> str:
    return traits.sse_kms_key_id or traits.sse or "no encryption"
