"""Starting and ending freezes."""

from collections.abc import Sequence
from shlex import join
from typing import Final, cast

from msgspec.structs import replace

from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import InvalidInput
from bucketlog.local.view import LocalView
from bucketlog.protocol.documents import encode_text, require_message
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.write_rules import Freeze, WriteRules

_MOST_FREEZES: Final = 100  # each write is held against them all
_KEPT_CHARACTERS: Final = 200  # of the message, which each refusal repeats


async def freeze(
    checkout: Checkout, prefix: str, author: str | None, message: str, fences: Sequence[Fence]
) -> Decision:
    """It replaces any with the same prefix and author."""
    new = replace(_named(prefix, author), by=checkout.env.author(), message=require_message(message)[:_KEPT_CHARACTERS])
    message = f"freeze {new.subject}" + f": {message}" * bool(message)

    def plan(view: LocalView) -> Request:
        rules = WriteRules.of(view)
        if len(others := _without(rules, new)) >= _MOST_FREEZES:
            raise InvalidInput(f"A store has at most {_MOST_FREEZES} freezes. End some, or freeze a shorter prefix.")
        return replace(rules, freezes=[*others, new]).replacing(view, {}, message)

    return cast(Decision, await checkout.update(plan, fences))


async def unfreeze(
    checkout: Checkout, prefix: str, author: str | None, message: str, fences: Sequence[Fence]
) -> Decision | None:
    """None if there is no freeze with just that prefix and author."""
    old = _named(prefix, author)
    message = f"unfreeze {old.subject}" + f": {message}" * bool(require_message(message))

    def plan(view: LocalView) -> Request | None:
        rules = WriteRules.of(view)
        others = _without(rules, old)
        return None if others == rules.freezes else replace(rules, freezes=others).replacing(view, {}, message)

    return await checkout.update(plan, fences)


def ending_command(it: Freeze) -> str:
    words = [f"--author={it.author}"] * bool(it.author) + ["--"] * it.prefix.startswith("-")
    return join(["bucketlog", "unfreeze", *words, *[it.prefix] * bool(it.prefix)])


def _named(prefix: str, author: str | None) -> Freeze:
    encode_text(prefix, "prefix")
    if author is not None and not encode_text(author, "author's name"):
        raise InvalidInput("The author's name is empty. To mean everyone, leave it out.")
    return Freeze(prefix, author or "")


def _without(rules: WriteRules, one: Freeze) -> list[Freeze]:
    return [it for it in rules.freezes if (it.prefix, it.author) != (one.prefix, one.author)]
