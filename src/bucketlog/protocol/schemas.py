"""Checks a value against a JSON Schema. The validator fetches nothing, and its patterns take linear time."""

from functools import lru_cache
from typing import Final

_PATTERN_BYTES: Final = 1 << 20  # once compiled
_PATTERN_COST: Final = 16
_SHOWN: Final = 300


class Schema:
    def __init__(self, text: bytes) -> None:
        """Raises `ValueError` if it is no schema, refers to another document, or has a pattern that backtracks."""
        import jsonschema_rs  # which takes as long to load as a whole `put`

        self._mismatch = jsonschema_rs.ValidationError
        try:
            self._validator = jsonschema_rs.JsonTextValidator(
                text.decode(),
                validate_formats=True,
                mask="the value",  # a refusal goes in the log, and what was refused must not
                pattern_options=jsonschema_rs.RegexOptions(size_limit=_PATTERN_BYTES),
                offline=True,
            )
        except jsonschema_rs.ValidationError as error:
            place = "/".join(map(str, error.instance_path))
            raise ValueError(f"at {place}, " * bool(place) + error.message) from None
        self.cost = _PATTERN_COST if b'"pattern' in text else 1  # of each byte that it checks, in a round's budget

    def fault(self, value: bytes) -> tuple[str, str] | None:
        """The first field that does not fit, which is empty for the whole value, and why."""
        try:
            self._validator.validate(value)
        except self._mismatch as error:
            about = error.kind.as_dict()
            named = [about["property"]] if "property" in about else about.get("unexpected", [])[:1]
            return ".".join(map(str, [*error.instance_path, *named]))[:_SHOWN], error.message[:_SHOWN]
        except ValueError as error:  # as for one that is nested over 127 deep
            return "", f"it cannot be checked ({error})"
        return None


@lru_cache(maxsize=1024)
def compiled(text: bytes) -> Schema:
    return Schema(text)
