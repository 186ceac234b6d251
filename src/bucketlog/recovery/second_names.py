"""A recovery must know the store, and its server, under a second name."""

from contextlib import aclosing, nullcontext, suppress

from bucketlog.bucket.client import BucketClient
from bucketlog.checkout import Checkout
from bucketlog.errors import Conflict, NotLive, Unavailable
from bucketlog.places.aliases import ProbeDenied, is_alias
from bucketlog.places.residence import alias_untested
from bucketlog.places.whereabouts import is_at, original_of
from bucketlog.protocol.places import show_endpoint
from bucketlog.recovery.head_status import is_same_address
from bucketlog.recovery.noted_home import remembered_home


async def note_own_alias(checkout: Checkout, to: BucketClient | None, force: bool, dry_run: bool) -> None:
    """Tests an endpoint that is not listed. A forced recovery at another place does not depend on it."""
    bucket = checkout.bucket
    home = original_of(bucket, remembered_home(checkout), None)
    if home and not force:
        with suppress(ProbeDenied) if dry_run else nullcontext():  # it may have keys that only read
            if await checkout.residence.takes_writes(home) is None and is_at(bucket, home, checkout.folder):
                raise alias_untested(
                    bucket,
                    f"Try again, or recover through {home.shown_endpoints}. If that is gone for good, keep every "
                    "writer away from there, and use `--to EMPTY-PREFIX --force --failover`.",
                )
    elif home and to and is_same_address(to.bucket, bucket):
        with suppress(Unavailable):
            await checkout.residence.takes_writes(home)


async def require_another_server(client: BucketClient, to: BucketClient, force: bool, dry_run: bool) -> None:
    """Refuses a second name for this server, or the recovery would close the place that it is about to open."""
    own = client.bucket
    if to.bucket.url != own.url or to.bucket.endpoint == own.endpoint:
        return
    if is_same := await _is_same_place(to, client.at(own.url), dry_run):
        raise Conflict(
            f"{show_endpoint(to.bucket.endpoint)} is another name for this server, so nothing was changed. "
            "To recover the store where it is, leave out --to and the server."
        )
    if is_same is None and not force:  # which closes nothing
        raise may_be_live([f"{own.url} on {show_endpoint(own.endpoint)} (it did not answer)"])


def may_be_live(places: list[str]) -> NotLive:
    return NotLive(
        f"The store may still be live at {' or '.join(places)}, so nothing was changed",
        advice="If it is lost for good, keep every writer away from there, and add --force --failover.",
    )


async def _is_same_place(to: BucketClient, known: BucketClient, dry_run: bool) -> bool | None:
    """None if `known`, which it closes, does not answer. A dry run may have keys that only read."""
    async with aclosing(known):
        known.patience_s /= 3
        try:
            return await is_alias(to, known)
        except ProbeDenied:
            if dry_run:
                return False
            raise
