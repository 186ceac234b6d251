"""Defines jobs, and reads what they did."""

import json


def define(world, checkout, script, **settings):
    world.run(checkout, "join", world.url)
    lines = [f"{name} = {json.dumps(value)}" for name, value in {"command": ["sh", "-c", script], **settings}.items()]
    (world.folder / checkout / "bucketlog.toml").write_text("\n".join(["[jobs.task]", *lines]))


def lines_in(path):
    return path.read_text().count("\n") if path.exists() else 0


def outcomes(world, id):
    return [attempt["outcome"] for attempt in world.one("a", "job", "show", id)["attempts"]]
