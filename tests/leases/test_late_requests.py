"""A holder's deadline also holds for a request that has had to wait for its connection."""

import asyncio
from contextlib import suppress

import pytest

import bucketlog
from bucketlog.bucket.http.connections import Pool
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog_lab.store import Fault


@pytest.mark.parametrize("target", [b"/head ", b"/inbox/"], ids=["swap", "post"])
def test_a_write_that_is_connected_after_the_deadline_is_not_sent(store, url, tmp_path, monkeypatch, target):
    request, late = Pool.request, []

    async def connect_late(pool, head, *rest):
        if not head.startswith(b"PUT") or b"/leases/" in head or lease.is_lost:
            return await request(pool, head, *rest)
        if target not in head:
            return Unknown(Hint.RACED, "so that it is posted", 412)
        store.set_faults([Fault("internal", method="PUT", prefix=f"{url}/leases/")])
        while not lease.is_lost:
            await asyncio.sleep(0.05)
        late.append(await request(pool, head, *rest))
        return late[-1]

    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, max_staleness=0, follow=False) as db:
        with suppress(bucketlog.LeaseLost), db.lease("x", ttl=5) as lease:
            monkeypatch.setattr(Pool, "request", connect_late)
            lease.put("late", 1)
        assert not db.get("late")
    assert late and all(isinstance(reply, Unknown) and reply.hint is Hint.UNSENT for reply in late)
