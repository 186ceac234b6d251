import asyncio
from unittest import mock

import pytest

from bucketlog import tasks

pytestmark = pytest.mark.quick  # so that CI runs it on the newest Python too


async def test_closing_ends_though_a_child_has_ended_and_is_not_yet_forgotten(monkeypatch):
    """From Python 3.12, gathering ended tasks does not yield, and a loop that never yields cannot be timed out."""
    stop = mock.AsyncMock(side_effect=[mock.DEFAULT] * 10 + [AssertionError("it spins")], wraps=tasks.stop)
    monkeypatch.setattr(tasks, "stop", stop)
    children = tasks.Children()
    child = children.start(mock.AsyncMock()())
    await asyncio.sleep(0)
    assert child.done()
    await children.close()
    assert stop.await_count == 1
