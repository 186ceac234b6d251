"""What can happen to a store under a checkout on demand."""

from support.on_demand_stores import rows
from support.upkeep import bulk_import, recover


async def rewrite_and_collect(full):
    await full.db.commit(put=rows("k/", range(0, 4000, 20), 8), delete=["k/0010"])
    await full.db.snapshot(full=True)
    await full.db.gc(keep_history=0)


async def lose_head_and_recover(full):
    await full.db.put("k/0011", "new")
    del full.machine.world.bucket.objects["head"]
    await recover(full)


async def move_and_clear(full):
    await full.db.move("s3://elsewhere/store")
    for key in (bucket := full.machine.world.bucket).keys("lineages/"):
        bucket.delete(key)


CHANGES = {
    "collection": rewrite_and_collect,
    "small rewind": lambda full: full.db.rewind(6),
    "long rewind": lambda full: full.db.rewind(1),
    "import": lambda full: bulk_import(full.db, rows("k/", range(0, 4000, 33), 8)),
    "recovery": lose_head_and_recover,
    "move": move_and_clear,
}
