"""A combiner of release 0.1.0 would save a request without the parts that it does not know, so it must see none."""

import pytest
from msgspec.structs import replace

from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, unpack, unwrap
from bucketlog.protocol.head import CombinerInfo, HeadBytes
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

NEWER = [{"patch": {"k": {"a": 1}}}, {"at_least": {"k": 0}}, {"at_most": {"k": 0}}, {"delete_prefix": ["k"]}]


@pytest.mark.parametrize("extra", [{}, {"add": {"k": 1}}, *NEWER], ids=str)
@virtual
async def test_only_a_plain_write_is_in_the_field_that_they_read(extra):
    with World() as world:
        a, posts = await world.start("a", follow=False), {}
        head = HeadBytes(world.bucket.read(names.HEAD)).whole()
        world.bucket.write(names.HEAD, replace(head, combining=CombinerInfo(b"other", 2, b"other")).encode())
        world.bucket.on_write = lambda key, body: key.startswith(names.INBOX) and posts.update({key: body})
        await a.db.commit(put={"plain": 1}, **extra)
        assert names.BELL in posts and len(posts) > 1
        for body in posts.values():
            _writer, _expires, proposals, *_ = unpack(unwrap(Kind.POST, head.position.store_id, body), list)
            assert len(proposals) == (0 if extra else 1)
