"""A place that was used before must not bring back an encryption that the store has changed since."""

from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Action, BucketClient, logger
from bucketlog.bucket.traits import TRAITS, Traits
from bucketlog.errors import JoinRefused, Unavailable


async def inherit_encryption(to: BucketClient, theirs: Traits | None, is_required: bool) -> None:
    """The store's key may not exist there, which must not stop a backup."""
    source, there = to.bucket.traits, f"{to.bucket.url}/{TRAITS}"
    if source.may_be_generated and theirs and theirs.sse and source.known != replace(theirs, bare_etags=True):
        raise JoinRefused(
            f"{there} asks for another encryption than the store does, and nothing says whether that was meant",
            advice="Delete it, to take the store's. Or upload it again without its checksum, to keep it.",
        )
    inherit = partial(source.inherit, theirs, REQUEST_TIMEOUT_S)
    try:
        await to.until_answered(Action.WRITE, f"upload {there}", inherit)
    except Unavailable as error:
        refusal = Unavailable(
            f"{to.bucket.url} did not take the store's new encryption. {error.problem}",
            advice=f"If it is to have another, upload a `{TRAITS}` object there.",
        )
        if is_required:
            raise refusal from error
        logger.warning("%s", refusal)
