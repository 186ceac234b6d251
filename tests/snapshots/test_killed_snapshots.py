"""Real commands, at the default sizes, are killed at each of their uploads and deletions."""

import os
import subprocess
import sys
from itertools import count
from pathlib import Path
from random import Random

import pytest
from support.erasures import SECRET, files_with_secret, holds_secret
from support.waiting import until

import bucketlog
from bucketlog_lab.store import Fault


@pytest.mark.parametrize("command", ["snapshot", "gc --keep-history 0 --yes"])
def test_the_store_stays_whole_and_the_erasure_is_finished(store, url, tmp_path, command):
    random, folder = Random(0), tmp_path / "a"
    expected = {f"k{n:03}": random.randbytes(10_000).hex() for n in range(500)}
    bucketlog.init(url, folder)
    with bucketlog.open(folder, follow=False) as db:
        db.commit(put=expected)
        db.snapshot()

    for step in count():
        with bucketlog.open(folder, follow=False) as db:
            expected[key := f"k{step:03}"] = step
            db.commit(put={"token": SECRET, key: step})
            assert db.snapshot().layers
            db.delete("token")
        store.set_faults([Fault("hang_reply", "PUT,DELETE,POST", skip=step)])
        with subprocess.Popen([sys.executable, "-m", "bucketlog", "-C", folder, *command.split()]) as process:
            until(lambda: store.fired()[0] or process.poll() is not None)
            process.kill()
        was_killed = store.fired()[0]
        assert was_killed or process.returncode == 0
        store.clear_faults()
        with bucketlog.open(folder, follow=False) as db:
            db.verify(bucket=True)
        if not was_killed:
            break

    assert step >= 3
    bucketlog.join(url, tmp_path / "b")
    with bucketlog.open(folder, follow=False) as db:
        db.gc(keep_history=0)
    with bucketlog.open(tmp_path / "b", follow=False) as db:
        db.sync()
        assert {record.key: record.value for record in db.scan()} == expected
    assert not any(holds_secret(store.read(key)) for key in store.list(url + "/"))
    assert files_with_secret(tmp_path) == files_with_secret(Path(os.environ["XDG_CACHE_HOME"])) == []
