import asyncio
import io
import json

from msgspec.structs import replace
from support.upkeep import ON_REQUEST

ISSUE = {
    "type": "object",
    "required": ["status"],
    "properties": {"status": {"enum": ["open", "closed"]}, "labels": {"maxItems": 1}},
}
OPEN, BAD = {"status": "open"}, {"status": "hunter2"}
# A commit of 12 keys is then judged ahead, one of 60 has a round of its own, and an import of 60 is a reset.
SMALL = replace(ON_REQUEST, large_keys=10, shared_keys=200, import_commit_bytes=200, import_commit_share=0.0)


async def set_schemas(node, schemas, more="", **options):
    for number, schema in enumerate(schemas.values()):
        (node.machine.path / f"{number}.json").write_text(json.dumps(schema))
    tables = (f'[prefixes."{prefix}"]\nschema = "{number}.json"\n' for number, prefix in enumerate(schemas))
    (node.machine.path / "bucketlog.toml").write_text("".join(tables) + more)
    return await node.db.apply(**options)


async def contents(db):
    await db.sync()
    return {record.key: record.value async for record in db.scan()}


def others(count, prefix="issues/other/"):
    return {f"{prefix}{number}": OPEN for number in range(count)}


def importing(db, records):
    lines = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in records.items())
    return db.import_file(io.BytesIO(lines.encode()))


# Each gives "issues/7" that value, in one commit.
WAYS = {
    "put": lambda db, value: db.put("issues/7", value),
    "patch": lambda db, value: db.patch("issues/7", value),
    "transaction": lambda db, value: db.transact(lambda tx: tx.put("issues/7", value)),
    "attached": lambda db, value: db.put("issues/7", value | {"padding": "x" * 3000}),
    "judged ahead": lambda db, value: db.commit(put=others(12) | {"issues/7": value}),
    "attached and judged ahead": lambda db, value: db.commit(put=others(12) | {"issues/7": value, "x": "x" * 3000}),
    "patch judged ahead": lambda db, value: db.commit(patch=others(12) | {"issues/7": value}),
    "over a prefix": lambda db, value: db.commit(delete_prefix=["issues/"], patch=others(12) | {"issues/7": value}),
    "own round": lambda db, value: db.commit(put=others(60) | {"issues/7": value}),
    "small import": lambda db, value: importing(db, {"issues/7": value}),
    "large import": lambda db, value: importing(db, others(60) | {"issues/7": value}),
}


async def overtaken(world, node, work, overtaking):
    """The node's work is wholly prepared and sent, and `overtaking` lands first."""
    holds = [world.bucket.inject("hold", "PUT", key, client=node.name) for key in ("head", "inbox/")]
    working = node.spawn(work)
    await asyncio.sleep(2)
    assert not working.done()
    await overtaking
    for hold in holds:
        world.bucket.heal(hold)
    return await working
