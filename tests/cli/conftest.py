import pytest
from support.shell import Shell

import bucketlog


@pytest.fixture(scope="session")
def bytecode_folder(tmp_path_factory, worker_id):
    """One for all workers, so that no test's work depends on whether it is its worker's first."""
    own = tmp_path_factory.getbasetemp()
    return (own if worker_id == "master" else own.parent) / "bytecode"


@pytest.fixture(autouse=True)
def cached_bytecode(monkeypatch, bytecode_folder):
    """Where caching is turned off, each of these many processes would compile the package anew."""
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    monkeypatch.setenv("PYTHONPYCACHEPREFIX", str(bytecode_folder))


@pytest.fixture
def shells(tmp_path):
    made = []

    def make(name):
        made.append(Shell(tmp_path / name))
        return made[-1]

    yield make
    for shell in made:
        shell.close()


@pytest.fixture
def nowhere(shells):
    return shells("nowhere")


@pytest.fixture
def cli(shells, url):
    shell = shells("mine")
    bucketlog.init(url, shell.folder)
    return shell


@pytest.fixture
def teammate(cli, url, tmp_path):
    """Another checkout of the same store, through the Python API."""
    bucketlog.join(url, tmp_path / "teammate")
    with bucketlog.open(tmp_path / "teammate", max_staleness=0, follow=False) as db:
        yield db
