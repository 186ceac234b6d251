"""Passes over all the records, shared among worker processes."""

import threading

import pytest
from local_model import Log, Machine, layered_copy

from bucketlog.local.copy import LocalCopy
from bucketlog.local.fold import recounted_digest
from bucketlog.local.view import Tables


@pytest.mark.parametrize("worker_records", [1, 10**9])
def test_a_recount_gives_the_logs_digest_only_if_it_has_every_record(tmp_path, worker_records):
    layered_copy(tmp_path, Log()).close()
    copy, stop = LocalCopy(tmp_path, Machine(worker_records=worker_records)), threading.Event()
    tables, digest = copy.view().tables, copy.files.state().base.digest
    assert recounted_digest(copy.scratch(), tables, stop) == digest
    assert recounted_digest(copy.scratch(), Tables(tables.parts[1:], tables.runs), stop) != digest


def test_a_copy_is_checked_without_leaving_files(tmp_path):
    layered_copy(tmp_path, Log()).close()
    before = set(tmp_path.rglob("*"))
    LocalCopy(tmp_path, Machine(worker_records=1)).check(thorough=True)
    assert set(tmp_path.rglob("*")) == before
