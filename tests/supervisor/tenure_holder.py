"""Runs a shell script under a tenure, as a runner does. It obeys its input, and prints how the script ended."""

import asyncio
import sys
import time

from bucketlog import aio
from bucketlog.errors import LeaseLost
from bucketlog.leases.acquire import acquire
from bucketlog.leases.holding.tenure import Tenure
from bucketlog.supervisor import commands
from bucketlog.supervisor.children import run_child


async def obey(checkout, tenure, stop):
    steps = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(steps), sys.stdin)
    async for step in steps:
        match step.decode().split():
            case ["lose"]:
                tenure.lease.deadline.end("the test says so")
            case ["resume"]:
                await tenure.lease.abandon()
                tenure.resume(await acquire(checkout, tenure.lease.name, 30, 60))
            case ["end"]:
                tenure.end("the test says so")
            case ["stop"]:
                stop.set()
            case ["block", seconds]:
                time.sleep(float(seconds))
        print("suspended" if tenure.is_suspended else "done", flush=True)


async def main(ttl, script, preparation):
    commands._SERVE = f"{preparation}\n{commands._SERVE}"
    async with await aio.open(".") as db:
        tenure, stop = Tenure(await acquire(db._checkout, "lock/job", float(ttl), 60)), asyncio.Event()
        obeying = asyncio.create_task(obey(db._checkout, tenure, stop))
        try:
            exit = await run_child(db._checkout, tenure, ["sh", "-c", script], stop=stop, stdout=2)
            print(exit.status, flush=True)
        except LeaseLost:
            print("lost", flush=True)
        obeying.cancel()


asyncio.run(main(*sys.argv[1:]))
