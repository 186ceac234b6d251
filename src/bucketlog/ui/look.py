"""What a view is given: its address's parameters, and the ways to read the store."""

from collections.abc import Awaitable, Callable, Mapping
from typing import Any, TypeVar

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.api.results import Status
from bucketlog.errors import Error, HistoryGone, InvalidInput, Unavailable
from bucketlog.jobs.ages import confirmed_time
from bucketlog.local.view import LocalView
from bucketlog.ui.job_table import Jobs, JobTable

T = TypeVar("T")
Context = dict[str, Any]  # for a template


class Look:
    """One read of one address. It notes the commit that it shows, and when that was current."""

    def __init__(
        self, db: AsyncDatabase, table: JobTable, status: Status | None, query: Mapping[str, str], before: Context
    ) -> None:
        self.db, self.query, self.checkout = db, query, checkout_of(db)
        self.before = before  # what the last read of this address gave
        self._table, self._status = table, status
        self.offload = self.checkout.env.offload

    def text(self, name: str) -> str:
        return self.query.get(name, "")

    def number(self, name: str) -> int:
        if not ((text := self.text(name) or "0").isascii() and text.isdigit() and len(text) < 19):
            raise InvalidInput(f"`{name}` must be a whole number, not {text!r}.")
        return int(text)

    async def view(self) -> LocalView:
        return self._showing(await self.checkout.read(lambda view: view, None))

    async def jobs(self) -> Jobs:
        self._showing((jobs := await self._table.current()).view)
        return jobs

    async def from_bucket(self, read: Callable[[], Awaitable[T]]) -> T | Error:
        """For a part that the rest of the view can do without. A known outage is not waited for again."""
        if self._status and self._status.problem:
            return Unavailable("It is in the bucket, which is not answering.")
        try:
            return await read()
        except (Unavailable, HistoryGone) as error:
            return error

    def _showing(self, view: LocalView) -> LocalView:
        env = self.checkout.env
        self.commit, self.now = view.position.commit, confirmed_time(self.checkout, view)
        self.confirmed_at = env.now() - view.status.age_s(env)
        return view
