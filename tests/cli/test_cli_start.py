"""Most of a command's time goes on loading modules, about 0.4 ms for each of ours. Their number suits any host."""

import re

import pytest

LIBRARIES_FOR_OTHER_WORK = {"aiohttp", "botocore", "email", "http", "jinja2", "numpy", "pyarrow", "sqlite3"}


@pytest.mark.parametrize(("words", "most"), [(["get", "a"], 195), (["put", "a", "2"], 270)])
def test_a_command_loads_few_modules(cli, words, most):
    cli("put", "a", "1")
    report = cli(*words, env={"PYTHONPROFILEIMPORTTIME": "1"}).err
    packages = re.findall(r"(?m)^import time: .*\| +(\w+)", report)
    assert 100 < packages.count("bucketlog") <= most, "Import what only some commands need where it is first used."
    assert LIBRARIES_FOR_OTHER_WORK.isdisjoint(packages)
