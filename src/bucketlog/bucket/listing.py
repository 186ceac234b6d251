"""What a listing says of one object."""

from bucketlog.bucket.interface import Bucket, Hint, Listed, Unknown

_MOST_PAGES = 100  # a server whose tokens lead nowhere must not be followed for ever


async def look_up(bucket: Bucket, key: str, timeout_s: float) -> Listed | Unknown | None:
    """One try. A sorted listing has the key first among those that start with it, though not always on the first page.

    An unsorted one may have it anywhere in its folder.
    """
    is_sorted = bucket.capabilities.sorted_listings
    prefix = key if is_sorted else key[: key.rfind("/") + 1]
    tokens: list[str | None] = [None]
    while len(tokens) <= _MOST_PAGES:
        page = await bucket.list(prefix, token=tokens[-1], timeout_s=timeout_s)
        if isinstance(page, Unknown):
            return page
        found = next((entry for entry in page.entries if entry.key == key), None)
        if found or (page.entries and is_sorted) or page.next_token is None:
            return found
        if page.next_token in tokens:
            break
        tokens.append(page.next_token)
    return Unknown(Hint.FAILED, "the listing has only empty pages" if is_sorted else "the listing does not end")
