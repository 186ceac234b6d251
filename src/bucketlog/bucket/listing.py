"""What a listing says of one object."""

from bucketlog.bucket.interface import Bucket, Hint, Listed, Unknown

_MOST_EMPTY_PAGES = 100  # a server whose tokens lead nowhere must not be followed for ever


async def look_up(bucket: Bucket, key: str, timeout_s: float) -> Listed | Unknown | None:
    """One try. The key would come first among those that start with its name, though not always on the first page."""
    tokens: list[str | None] = [None]
    while len(tokens) <= _MOST_EMPTY_PAGES:
        page = await bucket.list(key, token=tokens[-1], timeout_s=timeout_s)
        if isinstance(page, Unknown):
            return page
        if page.entries or page.next_token is None:
            return next((entry for entry in page.entries if entry.key == key), None)
        if page.next_token in tokens:
            break
        tokens.append(page.next_token)
    return Unknown(Hint.FAILED, "the listing has only empty pages")
