"""Crowds of writers, and their combiner."""

import asyncio
from typing import NamedTuple

from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.proposals import Post, Proposal, Request, decode_posts, new_id
from bucketlog.protocol.records import Writes
from bucketlog_lab.simulation import VirtualBucket
from bucketlog_lab.simulation.loop import running_loop
from bucketlog_lab.simulation.world import World


def s3_world(tuning=None, seed=0):
    return World(seed, tuning, VirtualBucket(seed, profile="s3"))


def front(world):
    return HeadBytes(world.bucket.read("head")).header


async def start_writers(world, count, commits):
    """Each adds to one key, and gives the commit numbers that it was told."""
    nodes = [await world.start(f"m{n}") for n in range(count)]

    async def write(node):
        return [(await node.db.commit(add={"n": 1})).commit for _ in range(commits)]

    return nodes, [node.spawn(write(node)) for node in nodes]


async def the_combiner(nodes):
    while not (combining := [node for node in nodes if node.db.is_combining]):
        await asyncio.sleep(0.01)
    return combining[0]


async def total(world):
    return (await (await world.start("reader", max_staleness=0)).db.get("n")).value


def leave_posts(world, count, each=1):
    """From writers that never look for their verdicts."""
    at, random = front(world).position, world.machine("gone").new_node().env.random
    for writer in range(count):
        request = Request(Writes([b"left/%d" % writer], [b"1"]), lineage=at.lineage)
        entries = [Proposal(new_id(at.round, 500, random), at.round, at.chain, "", request) for _ in range(each)]
        post = Post(b"w%d" % writer, world.bucket.time() + 60, entries)
        world.bucket.write(names.new_post(at.round, entries[0].id, 1, random), post.encode(at))


def note_heads(world):
    heads = []
    world.bucket.on_write = lambda key, body: key == names.HEAD and heads.append(HeadBytes(body).header)
    return heads


class Trip(NamedTuple):
    method: str
    key: str
    sent_at: float
    took_s: float

    def is_of(self, method, key):
        return (self.method, self.key) == (method, key)


def note_trips(world, node):
    """Its requests from now on, with the latency that the bucket draws for each."""
    trips, draw = [], world.bucket.round_trip_s

    def note(method):
        sent, took_s = world.bucket.requests[-1], draw(method)
        if sent.client == node.name:
            trips.append(Trip(method, sent.key, sent.time, took_s))
        return took_s

    world.bucket.round_trip_s = note
    return trips


async def one_machines_crowd(world, count=10):
    for n in range(1, count):
        world.machine(f"m{n}").beside(world.machine("m0"))
    return [await world.start(f"m{n}") for n in range(count)]


async def write(db, commits):
    """Gives the longest wait."""
    longest_s = 0.0
    for _ in range(commits):
        began_at = running_loop().time()
        await db.commit(add={"n": 1})
        longest_s = max(longest_s, running_loop().time() - began_at)
    return longest_s


def note_objects(world):
    objects, store_id = [], front(world).position.store_id

    def note(key, body):
        if key.startswith(names.inbox_shard(0)):
            objects.append(decode_posts(store_id, body))

    world.bucket.on_write = note
    return objects
