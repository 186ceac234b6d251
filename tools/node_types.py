"""Writes the Node client's types from the signatures of `serve`'s methods. Run it after changing one, or a result."""

import inspect
from collections.abc import Mapping
from decimal import Decimal
from pathlib import Path
from types import NoneType, UnionType
from typing import Any, Literal, Union, get_args, get_origin, get_type_hints, is_typeddict

import msgspec

from bucketlog.api import results, views
from bucketlog.api.streams import AsyncListing
from bucketlog.cli.rpc.methods import METHODS, Method
from bucketlog.files import uploads
from bucketlog.history import events
from bucketlog.jobs import model
from bucketlog.jobs.output.transcript import Output
from bucketlog.jobs.triggers import backlog
from bucketlog.protocol.conditions import _OPERATORS

TARGET = Path(__file__).parents[1] / "clients/node/methods.d.ts"
HEADER = """// Written by tools/node_types.py from the signatures of `serve`'s methods.

import type { At, Exact, Json, Moment, Span } from "./index.js";
"""

LEASE = "{ name: string; generation: number; ttl: number; left_s: number }"
RESULTS: dict[str, Any] = {  # where the signature does not say what is sent
    "scan": list[results.Record] | list[results.Group] | results.Group,
    "ls": "{ name: string; commit: number; lineage: string }[]",
    "add": results.Saved,
    "watch": "{ commit: number }",
    "cancel": bool,
    "lease": LEASE,
    "lease.renew": LEASE,
    "jobs.logs": list[Output],
    "jobs.watch": "{ commit: number }",
    "jobs.wait": model.Job | None,
    "jobs.wait_many": list[model.Job],
}
PARAMETERS = {  # by name, for those that also take text or that the signature leaves open
    **dict.fromkeys(["delay", "ttl"], "Span"),
    **dict.fromkeys(["wait", "timeout"], "Span | null"),
    **dict.fromkeys(["since", "until"], "Moment | null"),
    **dict.fromkeys(["group_by", "sum"], "string | string[] | null"),
    "at": "At | null",
    "commit": "At",
    "amount": "number | bigint | Exact",
    "cancel id": "number",
    **dict.fromkeys(["put_file file", "get_file to"], "string"),
    "files": "{ [key: string]: string } | null",
    "jobs.logs id": "string",
    "scan fields": "string[] | null",
    "scan sort": "string[] | null",
    "where": "Condition[] | null",
    "commit where": "{ [key: string]: Condition[] } | null",
}
PLAIN = {str: "string", int: "number", float: "number", bool: "boolean", NoneType: "null", Decimal: "bigint | Exact"}
IMPORTED_FOR_TYPE_CHECKERS = {
    "Trigger": backlog.Trigger,
    **vars(views),
    **vars(events),
    **vars(model),
    **vars(uploads),
    "AsyncListing": AsyncListing,
}


class Declarations:
    def __init__(self) -> None:
        self.interfaces: dict[str, str] = {}

    def spell(self, kind: Any, anything: str = "Json") -> str:
        origin, parts = get_origin(kind), get_args(kind)
        if isinstance(kind, str):
            return kind
        if kind in (Any, object):
            return anything
        if kind in PLAIN:
            return PLAIN[kind]
        if origin is Literal:
            return " | ".join(msgspec.json.encode(part).decode() for part in parts)
        if origin in (Union, UnionType):
            return " | ".join(dict.fromkeys(self.spell(part, anything) for part in parts))
        if origin in (dict, Mapping):
            return f"{{ [key: string]: {self.spell(parts[1], anything)} }}"
        if origin:
            item = self.spell(parts[0], anything)
            return f"({item})[]" if "|" in item else f"{item}[]"
        self.declare(kind, anything)
        return kind.__name__

    def declare(self, kind: Any, anything: str) -> None:
        if is_typeddict(kind):
            fields = [
                self.parameter("", name, hint, name in kind.__optional_keys__)
                for name, hint in get_type_hints(kind).items()
            ]
        else:
            omits = kind.__struct_config__.omit_defaults
            fields = [
                f"{field.encode_name}{'?' * (omits and not field.required)}: {self.spell(field.type, anything)}"
                for field in msgspec.structs.fields(kind)
            ]
        body = "".join(f"  {field};\n" for field in fields)
        self.interfaces[kind.__name__] = f"export interface {kind.__name__} {{\n{body}}}\n"

    def parameter(self, method: str, name: str, hint: Any, is_optional: bool) -> str:
        spelled = PARAMETERS.get(f"{method} {name}") or PARAMETERS.get(name) or self.spell(hint, "unknown")
        return f"{name}{'?' * is_optional}: {spelled}"

    def method(self, name: str, method: Method) -> str:
        function = inspect.unwrap(method.function)
        names = {**IMPORTED_FOR_TYPE_CHECKERS, **function.__globals__}

        def hint(key: str) -> Any:
            found = function.__annotations__.get(key, Any)
            return (eval(found, names) if isinstance(found, str) else found) or NoneType

        params = [
            self.parameter(name, key, hint(key), it.default is not it.empty) for key, it in method._parameters.items()
        ]
        params += ["lease?: string", "generation?: number"] * method.is_fenceable
        listed = "".join(f"      {param};\n" for param in params)
        result = self.spell(RESULTS.get(name) or hint("return"))
        return f'  "{name}": {{\n    params: {{\n{listed}    }};\n    result: {result};\n  }};\n'


def declarations() -> str:
    found = Declarations()
    methods = "".join(found.method(name, method) for name, method in METHODS.items())
    found.spell(events.Event)
    operator = found.spell(Literal[_OPERATORS])
    condition = f"export type Condition = [field: string, operator: {operator}, value?: unknown];\n"
    return "\n".join(
        [HEADER, condition, f"export interface Methods {{\n{methods}}}\n", *sorted(found.interfaces.values())]
    )


if __name__ == "__main__":
    TARGET.write_text(declarations())
