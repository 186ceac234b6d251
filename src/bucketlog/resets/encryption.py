"""Which encryption a store has after a recovery at another place."""

from contextlib import aclosing

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Action, BucketClient, Deadline, logger
from bucketlog.bucket.inheritance import inherit_encryption
from bucketlog.bucket.interface import Unknown
from bucketlog.bucket.traits import SSE_KINDS, TRAITS, Traits
from bucketlog.resets.succession import Place

_LONGEST_READ_S = 3 * REQUEST_TIMEOUT_S  # the object may have rotted, which must not hold up a recovery


async def keep_encryption(to: BucketClient, places: list[Place]) -> None:
    """After the probe. Only a place that lost its `head` surely has the last traits. Otherwise the strongest win."""
    source = to.bucket.traits
    if (probed := source.known) is None:
        return
    own = source.known = await _stored_at(to) or probed  # a checkout of this very place went by its note
    if source.is_uploaded:
        return
    homes = [place for place in places if not place.copy_of]
    lost = await _encryptions_at([place for place in homes if place.found.store_id is None])
    if len(set(map(_name, lost))) == 1:  # a former place may have lost its `head` too
        return await inherit_encryption(to, lost[0], is_required=False)
    others = lost + await _encryptions_at([place for place in homes if place.is_live])
    if source.origin and (noted := source.origin.known) and noted.sse:
        others.append(noted)
    if (other := max(others, key=_strength, default=None)) is None or _name(other) == _name(own):
        return
    if _strength(other) > _strength(own):
        await inherit_encryption(to, other, is_required=False)
    if own.sse:
        logger.warning(
            "The store has had the encryptions %s and %s, and goes on with %s. To change that, upload %s/%s.",
            *(_name(own), _name(other), _name(source.known or own), to.bucket.url, TRAITS),
        )


async def _encryptions_at(places: list[Place]) -> list[Traits]:
    found = []
    for place in places:
        async with aclosing(place.client()) as client:
            if (traits := await _stored_at(client)) and traits.sse:
                found.append(traits)
    return found


async def _stored_at(client: BucketClient) -> Traits | None:
    deadline = Deadline(client.env, min(client.patience_s, _LONGEST_READ_S))
    if isinstance(found := await client.ask(Action.READ, client.bucket.traits.stored, deadline), Unknown):
        unread = f"{client.bucket.url}/{TRAITS}{client.reason()}"
        logger.warning("Could not read %s, so check the encryption of the recovered store.", unread)
        return None
    return found


def _strength(traits: Traits) -> int:
    return (None, *SSE_KINDS).index(traits.sse)


def _name(traits: Traits) -> str | None:
    return traits.sse_kms_key_id or traits.sse
