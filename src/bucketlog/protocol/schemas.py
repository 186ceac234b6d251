"""Checks a value against a JSON Schema. The validator fetches nothing, and its patterns take linear time."""

import json
from contextlib import suppress
from functools import cached_property, lru_cache
from typing import TYPE_CHECKING, Any, Final

if TYPE_CHECKING:
    from jsonschema_rs import JsonTextValidator

# A pattern's worst time is its compiled size times the text's length. So the size of a schema's largest sets what
# each byte that it checks costs in a round's budget, and costly values are checked by their own writers.
_COSTS: Final = {1 << 9: 1, 1 << 13: 16, 1 << 17: 128}
_SHOWN: Final = 300
_CHOICES: Final = {
    "anyOf": "the value fits none of the schemas under 'anyOf'",
    "oneOf": "the value does not fit exactly one of the schemas under 'oneOf'",
}


class Schema:
    def __init__(self, text: bytes) -> None:
        """Raises `ValueError` if it is no schema, refers to another document, or has a pattern that backtracks."""
        import jsonschema_rs  # which takes as long to load as a whole `put`

        self._text, self._mismatch = text, jsonschema_rs.ValidationError
        for pattern_bytes, cost in _COSTS.items():
            self.cost = cost
            try:
                self._validator = _validator(text.decode(), pattern_bytes)
                return
            except jsonschema_rs.ValidationError as error:
                place = "/".join(map(str, error.instance_path))
                problem = f"at {place}, " * bool(place) + error.message
        raise ValueError(problem)

    def fault(self, value: bytes) -> tuple[str, str] | None:
        """The first field that does not fit, which is empty for the whole value, and why."""
        try:
            if self._validator.is_valid(value):
                return None
            if self._explainer:
                self._explainer.validate(value)
        except self._mismatch as error:
            about = error.kind.as_dict()
            named = [about["property"]] if "property" in about else about.get("unexpected", [])[:1]
            why = _CHOICES.get(error.kind.name, error.message)
            return ".".join(map(str, [*error.instance_path, *named]))[:_SHOWN], why[:_SHOWN]
        except ValueError as error:  # as for one that is nested over 127 deep
            return "", f"it cannot be checked ({error})"
        return "", "the value does not fit"

    @cached_property
    def _explainer(self) -> "JsonTextValidator | None":
        """It only words a refusal. None if a `$ref` points into a choice."""
        with suppress(ValueError, RecursionError):
            return _validator(json.dumps(json.loads(self._text, object_hook=_with_mute_choices)), max(_COSTS))
        return None


def _validator(text: str, pattern_bytes: int) -> "JsonTextValidator":
    from jsonschema_rs import JsonTextValidator, RegexOptions

    return JsonTextValidator(
        text,
        validate_formats=True,
        mask="the value",  # a refusal goes in the log, and what was refused must not
        pattern_options=RegexOptions(size_limit=pattern_bytes),
        offline=True,
    )


def _with_mute_choices(schema: dict[str, Any]) -> dict[str, Any]:
    """A failed choice lists every fault of every branch, which is exponential in a tree's depth. An `if` lists none."""
    for choice in _CHOICES:
        if isinstance(schema.get(choice), list) and isinstance(others := schema.get("allOf", []), list):
            schema["allOf"] = [*others, {"if": {choice: schema.pop(choice)}, "else": {choice: [False]}}]
    return schema


@lru_cache(maxsize=1024)
def compiled(text: bytes) -> Schema:
    return Schema(text)
