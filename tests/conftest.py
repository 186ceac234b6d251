"""Fixtures for every test: a guard that keeps S3 clients on this machine, the test store, and MinIO."""

import os
import resource
import shutil
import signal
import tempfile
import uuid
from pathlib import Path

import hypothesis
import pytest

from bucketlog.leases.fencing import holder_limit
from bucketlog_lab.machine import allow_many_files
from bucketlog_lab.store import SECRET_KEY, LocalStore
from bucketlog_lab.store.server.ports import bound_socket, endpoint_of
from bucketlog_lab.store.settings import client_environ

pytest.register_assert_rewrite("support")
collect_ignore = ["benchmarks"]  # they run when named, as in `.ci/release`
pytest_plugins = ["support.aws_settings"]
hypothesis.settings.load_profile("ci")  # seeded, with no deadline. For new examples: --hypothesis-profile=default

AMBIENT_PREFIXES = ("AWS_", "BUCKETLOG_", "BOTO_")
PROXY_VARIABLES = ("http_proxy", "https_proxy", "all_proxy")
# Tests whose paths start so make up `-m quick`, which should stay under a minute on two cores.
QUICK = """promises/test_promise promises/test_write protocol/ checkout/ resets/ recovery/ compatibility/
api/test_python_api replica/test_polling writer/test_write_guards local/test_local_state leases/test_lease_
jobs/test_job_ledger jobs/test_job_faults jobs/test_job_outages maintenance/test_collection
transfer/test_import_commits api/test_unusual"""


def pytest_itemcollected(item):
    if item.nodeid.removeprefix("tests/").startswith(tuple(QUICK.split())):
        item.add_marker("quick")


def pytest_configure(config):
    config.addinivalue_line("markers", "quick: part of the run that takes under a minute")
    # Simulated fleets keep hundreds of checkouts open in one process, and many shells allow 1,024 files.
    allow_many_files()
    # A script's background job ignores SIGINT, and so would every command that a test interrupts.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    # So with SIGHUP under nohup. A handler spares this process just as well, and is not inherited.
    if signal.getsignal(signal.SIGHUP) is signal.SIG_IGN:
        signal.signal(signal.SIGHUP, lambda *_: None)


def set_environ(monkeypatch, variables):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)


@pytest.fixture(scope="session", autouse=True)
def no_cloud(tmp_path_factory):
    """Session-wide, so that it also covers fixtures of wider scope than a test."""
    with pytest.MonkeyPatch.context() as patch, bound_socket("127.0.0.1", 0, shared=False) as never_listens:
        for name in list(os.environ):
            if name.startswith(AMBIENT_PREFIXES) or name.lower() in PROXY_VARIABLES:
                patch.delenv(name)
        set_environ(patch, client_environ(endpoint_of(*never_listens.getsockname()), "test", SECRET_KEY))
        for name in ("AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE", "BOTO_CONFIG"):
            patch.setenv(name, os.devnull)
        patch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))
        yield


@pytest.fixture(autouse=True)
def own_cache(monkeypatch):
    """Not under tmp_path, which tests expect to find empty."""
    cache = os.path.join(os.environ["XDG_CACHE_HOME"], uuid.uuid4().hex)
    monkeypatch.setenv("XDG_CACHE_HOME", cache)
    yield
    shutil.rmtree(cache, ignore_errors=True)


@pytest.fixture(scope="session")
def shared_store(no_cloud, tmp_path_factory):
    folder = tmp_path_factory.mktemp("store")
    with LocalStore(folder) as store:
        yield store
    shutil.rmtree(folder)


@pytest.fixture
def store(shared_store, monkeypatch):
    """The test store, with no faults and no counts. Its objects outlive the test, so use a fresh `url`."""
    if not shared_store.running:
        shared_store.restart()
    shared_store.reset()
    set_environ(monkeypatch, shared_store.environ("test"))
    return shared_store


@pytest.fixture
def url(store):
    return store.url(uuid.uuid4().hex[:12])


@pytest.fixture(scope="session")
def shared_minio(no_cloud, tmp_path_factory):
    if not shutil.which("minio"):
        if os.environ.get("CI") == "true":
            pytest.fail("CI must run the tests against MinIO, and `minio` is not on the PATH")
        pytest.skip("`minio` is not on the PATH")
    from support.minio_server import running_minio  # boto3 is slow to import, and most tests do not need it

    with running_minio(tmp_path_factory.mktemp("minio")) as minio:
        yield minio


@pytest.fixture
def minio(shared_minio, monkeypatch):
    set_environ(monkeypatch, shared_minio.environ())
    return shared_minio


def other_server(name):
    """Only on request, since each worker would start its own."""
    if not os.environ.get("OTHER_SERVERS"):
        pytest.skip("set OTHER_SERVERS=1 to test against Ceph and SeaweedFS")
    from support import other_servers

    with tempfile.TemporaryDirectory() as folder, getattr(other_servers, f"running_{name}")(Path(folder)) as server:
        yield server


@pytest.fixture(scope="session")
def ceph(no_cloud):
    yield from other_server("ceph")


@pytest.fixture(scope="session")
def seaweedfs(no_cloud):
    yield from other_server("seaweedfs")


@pytest.fixture(autouse=True)
def under_no_earlier_lease():
    """The programs of one test are no work of the leases that another lost in this process."""
    if holder_limit.limit_of(os.getpid()):
        resource.setrlimit(holder_limit._RLIMIT_LOCKS, [resource.getrlimit(holder_limit._RLIMIT_LOCKS)[1]] * 2)
