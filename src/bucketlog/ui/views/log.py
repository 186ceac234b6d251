"""The log: commits as they come, one commit in full, and the leases."""

from contextlib import aclosing
from typing import Final

from bucketlog.errors import Error, InvalidInput
from bucketlog.history.events import Commit
from bucketlog.ui.look import Context, Look
from bucketlog.ui.views.records import differences, lines_of

_PAGE: Final = 50


async def log(look: Look) -> Context:
    await look.view()
    last, until = look.number("last") or look.commit, look.number("until") or None

    async def commits() -> list[Commit]:
        found, system = list[Commit](), bool(look.text("system"))
        listing = look.db.log(look.text("prefix"), author=look.text("author"), until=until, system=system, brief=True)
        async with aclosing(listing):
            async for commit in listing:
                found += [commit] * (commit.commit <= last)
                if len(found) > _PAGE:
                    break
        return found

    return {"commits": await look.from_bucket(commits), "page": _PAGE}


async def commit(look: Look) -> Context:
    await look.view()
    if not (number := look.number("n")):
        raise InvalidInput("`n` must be a commit's number, from 1.")

    async def shown() -> Context:
        found = await look.db.log(after=number - 1, limit=1, system=True, brief=True)
        if not found or found[0].commit != number:
            raise InvalidInput(f"The log has no commit {number}.")
        keys = await look.db.show(number, limit=_PAGE) if found[0].changes else []
        values = [(lines_of(it.old_value) * bool(it.old_version), lines_of(it.value) * (not it.deleted)) for it in keys]
        lines = await look.offload(lambda: [differences(*pair) for pair in values])
        return {"commit": found[0], "keys": list(zip(keys, lines, strict=True))}

    return {"shown": await look.from_bucket(shown)}


async def leases(look: Look) -> Context:
    await look.view()
    if isinstance(found := await look.from_bucket(look.db.leases), Error):
        found = await look.db.leases(offline=True)
    return {"leases": sorted(found, key=lambda it: (it.state == "held", it.kind == "job", it.granted_at))}
