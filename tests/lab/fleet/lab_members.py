"""Functions that the fleet's tests run in members."""

import asyncio
import gc
import os
import sys


async def describe(link, argument):
    return {"argument": argument, "pid": os.getpid(), "key": os.environ.get("AWS_ACCESS_KEY_ID")}


async def surroundings(link, argument):
    return {
        "loop": type(asyncio.get_running_loop()).__name__,
        "collector": [gc.isenabled(), gc.get_freeze_count() > 1000, list(gc.get_threshold())],
        "has_jobs": "bucketlog.jobs.runner.runner" in sys.modules,
    }


async def echo(link, argument):
    answer = await link.ask("ready")
    while True:
        answer = await link.ask(answer)


async def fail(link, argument):
    raise ValueError("a member's own words")


async def linger(link, argument):
    link.send()
    await asyncio.sleep(3600)
