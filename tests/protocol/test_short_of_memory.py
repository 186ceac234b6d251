"""msgspec's own `encode` crashes the process if it cannot grow its buffer."""

import subprocess
import sys

import pytest
from support.short_of_memory import PROGRAM


@pytest.mark.skipif(sys.platform != "linux", reason="only there does the limit cover every allocation")
@pytest.mark.parametrize("encode", ["pack", "encode_decoded"])
def test_an_encoder_that_runs_out_of_memory_says_so(encode):
    assert subprocess.check_output([sys.executable, "-c", PROGRAM % encode]) == b"out of memory\n"
