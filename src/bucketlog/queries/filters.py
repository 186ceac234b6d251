"""Picks the records that meet every condition, and explains a filter that can find none."""

import re
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate, compress, repeat
from typing import Final

from bucketlog.local.view import Columns
from bucketlog.protocol.conditions import Condition
from bucketlog.protocol.fields import ABSENT, read_columns, type_names

_PLAIN_TEXT: Final = re.compile(r"[ !#-.0-\[\]-~]*")  # which JSON can spell only as it is, or with
_ESCAPED_ASCII: Final = re.compile(rb"\\u00[2-7]")


class Filter:
    """It notes the types that it meets in each field, until one is a type that the condition could match."""

    def __init__(self, conditions: Sequence[Condition]) -> None:
        self.conditions = conditions
        self._typed = [each for each in conditions if each.operator != "missing"]  # which may rightly find nothing
        self.met: dict[str, set[str]] = {each.field: set() for each in conditions}
        texts = [each.values[0] for each in conditions if each.operator in ("==", "has")]
        self._texts = [b'"%b"' % text.encode() for text in texts if type(text) is str and _PLAIN_TEXT.fullmatch(text)]

    def matches(self, batch: Columns) -> Columns:
        """The first condition usually leaves few records, so only those have their other fields read."""
        conditions = self.conditions
        if self.never_met():
            return self._meeting(conditions, batch)
        for text in self._texts:
            batch = _may_hold(text, batch)
        return self._meeting(conditions[1:], self._meeting(conditions[:1], batch))

    def _meeting(self, conditions: Sequence[Condition], batch: Columns) -> Columns:
        keys, values, _ = batch
        if not (conditions and keys):
            return batch
        places: Sequence[int] = range(len(keys))
        for condition, column in zip(conditions, read_columns([it.field for it in conditions], values), strict=True):
            if condition.types.isdisjoint(met := self.met[condition.field]):
                met |= type_names(column)
            if len(places) < len(column):
                column = [column[place] for place in places]
            places = list(compress(places, condition.test(column, type_names(column))))
        return _picked(batch, places)

    def never_met(self) -> list[Condition]:
        """Those whose field has not yet had their type."""
        return [each for each in self._typed if each.types.isdisjoint(self.met[each.field])]

    def has_met_only_another_type(self) -> bool:
        """In some field. Null does not count on either side, since a field of any type may be null now and then."""
        return any(it.types - {"null"} and self.met[it.field] - {ABSENT, "null"} for it in self.never_met())

    def note(self, met: Mapping[str, Iterable[str]]) -> None:
        """What a worker or an index has met."""
        for field, types in self.met.items():
            types.update(met.get(field, ()))

    def warnings(self, records: str) -> list[str]:
        """One for each condition whose field never had its type. `records` says which were looked at."""
        problems = (mismatch(each.field, self.met[each.field], each.types, records) for each in self._typed)
        return [f"Nothing matched: {problem}" for problem in problems if problem]


def _may_hold(text: bytes, batch: Columns) -> Columns:
    """Less the values whose bytes lack the quoted text, which is far quicker to see than to parse them."""
    joined = b"\0".join(batch[1])  # no JSON has that byte
    if b"\\" in joined and _ESCAPED_ASCII.search(joined):
        return batch
    *gaps, rest = joined.split(text, most := len(batch[1]) // 4)
    if len(gaps) == most and text in rest:  # too common to be worth it
        return batch
    return _picked(batch, list(dict.fromkeys(accumulate(map(bytes.count, gaps, repeat(0))))))


def _picked(batch: Columns, places: Sequence[int]) -> Columns:
    keys, values, versions = batch
    if len(places) == len(keys):
        return batch
    return [keys[at] for at in places], [values[at] for at in places], [versions[at] for at in places]


def mismatch(field: str, met: set[str], wanted: set[str], records: str) -> str | None:
    """What to say if the field was met with none of the types that were wanted."""
    if met == {ABSENT}:
        return f"none of {records} has the field {field!r}."
    if not (met and wanted and wanted.isdisjoint(met)):
        return None
    found, sought = (" or ".join(sorted(types - {ABSENT})) for types in (met, wanted))
    problem = f"in {records}, the field {field!r} is always {found}, and never {sought}."
    if "text" in met and wanted & {"a number", "true or false"}:
        problem += """ A CSV import stores text unless --type says otherwise. In the shell, 'id="7"' asks for text."""
    return problem
