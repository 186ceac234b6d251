"""A config file that cannot be read may name another server, so the store is not looked for on AWS."""

import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

# It sends nothing. Root can read any file, so it first gives that up.
PRINT_THE_SERVER = """
import configparser, encodings.utf_8_sig, os
from bucketlog import InvalidInput
from bucketlog.bucket.settings import plain_settings
if os.geteuid() == 0:
    os.setuid(50001)
try:
    print(plain_settings(os.environ, "team", None).endpoint.host)
except InvalidInput as error:
    print(error)
"""


@pytest.mark.parametrize(
    ("closed", "variables", "shown"),
    [
        (None, {}, "127.0.0.1"),
        (".aws/config", {}, "Could not read"),
        (".aws", {}, "Could not read"),
        (".aws/config", {"AWS_ENDPOINT_URL": "http://127.0.0.2"}, "127.0.0.2"),
        (".", {}, "team.s3.us-east-1.amazonaws.com"),  # another user's home, as in many containers
    ],
)
def test_an_unreadable_config_is_not_an_empty_one(closed, variables, shown):
    with tempfile.TemporaryDirectory() as folder:
        (aws := Path(folder, ".aws")).mkdir()
        (aws / "config").write_text("[default]\nendpoint_url = http://127.0.0.1\n")
        for name in ".aws/config", ".aws", ".":
            Path(folder, name).chmod(0 if name == closed else 0o755)
        command = [sys.executable, "-c", PRINT_THE_SERVER]
        assert subprocess.check_output(command, env={"HOME": folder} | variables, text=True).startswith(shown)
