import subprocess
import sys

import pytest

import bucketlog

HOLDER = """
from gevent import monkey
monkey.patch_all()
import time, bucketlog
with bucketlog.open() as db, db.lease("deploy", ttl=5):
    time.sleep(6)
    db.put("k", 1)
"""


def test_a_lease_is_renewed_under_gevent(url, tmp_path):
    pytest.importorskip("gevent")
    bucketlog.init(url, tmp_path)
    holder = subprocess.run([sys.executable, "-c", HOLDER], cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert (holder.returncode, holder.stderr) == (0, "")
