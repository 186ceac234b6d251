"""Gathers the files that the records name at the place where a recovery starts the store again."""

from contextlib import aclosing, suppress
from functools import partial

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing, logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Unavailable
from bucketlog.protocol import files, names
from bucketlog.protocol.records import SYSTEM, show_key
from bucketlog.recovery.succession import Place
from bucketlog.recovery.survey import RecoverySurvey
from bucketlog.tasks import run_each

_NAMED_KEYS = 3


class RecoveredFiles:
    """For a finished survey. A piece's name is unique, so any of the `places` may give it."""

    def __init__(self, checkout: Checkout, survey: RecoverySurvey, places: list[Place]) -> None:
        self._checkout, self._survey = checkout, survey
        self._places = places if survey.is_elsewhere else []
        self._said_gone: set[str] = set()
        self._needed: dict[str, bytes] | None = None

    async def finding(self) -> str:
        try:
            lacking = await self._lacking()
        except Unavailable as error:
            if self._survey.is_elsewhere:
                raise
            return f" Files were not checked: {error.problem}."  # which must not keep the store down
        for place in self._places if lacking else ():
            async with aclosing(place.client()) as old:
                with self._survey.waivers.needing(old, names.FILES):
                    for entry in await old.whole_listing(names.FILES):
                        lacking.pop(entry.key, None)
        self._said_gone = set(lacking)
        return _describe(lacking)

    async def take(self) -> None:
        lacking = await self._lacking() if self._places else {}
        for place in self._places:
            async with aclosing(place.client()) as old:
                if lacking and not self._survey.waivers.covers(f"{old.bucket.url}/{names.FILES}"):
                    await run_each(list(lacking), partial(self._copy, old, lacking))

    async def look_again(self) -> None:
        """Until the recovery had landed, a collector of the history that it left out may have gone on deleting."""
        with suppress(Unavailable):
            if not self._said_gone.issuperset(lacking := await self._lacking()):
                logger.warning("%s", _describe(lacking).lstrip())

    async def _copy(self, old: BucketClient, lacking: dict[str, bytes], key: str) -> None:
        data = None
        with self._survey.waivers.needing(old, key), suppress(Missing, DamagedObject):
            _, data = await old.read(key, lambda data: (files.unwrap_piece(key, data), data))
        if data is not None:
            await self._checkout.client.overwrite(key, data)
            del lacking[key]

    async def _lacking(self) -> dict[str, bytes]:
        """The pieces that the place does not list, each with its record's key."""
        if self._needed is None:
            self._needed = await self._checkout.env.offload(self._find_needed)
        needed = dict(self._needed)
        for entry in await self._checkout.client.whole_listing(names.FILES) if needed else ():
            needed.pop(entry.key, None)
        return needed

    def _find_needed(self) -> dict[str, bytes]:
        """The tables' own lists would also give files that later changes have replaced."""
        view, needed = self._checkout.local.view(), dict[str, bytes]()
        spans = [(it.ref.first, it.ref.last) for it in (*view.tables.parts, *view.tables.runs) if it.ref.files]
        tail = (batch for layer in view.layers for batch in layer.stream(b"", SYSTEM))
        spans += [(batch.keys[0], batch.keys[-1]) for batch in tail if files.files_in(batch.values)]
        for batch in view.stream(min(spans)[0], max(last for _, last in spans) + b"\0") if spans else ():
            for key, file in zip(batch.keys, map(files.file_in, batch.values), strict=True):
                if file:
                    needed |= dict.fromkeys(files.piece_keys(file.id), key)
        return needed


def _describe(lacking: dict[str, bytes]) -> str:
    keys = sorted(set(lacking.values()))
    named = ", ".join(repr(show_key(key)) for key in keys[:_NAMED_KEYS])
    return bool(keys) * (
        f" The bytes of {len(keys):,} of the files were not found, such as {named}. "
        f"If a backup has them, copy its {names.FILES} to the store afterwards."
    )
