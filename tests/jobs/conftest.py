import pytest
from job_world import Starts
from schedule_world import ScheduleWorld


@pytest.fixture
def world():
    with ScheduleWorld() as world:
        yield world


@pytest.fixture
def starts():
    return Starts()
