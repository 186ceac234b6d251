import pytest
from support.job_world import Starts
from support.schedule_world import ScheduleWorld


@pytest.fixture
def world():
    with ScheduleWorld() as world:
        yield world


@pytest.fixture
def starts():
    return Starts()
