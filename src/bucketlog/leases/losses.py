"""The leases that a process has lost, which refuse its unlabelled writes until it forgets them.

They are numbered on each store, so one number says which of them a thread or task is clear of.
"""

from dataclasses import dataclass

from bucketlog.leases.grants import describe


@dataclass
class Losses:
    """The leases that one process has lost on one store."""

    count: int = 0
    forgotten: int = 0
    latest: str = ""  # its name
    since: int | None = None  # the period that began with the earliest block whose loss refuses descendants
    runner: object = None  # whose jobs had the latest ones
    before_runner: int = 0  # how many came before those

    def add(self, name: str, period: int, runner: object) -> int:
        """Gives its number."""
        if runner is not self.runner:
            self.runner, self.before_runner = runner, self.count
        self.latest, self.since = name, period if self.since is None else min(period, self.since)
        self.count += 1
        return self.count

    def forget(self) -> None:
        self.forgotten, self.since = self.count, None

    def refusal(self, heard: int) -> str:
        """Why a write that has heard of that many losses is refused. Empty if it may go ahead."""
        if self.count <= max(heard, self.forgotten):
            return ""
        return (
            f"This process lost {describe(self.latest)}, and this write may be work for that lease. If it is not, "
            "make it in `db.unfenced()`. Once that work has stopped, call `db.forget_lost_leases()`."
        )
