"""A runner loads at its start all that it may need, since `pip install` can replace the files at any time."""

import subprocess
import sys

LATE_IMPORTS = """
import ast, inspect, sys
from bucketlog.jobs.runner import installation

installation.load()
for name, module in list(sys.modules.items()):
    if name.startswith(tuple(f"bucketlog.{package}." for package in installation._USED_LATER)):
        for node in ast.walk(ast.parse(inspect.getsource(module))):
            imported = node.module if isinstance(node, ast.ImportFrom) else ""
            if imported.startswith("bucketlog") and imported not in sys.modules:
                print(name, imported)
"""


def test_nothing_that_a_runner_uses_imports_more_of_bucketlog_later():
    assert subprocess.check_output([sys.executable, "-c", LATE_IMPORTS], text=True) == ""
