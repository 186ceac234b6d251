"""Fills the templates. Whatever they are given is escaped."""

import re
from collections.abc import Mapping
from typing import Any, Final
from urllib.parse import urlencode

from jinja2 import Environment, PackageLoader, StrictUndefined
from markupsafe import Markup

from bucketlog import wording
from bucketlog.errors import Error
from bucketlog.jobs.ledger.keys import machine_of
from bucketlog.protocol.json_text import encode_decoded

_UNSEEN: Final = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")


def render(template: str, context: Mapping[str, Any]) -> str:
    return _TEMPLATES.get_template(f"{template}.html").render(context)


def link(view: str, query: Mapping[str, str] | None = None, /, **changes: object) -> str:
    """Relative, so that it keeps the token."""
    parameters = urlencode({name: value for name, value in {**(query or {}), **changes}.items() if value})
    return f"{view}?{parameters}" if parameters else view


def _visible(value: object) -> object:
    """With escapes for what would be invisible, or would reorder the text around it."""
    is_users = isinstance(value, str | Error) and not isinstance(value, Markup)
    return _UNSEEN.sub(lambda found: ascii(found[0])[1:-1], str(value)) if is_users else value


def _cut(text: str, most: int = 60) -> str:
    return text if len(text) <= most else f"{text[: most - 1]}…"


_TEMPLATES = Environment(
    loader=PackageLoader("bucketlog.ui"),
    autoescape=True,
    undefined=StrictUndefined,
    finalize=_visible,
    trim_blocks=True,
    lstrip_blocks=True,
    auto_reload=False,
)
_TEMPLATES.globals["link"] = link
_TEMPLATES.tests["unread"] = lambda part: isinstance(part, Error)
_TEMPLATES.filters |= {
    "counted": wording.counted,
    "duration": wording.duration,
    "moment": wording.moment,
    "size": wording.size,
    "number": "{:,.0f}".format,
    "json": lambda value: encode_decoded(value).decode(),
    "machine": machine_of,
    "cut": _cut,
}
