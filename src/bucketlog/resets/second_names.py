"""A recovery must not take the store, under a second name for its server, for a copy that it may replace."""

from contextlib import aclosing, suppress

from bucketlog.bucket.client import BucketClient
from bucketlog.checkout import Checkout
from bucketlog.errors import Conflict, Unavailable
from bucketlog.places.aliases import is_alias
from bucketlog.places.whereabouts import original_of
from bucketlog.protocol.places import show_endpoint
from bucketlog.resets.head_status import is_same_address
from bucketlog.resets.noted_home import remembered_home


async def note_own_alias(checkout: Checkout, to: BucketClient | None, force: bool) -> None:
    """Tests an endpoint that is not listed. A forced recovery at another place does not depend on it."""
    home = original_of(checkout.bucket, remembered_home(checkout), checkout.folder)
    if home and not force:
        await checkout.residence.is_home(home)
    elif home and to and is_same_address(to.bucket, checkout.bucket):
        with suppress(Unavailable):  # a dry run may have keys that only read
            await checkout.residence.is_home(home)


async def require_another_server(client: BucketClient, to: BucketClient) -> None:
    """Refuses a second name for this server, or the recovery would close the place that it is about to open."""
    own = client.bucket
    if to.bucket.url != own.url or to.bucket.endpoint == own.endpoint:
        return
    async with aclosing(client.at(own.url)) as known:
        known.patience_s /= 3
        with suppress(Unavailable):
            if await is_alias(to, known):
                raise Conflict(
                    f"{show_endpoint(to.bucket.endpoint)} is another name for this server, so nothing was changed. "
                    "To recover the store where it is, leave out --to and the server."
                )
