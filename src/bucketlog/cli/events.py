"""A feed's events, as `watch`, `job watch` and `serve` give them."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from msgspec.structs import asdict

from bucketlog.api.streams import AsyncWatch
from bucketlog.history.events import Change, Event, LineageChanged

if TYPE_CHECKING:
    from bucketlog.cli.session import Session
    from bucketlog.jobs.model import Job


def event_document(event: "Event | Job", feed: AsyncWatch[Any]) -> dict[str, Any]:
    """The JSON document for the event that the feed has just given."""
    if isinstance(event, Change):
        kind = "delete" if event.deleted else "put"
    else:
        kind = "lineage" if isinstance(event, LineageChanged) else "job"
    return {"event": kind, **asdict(event), "ends_commit": (feed.commit or 0) >= event.commit}


async def print_feed(session: "Session", feed: AsyncWatch[Any], line_of: Callable[[Any], str]) -> None:
    """However it stops, it says how to resume."""
    console = session.console
    printed_through, is_printing = feed.commit, False
    try:
        console.note(f"Watching from after commit {feed.commit}.")
        with console.while_read():
            async for event in feed:
                is_printing = True
                if console.is_json:
                    console.documents([event_document(event, feed)])
                else:
                    console.lines([_lineage_line(event) if isinstance(event, LineageChanged) else line_of(event)])
                printed_through, is_printing = feed.commit, False
    except BaseException:
        if not is_printing:  # the feed goes on past commits to other keys, and history may pass the last event
            printed_through = feed.commit
        session.advice = f"The same command with `--after {printed_through}` as its start resumes."
        raise
    finally:
        await feed.aclose()


def _lineage_line(event: LineageChanged) -> str:
    return f"{event.commit}\t{event.cause}\tnew lineage {event.lineage}: records are as at {event.went_back_to}"
