"""`freeze` and `unfreeze`."""

from bucketlog.api.database import checkout_of
from bucketlog.cli.options import MESSAGE, Option, takes
from bucketlog.cli.session import Session
from bucketlog.maintenance.freezes import ending_command
from bucketlog.protocol.write_rules import Freeze, WriteRules

_PREFIX = Option("[PREFIX]", "only the keys that start with this", default="")
_AUTHOR = Option("--author NAME", "only this author's writes, by the whole name, user or host")


@takes(_PREFIX, _AUTHOR, MESSAGE, example='bucketlog freeze issues/ -m "incident 42"')
async def freeze(session: Session) -> None:
    args = session.args
    async with session.open_to_write() as db:
        saved = await db.freeze(args.prefix, author=args.author, message=args.message)
        it = Freeze(args.prefix, args.author or "")
        session.console.done(saved, f"Froze {it.subject}, as commit {saved.commit}. `{ending_command(it)}` ends that.")


@takes(_PREFIX, _AUTHOR, MESSAGE)
async def unfreeze(session: Session) -> int:
    args = session.args
    async with session.open_to_write() as db:
        saved = await db.unfreeze(args.prefix, author=args.author, message=args.message)
        subject, left = Freeze(args.prefix, args.author or "").subject, await checkout_of(db).read(WriteRules.of, None)
        others = "".join(f" Another remains, which `{ending_command(it)}` ends." for it in left.freezes)
        if saved is None:
            message = f"There is no freeze of just {subject}.{others}"
            return session.absent(message, db.position, prefix=args.prefix, author=args.author)
        session.console.done(saved, f"Ended the freeze of {subject}, as commit {saved.commit}.{others}")
    return 0
