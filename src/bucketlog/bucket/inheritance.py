"""A place that was used before must not bring back an encryption that the store has changed since."""

from functools import partial

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Action, BucketClient, logger
from bucketlog.bucket.traits import TRAITS, Traits
from bucketlog.errors import Unavailable


async def inherit_encryption(to: BucketClient, theirs: Traits | None, is_required: bool) -> None:
    """The store's key may not exist there, which must not stop a backup or a recovery."""
    inherit = partial(to.bucket.traits.inherit, theirs, REQUEST_TIMEOUT_S)
    try:
        await to.until_answered(Action.WRITE, f"upload {to.bucket.url}/{TRAITS}", inherit)
    except Unavailable as error:
        refusal = Unavailable(
            f"{to.bucket.url} did not take the store's new encryption. {error.problem}",
            advice=f"If it is to have another, upload a `{TRAITS}` object there.",
        )
        if is_required:
            raise refusal from error
        logger.warning("%s", refusal)
