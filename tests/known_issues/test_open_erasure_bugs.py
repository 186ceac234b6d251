"""Open bugs in which a value outlives its erasure."""


async def erase(db):
    await db.delete("token")
    await db.snapshot()
    await db.gc(keep_history=0)
