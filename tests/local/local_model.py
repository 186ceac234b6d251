"""A log kept beside a plain dict, to say what a local copy must answer."""

import itertools
import random
import sys

import pytest
from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.environment import Environment
from bucketlog.local.copy import Confirmation, LocalCopy
from bucketlog.local.folder import make_folder
from bucketlog.local.staging import StagedCopy
from bucketlog.protocol.encoding import Kind, wrap
from bucketlog.protocol.frames import Draft, Note, Verdict, attachment_payload, encode_attachment
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.index import Index, Lineage, SnapshotRef
from bucketlog.protocol.manifest import Manifest
from bucketlog.protocol.position import genesis
from bucketlog.protocol.records import END, SYSTEM, Writes, digest_bytes, record_hash
from bucketlog.replica.catch_up import CatchUp
from bucketlog.replica.proof import Proof
from bucketlog.replica.restore import restore
from bucketlog.stored_log.shared_objects import SharedObjects
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, VirtualEnvironment

TINY = Tuning(block_records=3, part_records=20, tail_changes=12, tail_rounds=9, kept_rounds=4, fold_min_tails=5)
START = genesis(b"s" * 16, b"l" * 8, 0.0)
_seeds = itertools.count()


class Machine(Environment):
    def __init__(self, cache=None, **changes):
        super().__init__(replace(TINY, **changes))
        self.cache = cache
        self.boot = "first boot"
        self.writes_left = None  # before the disk is full

    def boot_id(self):
        return self.boot

    def cache_folder(self):
        return self.cache

    def free_disk_bytes(self, folder):
        if self.writes_left is None:
            return 1 << 50
        self.writes_left -= 1
        return 0 if self.writes_left < 0 else 1 << 50


def virtual_copy(folder, cache=None):
    env = VirtualEnvironment(next(_seeds), TINY)
    env.cache_folder = lambda: cache
    make_folder(folder)
    return LocalCopy(folder, env)


class Log:
    def __init__(self, seed=0, keys=150):
        self.random = random.Random(seed)
        self.keys = [b"k%03d" % n for n in range(keys)] + [SYSTEM + b"job/%02d" % n for n in range(keys // 5)]
        self.position = START
        self.records = {}
        self.frames = []
        self.attachments = {}

    def commit(self, writes, attached=False):
        draft = Draft(self.position.lineage, self.position.commit)
        keys, values = list(writes), list(writes.values())
        name = f"attachments/{self.position.round}" if attached else ""
        draft.decide(self.random.randbytes(16), Verdict.COMMITTED, Note(attachment=name))
        if attached:
            data = encode_attachment(Writes(keys, values), self.position, paged=attached == "paged")
            self.attachments[name] = attachment_payload(START.store_id, data)
            draft.attached_changes = len(keys)
        else:
            draft.changes.extend(keys, values, [draft.commit] * len(keys))
        digest = int.from_bytes(self.position.digest)
        for key, value in writes.items():
            if key in self.records:
                digest -= record_hash(key, *self.records.pop(key))
            if value is not None:
                self.records[key] = value, draft.commit
                digest += record_hash(key, value, draft.commit)
        draft.digest = digest_bytes(digest)
        return self.land(draft)

    def land(self, draft):
        frame = draft.frame(self.position, 0.0)
        self.frames.append(frame)
        self.position = frame.position(START.store_id)
        return frame

    def random_commit(self):
        keys = self.random.sample(self.keys, self.random.randint(0, 8))
        writes = {key: None if self.random.random() < 0.3 else b"%d" % self.random.getrandbits(40) for key in keys}
        return self.commit(writes, attached=self.random.random() < 0.1)

    def feed(self, copy, rounds, tidy=True):
        for _ in range(rounds):
            copy.append([self.random_commit()], self.attachments, None)
            if tidy and copy.needs_compacting():
                copy.compact()

    def rows(self):
        return [(key, *self.records[key]) for key in sorted(self.records)]


def empty_copy(folder, env=None):
    make_folder(folder)
    copy = LocalCopy(folder, env or Machine())
    copy.files.database.create()
    StagedCopy(copy, SnapshotRef("", START, 0), []).publish(None, [], repair=False)
    return copy


def layered_copy(folder, log, env=None):
    """A copy with several parts, several runs and a tail."""
    copy = empty_copy(folder, env)
    while True:
        log.feed(copy, 1)
        view = copy.view()
        if len(view.tables.parts) > 3 and len(view.tables.runs) > 1 and view.layers:
            del view
            copy.sweep()
            return copy


def everything(view):
    return list(view.scan(b"", END))


class Published:
    """A log's snapshot and head in a virtual bucket."""

    def __init__(self, folder, rounds=150):
        self.bucket = VirtualBucket()
        self.objects = {}
        self.log = Log()
        self.source = empty_copy(folder)
        self.snapshots = [SnapshotRef("", START, 0)]
        self.advance(rounds)
        self.snapshot()
        self.advance(30)

    def advance(self, rounds):
        self.log.feed(self.source, rounds)

    def snapshot(self, parts=None, reset_commit=0):
        refs = self.upload(self.source.folded_parts(self.source.view()) if parts is None else parts)
        self.publish(Manifest(self.log.position, refs), reset_commit)

    def upload(self, tables):
        refs = [replace(table.ref, key=f"parts/{table.ref.checksum.hex()}") for table in tables]
        self.objects |= {ref.key: table.read() for ref, table in zip(refs, tables, strict=True)}
        return refs

    def publish(self, manifest, reset_commit=0):
        self.manifest, key = manifest, f"snapshots/{len(self.snapshots)}"
        self.objects[key] = manifest.encode()
        snapshot = SnapshotRef(key, self.log.position, manifest.size, reset_commit, layer_bytes=manifest.layer_bytes)
        self.snapshots.append(snapshot)

    def head(self):
        for key, payload in self.log.attachments.items():
            self.objects[key] = wrap(Kind.ATTACHMENT, START.store_id, START.lineage, payload)
        for key, body in self.objects.items():
            self.bucket.write(key, body)
        return Head(self.log.position, CombinerInfo(), list(self.log.frames), Index([], list(self.snapshots), [], 0, 0))

    def client(self, copy, client="client"):
        return BucketClient(self.bucket.client(client), copy.env, patience_s=30)

    async def restore(self, copy, head=None, client="client", **options):
        head = head or self.head()
        await restore(self.client(copy, client), copy, head, Confirmation(head.position, '"e"', 5.0), **options)

    async def catch_up(self, copy, name, **options):
        client, head = self.client(copy, name), self.head()
        head = replace(head, index=replace(head.index, lineages=[Lineage(START.lineage, None, "init")]))
        copy.env.tuning = replace(copy.env.tuning, replay_bias_bytes=0)
        catching_up = CatchUp(client, copy, SharedObjects(client, copy.files.shared, START.store_id))
        if options:
            await catching_up.restore(head, Confirmation(head.position, '"e"', 5.0), **options)
        else:
            proof = Proof(pytest.fail, [held := copy.status().position])
            await catching_up.reach(held, head, Confirmation(head.position, '"e"', 5.0), proof)
        assert everything(copy.view()) == self.log.rows()
        copy.check(thorough=True)
        return {r.key for r in self.bucket.requests if r.client == name and r.key.startswith("parts/")}

    def downloads(self, client=None):
        return self.bucket.count("GET", "parts/", client)


def flip_bit(path, bit):
    with path.open("r+b") as file:
        file.seek(bit // 8)
        byte = file.read(1)[0]
        file.seek(bit // 8)
        file.write(bytes([byte ^ 1 << bit % 8]))


def run_stopping_at(module, line, work, meanwhile):
    """False if the work has fewer lines."""
    lines, was_stopped = itertools.count(), False

    def trace(frame, event, _):
        nonlocal was_stopped
        if event == "line" and next(lines) == line:
            was_stopped = True
            meanwhile()
        return trace if frame.f_code.co_filename == module.__file__ else None

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(before)
    return was_stopped
