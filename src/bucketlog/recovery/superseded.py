"""The objects from before a recovery by the first release, which left no proof of what it went on from.

A healthy store has gone on without whatever they hold, and will collect them. So the upgrade names them, and no later
recovery asks about them. Any object that is put beside them afterwards is still judged.
"""

from typing import Final

from msgspec import json

from bucketlog.checkout import Checkout
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, State, Writes
from bucketlog.resets.noted_lineages import noted_in

_KEY: Final = SYSTEM + b"superseded"


async def note_superseded(checkout: Checkout, head: Head) -> None:
    forks = [each.fork for each in head.index.lineages if each.fork and each.cause == "recover"]
    if not forks or await checkout.read(lambda view: bool(noted_in(view) or view.get(_KEY)), None):
        return
    listed = (entry.key for entry in await checkout.client.whole_listing(names.LINEAGES))
    traces = (key for key in listed if names.is_segment(key) or "/snapshots/" in key or "/heads/" in key)
    keys = [key for key in traces if (round := names.round_of(key)) is not None and round <= forks[-1].round]
    request = Request(Writes([_KEY], [json.encode(keys)]), expect=[(_KEY, 0)])
    await checkout.update(lambda view: None if view.get(_KEY) else request, max_staleness_s=None)


def superseded_in(state: State) -> set[str]:
    return json.decode(entry[0], type=set[str]) if (entry := state.get(_KEY)) else set()
