"""Stores at several places of one virtual bucket."""

from bucketlog import aio
from bucketlog.protocol.encoding import Kind, kind_of

HOME, NEW, THIRD, BACKUP = "s3://virtual/store", "s3://virtual/new", "s3://other/third", "s3://virtual/backup"
FAR = "https://far.example"


async def start_at(world, name, url, endpoint=None, **options):
    """A process whose settings lead to that place. Its machine joins there if it has no checkout."""
    node = world.machine(name).new_node()
    node.bucket = world.bucket.place(url, endpoint).client(node.name)
    if not any(node.machine.path.iterdir()):
        await node.run(node.join())
    await node.run(node.open(**options))
    return node


def recover_to(node, url, **options):
    """A forced one is a rehearsal, unless it is said to be a failover."""
    helper = node.machine.new_node()
    options.setdefault("rehearsal", options.get("force", False) and not options.get("failover"))
    return helper.run(aio.recover(node.machine.path, to=url, environment=helper.env, bucket=node.bucket, **options))


def copy_by_hand(source, target):
    """As any tool does: the same bytes, with new dates."""
    for key in source.keys():  # noqa: SIM118
        target.write(key, source.read(key))
    return target


def open_places(world):
    """Those whose head is neither a backup's nor a forwarding address."""
    return [place.url for place in world.bucket.places.values() if kind_of(place.read("head") or b"") == Kind.FRONT]


def contents(place):
    return {key: place.read(key) for key in place.keys() if not key.startswith("probe/")}  # noqa: SIM118
