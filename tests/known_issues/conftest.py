import pytest
from support.shell import Shell

import bucketlog
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


@pytest.fixture
def cli(url, tmp_path):
    """A shell in a checkout of a new store."""
    shell = Shell(tmp_path / "mine")
    bucketlog.init(url, shell.folder)
    yield shell
    shell.close()
