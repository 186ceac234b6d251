"""How a long transfer tells its caller how far it has come."""

from collections.abc import Callable

Progress = Callable[[int, int], None]  # bytes so far, and in all


def unreported(done_bytes: int, total_bytes: int) -> None:
    """For a caller that gave no `Progress`."""
