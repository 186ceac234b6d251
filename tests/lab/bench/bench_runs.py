"""Runs the lab's command, on the product or on a copy with a planted fault."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import bucketlog

LAB = [sys.executable, "-m", "bucketlog_lab"]
SMALL = ["--records", "500", "--profile", "none"]


def lab(*arguments):
    """A run's name seeds its plan and its values, and would otherwise be random."""
    name = [] if arguments[:2] == ("bench", "report") else ["--run=seeded"]
    return subprocess.run([*LAB, *map(str, arguments), *name], capture_output=True, text=True)


def figures(*arguments):
    done = lab(*arguments, "--json")
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout)


def problems_with(plant, tmp_path, *arguments):
    """What a run finds wrong with a product that has this code at the end of its `Database`'s module."""
    package = shutil.copytree(Path(bucketlog.__file__).parent, tmp_path / "bucketlog")
    with (package / "api" / "database.py").open("a") as source:
        source.write(plant)
    done = lab(*arguments, f"--product={package}", "--json")
    assert done.returncode == 1 and done.stdout, done.stdout + done.stderr
    return json.loads(done.stdout)["problems"]
