"""Reads the records of a checkout that may hold the only copy of saved writes."""

from contextlib import suppress

from bucketlog.bucket.client import logger
from bucketlog.checkout.checkout import Checkout
from bucketlog.errors import Diverged, InvalidInput
from bucketlog.local.held_records import HeldRecords
from bucketlog.local.holding import KeyRange, not_whole
from bucketlog.local.view import LocalView
from bucketlog.protocol import divergence


async def view_to_rescue(
    checkout: Checkout, keys: KeyRange, *, only_held: bool = False, at: object = None
) -> LocalView:
    """Like an offline read, but a diverged copy gives its records too."""
    if (view := await _view_as_it_is(checkout)).always_holds(*keys) or not (holding := view.tables.holding):
        _require_among(at, [])
        return view
    if not only_held:
        raise not_whole("An offline export of more than a kept prefix")
    held = HeldRecords(view, holding, view.position.commit)
    _require_among(at, earlier := sorted({each.commit - 1 for each in held.unfetched}))
    logger.warning("This export is partial: it has only the kept prefixes, and the changes of the newest commits.")
    if isinstance(at, int):
        return HeldRecords(view, holding, at)
    if earlier:
        logger.warning(
            "It leaves out the records that others' large commits may have changed. For those as they were before, "
            "export again with: %s",
            ", ".join(f"--held --at {commit}" for commit in earlier),
        )
    return held


def _require_among(at: object, commits: list[int]) -> None:
    if at is not None and at not in commits:
        raise InvalidInput("With `held`, `at` must be a commit that the export names without it.")


async def _view_as_it_is(checkout: Checkout) -> LocalView:
    """Unless it lacks a write that it saved."""
    with suppress(Diverged):
        if not await checkout.read_as_is(lambda view: view.status.is_diverged):
            return await checkout.read(lambda view: view, None, may_be_thin=True)
    if (
        view := checkout._local.shown_view() or checkout._local.view()
    ).position.round < checkout._local.owed.highest().round:
        with suppress(Diverged):
            return await checkout.read(lambda view: view, None)
        raise divergence.lost_write()
    logger.warning("This checkout has diverged, so it may hold records that no commit in the bucket holds.")
    return view
