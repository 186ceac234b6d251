"""Checks a value against a JSON Schema. The validator fetches nothing, and its patterns take linear time."""

from functools import lru_cache
from typing import Final

# A pattern's worst time is its compiled size times the text's length. So the size of a schema's largest sets what
# each byte that it checks costs in a round's budget, and costly values are checked by their own writers.
_COSTS: Final = {1 << 9: 1, 1 << 13: 16, 1 << 17: 128}
_SHOWN: Final = 300


class Schema:
    def __init__(self, text: bytes) -> None:
        """Raises `ValueError` if it is no schema, refers to another document, or has a pattern that backtracks."""
        import jsonschema_rs  # which takes as long to load as a whole `put`

        self._mismatch = jsonschema_rs.ValidationError
        for pattern_bytes, cost in _COSTS.items():
            self.cost = cost
            try:
                self._validator = jsonschema_rs.JsonTextValidator(
                    text.decode(),
                    validate_formats=True,
                    mask="the value",  # a refusal goes in the log, and what was refused must not
                    pattern_options=jsonschema_rs.RegexOptions(size_limit=pattern_bytes),
                    offline=True,
                )
                return
            except jsonschema_rs.ValidationError as error:
                place = "/".join(map(str, error.instance_path))
                problem = f"at {place}, " * bool(place) + error.message
        raise ValueError(problem)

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
