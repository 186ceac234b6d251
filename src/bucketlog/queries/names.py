"""The next level of names under a prefix, as if slashes made folders."""

from bisect import bisect_left
from collections.abc import Iterator

from bucketlog.local.view import LocalView
from bucketlog.protocol.records import prefix_end


def names_under(view: LocalView, prefix: bytes, limit: int | None) -> Iterator[list[str]]:
    """Each key, or its start up to the next slash, in batches. It skips what is inside a folder without reading it."""
    end = prefix_end(prefix)
    batches = view.batches(prefix, end)
    while limit != 0 and (batch := next(batches, None)):
        keys, names, at, slash = batch[0], list[str](), 0, 0
        while at < len(keys) and len(names) != limit:
            name = keys[at][:slash] if (slash := keys[at].find(b"/", len(prefix)) + 1) else keys[at]
            at = bisect_left(keys, prefix_end(name), at) if slash else at + 1
            names.append(name.decode())
        if slash:  # the last folder may go on
            batches = view.batches(prefix_end(name), end)
        limit = None if limit is None else limit - len(names)
        yield names
