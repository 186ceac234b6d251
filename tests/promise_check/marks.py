"""When the checks that take minutes are run."""

import os

import pytest
from promise_check.world import IS_LARGE

pytestmark = pytest.mark.skipif(
    not (IS_LARGE and os.environ.get("OVERLOAD")), reason="set PROMISE_CHECK=large OVERLOAD=1"
)
