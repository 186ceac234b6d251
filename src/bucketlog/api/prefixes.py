"""Deleting a prefix that may hold more than one commit can."""

from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec.structs import replace

from bucketlog.api.results import Saved
from bucketlog.checkout import Checkout, Holds, note_whether_in_steps
from bucketlog.errors import Conflict, Error, InvalidInput, OutcomeUnknown, Unfinished
from bucketlog.local.view import LocalView
from bucketlog.protocol import documents
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Writes, prefix_end

_BYTES_BESIDE_A_KEY = 16
_STEPS_IN_A_FULL_COMMIT = 4  # others wait while one lands


async def delete_in_steps(
    checkout: Checkout,
    save: Callable[[Request], Awaitable[Saved]],
    whole: Request,
    on_step: Callable[[Saved], object] | None,
) -> Saved:
    """The last step is `whole` itself, so that it also takes whatever was written behind the earlier ones."""
    [prefix] = whole.prefixes
    start, deleted, keys = prefix, 0, list[bytes]()

    def next_step(view: LocalView) -> list[bytes]:
        return _next_step(start, prefix_end(prefix), start == prefix, view)

    if not _seems_too_large(checkout, next_step):
        with suppress(InvalidInput):  # it is too large after all
            return await save(whole)
    note_whether_in_steps(True)
    await checkout.reach_front(checkout.hold_line(Holds.UNTIL_RETURN))
    try:
        while keys := await checkout.read(next_step, 0):
            saved = await save(replace(whole, writes=Writes(keys, [None] * len(keys)), prefixes=[]))
            start, deleted = keys[-1] + b"\0", deleted + len(keys)
            if on_step:
                on_step(replace(saved, deleted=deleted))
        note_whether_in_steps(False)
        saved = await save(whole)
    except Error as error:
        in_doubt = len(keys) if isinstance(error, OutcomeUnknown) else 0
        if not (deleted or in_doubt):
            raise
        if isinstance(error, Conflict):
            raise Unfinished(f"It deleted {deleted:,} records, and stopped as the store was rewound.") from error
        count = f"{deleted:,} or {deleted + in_doubt:,}" if in_doubt else f"{deleted:,}"
        stopped = f"It deleted {count} records, and then stopped ({type(error).__name__})."
        raise Unfinished(f"{stopped} Run it again to finish.") from error
    return replace(saved, deleted=deleted + (saved.deleted or 0))


def _seems_too_large(checkout: Checkout, next_step: Callable[[LocalView], list[bytes]]) -> bool:
    """By the local copy as it is."""
    with suppress(Error), checkout.noting_damage():
        return (view := checkout.local.view()).is_whole and bool(next_step(view))
    return False


def _next_step(start: bytes, end: bytes, is_first: bool, view: LocalView) -> list[bytes]:
    """No keys, if one commit can take all that are left."""
    step: list[bytes] = []
    count = size = 0
    for keys, _, _ in view.batches(start, end):
        count, size = count + len(keys), size + sum(map(len, keys)) + _BYTES_BESIDE_A_KEY * len(keys)
        commits = max(count / documents.MAX_COMMIT_RECORDS, size / documents.MAX_COMMIT_BYTES)
        if commits <= 1 / _STEPS_IN_A_FULL_COMMIT or not step:
            step += keys
        elif commits > 1 or not is_first:
            return step
    return []
