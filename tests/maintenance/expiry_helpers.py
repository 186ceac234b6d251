import json


async def set_keeps(node, keeps, **options):
    path = node.machine.path / "bucketlog.toml"
    tables = (f"[prefixes.{json.dumps(prefix)}]\nkeep = {json.dumps(keep)}\n" for prefix, keep in keeps.items())
    path.write_text("".join(tables))
    return await node.db.apply(**{"allow_expiry": True} | options)


async def keys_of(db):
    await db.sync()
    return [record.key async for record in db.scan()]
