"""Runs a command in Linux namespaces of its own."""

import shutil
import subprocess

import pytest


def in_namespaces(*options):
    """The words to put before a command."""
    words = ["unshare", "--map-root-user", "--fork", *options]
    if not shutil.which("unshare") or subprocess.call([*words, "true"]):
        pytest.skip("this user cannot make such namespaces")
    return words
