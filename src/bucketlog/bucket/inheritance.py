"""A place that was used before must not bring back an encryption that the store has changed since."""

from functools import partial

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Action, BucketClient, logger
from bucketlog.bucket.traits import TRAITS
from bucketlog.errors import Unavailable


async def inherit_encryption(to: BucketClient, is_required: bool) -> None:
    """The store's key may not exist there, which must not stop a backup or a recovery."""
    inherit = partial(to.bucket.traits.inherit, REQUEST_TIMEOUT_S)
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


async def inherit_unless_encrypted(to: BucketClient) -> None:
    """For a recovery, whose checkout may know only an encryption that is older than the place's."""
    own, origin = to.bucket.traits.known, to.bucket.traits.origin
    if not (own and origin and (noted := origin.known) and noted.sse):
        return
    if not own.sse:
        await inherit_encryption(to, is_required=False)
    elif (own.sse, own.sse_kms_key_id) != (noted.sse, noted.sse_kms_key_id):
        logger.warning(
            "%s keeps its own encryption, %s, though this checkout knew the store's as %s. To change it, upload `%s`.",
            to.bucket.url,
            own.sse_kms_key_id or own.sse,
            noted.sse_kms_key_id or noted.sse,
            TRAITS,
        )
