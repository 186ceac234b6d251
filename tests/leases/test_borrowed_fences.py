"""A release waits for the writes that have borrowed its fence, and those may wait for a release."""

import asyncio
from contextvars import Context

import bucketlog
from bucketlog.checkout import borrowing_writes
from bucketlog.leases.fencing.fences import PlainFence, ambient_fences, borrowers, inside, new_block


async def test_no_release_waits_for_a_write_that_waits_for_another(url, tmp_path, monkeypatch):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, follow=False) as db:
        checkout = db._inner._checkout
        first, second = (new_block(checkout, PlainFence(key, 1)) for key in (b"first", b"second"))
        with inside(first), inside(second):
            fences = Context().run(ambient_fences, checkout)
        monkeypatch.setitem(borrowing_writes, "write", fences)
        assert borrowers(checkout, b"first") == borrowers(checkout, b"second") == {"write"}

        waiting = asyncio.create_task(fences[0].goes_on_after(1))
        await asyncio.sleep(0)
        assert borrowers(checkout, b"first") == borrowers(checkout, b"second") == set()

        first.settle(was_held=True)
        assert await waiting
        assert borrowers(checkout, b"second") == {"write"}
