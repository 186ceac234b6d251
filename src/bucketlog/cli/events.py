"""A feed's events, as `watch --json` and `serve` give them."""

from typing import Any

from msgspec.structs import asdict

from bucketlog.api.streams import AsyncWatch
from bucketlog.history.events import Event, LineageChanged


def event_document(event: Event, feed: AsyncWatch) -> dict[str, Any]:
    """The JSON document for the event that the feed has just given."""
    kind = "lineage" if isinstance(event, LineageChanged) else "delete" if event.deleted else "put"
    return {"event": kind, **asdict(event), "ends_commit": (feed.commit or 0) >= event.commit}
