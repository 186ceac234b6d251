"""Finds out which runners are up, and tells them to drain or reload.

Heartbeats from idle runners would cost more than all their jobs. So the asker commits a roll call, and each runner
that sees it answers once, in the name of an empty object. One listing then gives a thousand answers. One that is
too long for a name is the object's body instead.
"""

import asyncio
import re
from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from hashlib import sha256
from typing import Final, Literal

import msgspec
from msgspec import Struct

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Fetched
from bucketlog.checkout import Checkout
from bucketlog.errors import Unavailable
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import Capabilities
from bucketlog.jobs.ledger.queues import Survey
from bucketlog.jobs.model import Aside, RunnerInfo
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Entry
from bucketlog.tasks import run_each

_ANSWERS: Final = "runners/"
_ANSWER_KEY: Final = re.compile(rf"{_ANSWERS}([0-9]{{15}})/([\w=-]+|long\.[0-9a-f]{{32}})")  # others may share it
_RUNNER: Final = re.compile(r".+/[0-9a-f]{8}")
_LONGEST_NAME: Final = 255  # MinIO's limit between two slashes
_PATIENCE_POLLS: Final = 5
_LEAST_POLL_S: Final = 1.0  # a runner also needs time to answer
_LOOK_S: Final = 0.5


class Answer(Struct, frozen=True, array_like=True):
    runner: str
    capabilities: str
    concurrency: int
    is_draining: bool
    version: str = ""
    lag_s: float = 0


async def answer(client: BucketClient, call: Entry, about: Answer) -> None:
    from importlib.metadata import version

    lag_s = round(max(0.0, client.clock.fine_time() - ledger.decode(call[0], float)), 2)
    text = ledger.encode(msgspec.structs.replace(about, version=version("bucketlog"), lag_s=lag_s))
    name, body = urlsafe_b64encode(text).decode(), b""
    if len(name) > _LONGEST_NAME:
        name, body = _long_name(text), text
    with suppress(Unavailable):
        await client.create(f"{_ANSWERS}{call[1]:015d}/{name}", body)


def _long_name(text: bytes) -> str:
    return f"long.{sha256(text).hexdigest()[:32]}"


async def call(checkout: Checkout) -> list[RunnerInfo]:
    """It waits a few polls for the runners that the ledger shows. An answer to a later call counts too."""
    client, env = checkout.client, checkout.env
    await checkout.sync()
    order = ledger.writes_of({keys.ROLL_CALL: ledger.encode(round(client.clock.fine_time(), 3))})
    commit = (await checkout.commit(Request(order, message="roll call"))).commit
    give_up_at = env.work_time() + _PATIENCE_POLLS * max(_LEAST_POLL_S, checkout.health.pace_s)
    answers: dict[str, Answer] = {}
    long_texts: dict[str, bytes] = {}  # by name

    async def read_long(found: re.Match[str]) -> None:
        reply = await client.get(found[0])
        if isinstance(reply, Fetched) and _long_name(reply.body) == found[2]:
            long_texts[found[2]] = reply.body

    while True:
        await asyncio.sleep(_LOOK_S)
        listed = [found for entry in await client.listing(_ANSWERS) if (found := _ANSWER_KEY.fullmatch(entry.key))]
        await run_each([found for found in listed if "." in found[2] and found[2] not in long_texts], read_long)
        outdated = []
        for found in listed:
            with suppress(ValueError):  # someone else's object, or one that is still to be read
                text = long_texts.get(found[2], b"") if "." in found[2] else urlsafe_b64decode(found[2])
                given = msgspec.json.decode(text, type=Answer)
                if int(found[1]) >= commit:
                    answers.setdefault(given.runner, given)
                else:
                    outdated.append(found[0])
        runners = await checkout.read(lambda view: _described(Survey(view, client.time()), answers), 0)
        if env.work_time() >= give_up_at or all(runner.state != "silent" for runner in runners):
            with suppress(Unavailable):
                await client.delete(outdated)
            return runners


def runners_named(view: LocalView, name: str) -> list[str]:
    """The runner of that name, or those whose names have it before the last slash."""
    return sorted(runner for runner in Survey(view, 0).runners if name in (runner, keys.machine_of(runner)))


def ordering(orders: Iterable[bytes], now: float, message: str) -> Request:
    return Request(ledger.writes_of(dict.fromkeys(orders, ledger.encode(round(now, 3)))), message=message)


def machine_named(name: str) -> str:
    """That machine, or that runner's."""
    return keys.machine_of(name) if _RUNNER.fullmatch(name) else name


def _described(survey: Survey, answers: dict[str, Answer]) -> list[RunnerInfo]:
    running = defaultdict(list)
    for id, claim in survey.claims.items():
        running[claim.runner].append(id)
    asides = defaultdict(list)
    for aside in survey.asides():
        asides[aside.machine].append(aside)

    def state_of(aside: list[Aside]) -> Literal["up", "paused", "aside"]:
        return "up" if not aside else "aside" if all(it.job for it in aside) else "paused"

    def described(name: str, given: Answer | None) -> RunnerInfo:
        able = survey.capabilities.get(given.capabilities if given else survey.runners[name], Capabilities({}, []))
        known, aside = (able.queues, sorted(able.jobs), running[name]), asides.get(keys.machine_of(name), [])
        if given is None:
            return RunnerInfo(name, "silent", *known, aside=aside)
        state: Final = "draining" if given.is_draining else state_of(aside)
        return RunnerInfo(name, state, *known, given.version, given.concurrency, given.lag_s, aside)

    return [described(name, answers.get(name)) for name in sorted(survey.runners.keys() | answers.keys())]
