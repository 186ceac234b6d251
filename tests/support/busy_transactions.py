"""Transactions that are repeated beside other writers."""

import asyncio
from itertools import count


def repeat(node, write, gap_s=0):
    async def repeating():
        for n in count():
            await write(node.db, n)
            await asyncio.sleep(gap_s)

    return node.spawn(repeating())


def summing_up(keys, seconds):
    async def sum_up(tx):
        versions = [tx.get(key).version for key in keys]
        await asyncio.sleep(seconds)
        tx.put("summary", sum(versions))

    return sum_up
