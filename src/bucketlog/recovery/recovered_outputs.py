"""Gathers jobs' shared output at the place where a recovery starts the store again."""

from collections.abc import Callable
from contextlib import aclosing
from functools import partial
from posixpath import dirname
from typing import NamedTuple

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.bucket.settings import require_general_purpose
from bucketlog.checkout import Checkout
from bucketlog.errors import InvalidInput, Unavailable
from bucketlog.local.view import LocalView
from bucketlog.protocol import names
from bucketlog.recovery.outputs import find_unlisted, list_outputs, send_outputs
from bucketlog.recovery.recovered_files import RecoveredFiles
from bucketlog.recovery.succession import Place, look_at
from bucketlog.recovery.survey import RecoverySurvey
from bucketlog.recovery.waivers import Waivers


class JobOutputs(NamedTuple):
    """What the ledger says of the objects that hold jobs' output."""

    shared: Callable[[LocalView], list[str]]  # the last one of each attempt
    late: Callable[[LocalView], list[str]]  # those of them that may never have been stored
    pruned: Callable[[LocalView, list[str]], list[str]]  # of these keys, those whose jobs are gone


async def output_source(checkout: Checkout, server: BucketClient, url: str) -> Place:
    require_general_purpose(url)
    async with aclosing(server.at(url)) as client:
        place = await look_at(client, server, checkout.folder, Waivers())
    if place.found.store_id != checkout.store_id:
        raise InvalidInput(f"{url} holds no backup or copy of this store, so nothing was recovered.")
    return place


class RecoveredOutputs:
    """For a finished survey. A `source` may be of another history, so it gives only what the ledger names."""

    def __init__(self, checkout: Checkout, survey: RecoverySurvey, ledger: JobOutputs, source: Place | None) -> None:
        self._checkout, self._survey, self._ledger, self._source = checkout, survey, ledger, source
        self._places = [*survey.predecessors.places, *([source] if source else [])]
        self.files = RecoveredFiles(checkout, survey, self._places)

    async def finding(self) -> str:
        if not (lacking := set(await self._shared())):
            return ""
        is_elsewhere = self._survey.is_elsewhere
        try:
            found = set(await list_outputs(self._checkout.client))
        except Unavailable as error:
            if is_elsewhere:
                raise
            return f" Jobs' shared output was not checked: {error.problem}."  # which must not keep the store down
        for place in self._places if is_elsewhere else ():
            async with aclosing(place.client()) as old:
                found.update(await list_outputs(old))
        if lacking := lacking - found:
            late = await self._checkout.env.offload(partial(self._ledger.late, self._checkout.local.view()))
            begun = set(map(dirname, found))
            lacking.difference_update(end for end in late if dirname(end) in begun)
        remedy = f"copy its {names.OUTPUTS} to this place afterwards"
        if is_elsewhere:
            remedy = f"name that with --output-from, or copy its {names.OUTPUTS} to the new place afterwards"
        return bool(lacking) * (
            f" The shared output of {len(lacking):,} of the jobs' attempts was not found. If a backup has it, {remedy}."
        )

    async def take(self) -> None:
        client, survey = self._checkout.client, self._survey
        if not (survey.is_elsewhere or survey.purge):  # a rollback also brings back what was erased
            return
        there, shared = set(await list_outputs(client)), await self._shared()
        for place in self._places if survey.is_elsewhere else ():
            async with aclosing(place.client()) as old:
                listed = await list_outputs(old)
                with survey.waivers.needing(old, names.OUTPUTS):
                    listed |= await find_unlisted(old, shared, there | listed.keys())
                lacking = [entry for key, entry in listed.items() if key not in there]
                if place is self._source:
                    named = await client.env.offload(partial(self._named, [entry.key for entry in lacking]))
                    lacking = [entry for entry in lacking if entry.key in named]
                unread: dict[str, Unavailable] = {}
                there.update(await send_outputs(old, client, lacking, {}, unread))
                survey.waivers.do_without_all(old, unread)
        if there and survey.left_out.commit is None:  # a copy may have the output of jobs that were deleted since
            find = partial(self._ledger.pruned, self._checkout.local.view(), sorted(there))
            try:
                await client.delete(await client.env.offload(find))
            except Unavailable as error:  # which must not keep the store down
                logger.warning("Deleted jobs' output stays until `bucketlog gc --keep-history 0` is run: %s", error)

    def _named(self, keys: list[str]) -> set[str]:
        """Those of the ledger's attempts, however these ended. Pruning alone would spare later attempts too."""
        view = self._checkout.local.view()
        begun = names.outputs_through(keys, view.position.commit)
        return set(begun).difference(self._ledger.pruned(view, begun))

    async def _shared(self) -> list[str]:
        return await self._checkout.env.offload(partial(self._ledger.shared, self._checkout.local.view()))
