"""The collector may run a finalizer anywhere, even half-way through the import of a module that it would use."""

import sys
from types import ModuleType

from bucketlog.environment import Environment
from bucketlog.local.table_set import TableSet


def test_a_table_set_that_is_dropped_in_the_middle_of_an_import_is_removed(tmp_path, monkeypatch):
    table_set = TableSet.create(tmp_path, Environment())
    ((path := table_set.path) / "table").touch()
    with monkeypatch.context() as patch:
        patch.setitem(sys.modules, "shutil", ModuleType("shutil"))
        del table_set
    assert not path.exists()
