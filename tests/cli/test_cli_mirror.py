"""`mirror set` and `mirror remove`, with the real client of directory buckets."""

import uuid

from support.waiting import until

from bucketlog_lab.store import Fault


def test_a_mirror_is_set_reported_followed_and_removed(cli, store):
    mirror = store.express_url(uuid.uuid4().hex)
    assert cli.json("mirror", "set", mirror)["commit"] == 1
    cli("put", "key", "1")
    assert cli.json("status")["mirror"] == {
        "url": mirror,
        "copies": 1,
        "poll_s": 0.125,
        "state": "current",
        "problem": None,
    }
    assert f"{mirror} answers" in cli("doctor").out

    cli.start("follow")
    until(lambda: store.stats().express().requests("GET", 304) > 10)
    store.add_fault(Fault("outage", prefix=store.express_url("")))
    cli("put", "key", "2")
    assert f"{mirror}, UNREACHABLE" in cli("status").out
    store.clear_faults()

    cli("mirror", "remove")
    assert cli.json("status")["mirror"] is None
    assert not any(map(store.read, store.list(f"{mirror}/")))


def test_an_ordinary_bucket_is_refused(cli, store):
    assert "directory bucket" in cli("mirror", "set", store.url("plain"), code=2).err
    assert cli.json("status")["commit"] == 0
