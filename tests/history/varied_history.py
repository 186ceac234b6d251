"""A history with every kind of commit in it."""

import asyncio
from random import Random

from support.upkeep import bulk_import


async def varied_history(db, seed=0):
    """Single, shared and large rounds, imports, snapshots and rewinds. Gives the records at each commit."""
    random, states = Random(seed), {0: {}}

    def note(commit, put, delete=()):
        state = states[commit - 1] | {key: (value, commit) for key, value in put.items()}
        states[commit] = {key: entry for key, entry in state.items() if key not in delete}

    def some(count, size=1):
        return {
            f"{random.choice('ab')}/{random.randrange(40):02d}": "x" * size + str(random.random()) for _ in range(count)
        }

    for step in range(60):
        if step % 20 == 7:
            note(await bulk_import(db, put := some(30)), put)
        elif step % 20 == 12:
            await db.snapshot()
        elif step % 25 == 18:
            to = random.randrange(len(states))
            states[(await db.rewind(to)).commit] = states[to]
        else:
            writes = [some(2, random.choice([1, 1, 1, 3000])) for _ in range(random.choice([1, 3]))]
            deletes = [[key for key in some(1) if key not in put] for put in writes]
            saved = await asyncio.gather(*(db.commit(put=p, delete=d) for p, d in zip(writes, deletes, strict=True)))
            for commit, put, delete in sorted(zip((s.commit for s in saved), writes, deletes, strict=True)):
                note(commit, put, delete)
    return states
