"""Open bugs in stores to which release 0.2.0 made a commit that this one would not."""

from open_bugs import expect_no, open_bug

from bucketlog.api.database import checkout_of
from bucketlog.protocol.documents import build_request
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual


@open_bug("apis-10")
@virtual
async def test_a_store_whose_large_commit_repeated_a_key_takes_a_snapshot(world):
    world.tuning = Tuning(large_keys=10**6)  # that release judged no commit ahead
    db = (await world.start("a", follow=False)).db
    request = build_request({f"k{number:05}": "old" for number in range(50_000)})
    request.writes.keys.append(b"k00007")
    request.writes.values.append(b'"new"')
    await checkout_of(db).commit(request)
    await db.put("k00007", "later")
    with expect_no(ValueError, "keys must be distinct"):
        await db.snapshot(full=True)
