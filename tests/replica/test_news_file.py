"""The machine's news is written and read a few rounds at a time, and nothing in it is taken unchecked."""

import os
from random import Random

import pytest

from bucketlog.errors import Corrupt
from bucketlog.local.machine_cache import SharedFiles
from bucketlog.protocol.frames import Draft, Note, Verdict
from bucketlog.protocol.head import CombinerInfo, HeadHeader, MirrorInfo
from bucketlog.protocol.mirror_versions import KEPT_IDS
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import TAG_BYTES
from bucketlog.replica.mirror_trust import NEVER, MirrorTrust
from bucketlog.replica.news import News, NewsFile
from bucketlog.replica.waking import Waking
from bucketlog_lab.simulation.environment import VirtualEnvironment

START = genesis(b"s" * 16, b"l" * 8, 100.0)
KEPT_BYTES = 2000


class Machine:
    def __init__(self, folder):
        env = VirtualEnvironment()
        env.cache = self.folder = folder
        self.file = NewsFile(SharedFiles(env), "news")
        self.positions, self.frames, self.random = [START], [], Random(0)

    def next_news(self):
        draft = Draft(START.lineage, self.positions[-1].commit, bytes(16))
        draft.decide(self.random.randbytes(16), Verdict.COMMITTED, Note())
        draft.changes.extend([b"k"], [self.random.randbytes(self.random.randrange(300))], [draft.commit])
        self.frames.append(frame := draft.frame(self.positions[-1], 101.0))
        self.positions.append(frame.position(START.store_id))
        return News(HeadHeader(self.positions[-1], CombinerInfo(), 0, 0, 0, (0, 0)), "etag", 0, 0, 0, Waking())

    def post(self):
        assert self.file.write(self.next_news(), self.frames[-1].data, self.file.read(), KEPT_BYTES)

    @property
    def path(self):
        [path] = self.folder.glob("bucketlog-log/*")
        return path


def test_it_always_reaches_back_as_far_as_was_asked_and_stays_small(tmp_path):
    machine = Machine(tmp_path)
    for _ in range(100):
        machine.post()
        for held in machine.positions:
            if machine.positions[-1].log_bytes - held.log_bytes <= KEPT_BYTES:
                assert machine.file.read().frames_after(held) == machine.frames[held.round :]
        assert machine.path.stat().st_size <= 4096 + 2 * KEPT_BYTES
    with pytest.raises(Corrupt):
        machine.file.read().frames_after(START)


def test_each_round_is_written_about_twice_and_read_once(tmp_path, monkeypatch):
    machine, written, read, pwrite, pread = Machine(tmp_path), [], [], os.pwrite, os.pread
    monkeypatch.setattr(os, "pwrite", lambda file, data, at: written.append((at, data)) or pwrite(file, data, at))
    for _ in range(100):
        machine.post()
    assert sum(len(data) for at, data in written if at) < 2 * machine.positions[-1].log_bytes
    monkeypatch.setattr(os, "pread", lambda file, size, at: read.append(size) or pread(file, size, at))
    machine.file.read().frames_after(machine.positions[-2])
    assert read == [machine.frames[-1].size]


@pytest.mark.parametrize("harm", ["flipped", "cut"])
def test_no_damage_gives_other_rounds(tmp_path, harm):
    machine = Machine(tmp_path)
    for _ in range(3):
        machine.post()
    path, data, refused = machine.path, machine.path.read_bytes(), 0
    for at in range(len(data)):
        with path.open("r+b") as file:
            file.write(data[:at] + (bytes([data[at] ^ 1]) + data[at + 1 :] if harm == "flipped" else b""))
            file.truncate()
        try:
            assert (news := machine.file.read()) is None or news.frames_after(START) == machine.frames
        except Corrupt:
            refused += 1
    assert refused >= machine.positions[-1].log_bytes


def test_a_writer_that_was_stopped_during_an_erasure_cannot_reach_the_new_file(tmp_path):
    machine = Machine(tmp_path)
    machine.post()
    stale, late = machine.file.read(), machine.next_news()
    assert machine.file.write(machine.next_news(), machine.frames[-1].data, None, KEPT_BYTES)
    before = machine.path.read_bytes()
    machine.file.write(late, machine.frames[1].data, stale, KEPT_BYTES)
    assert machine.path.read_bytes() == before


def test_news_that_continues_nothing_leaves_no_earlier_round_in_the_file(tmp_path):
    machine = Machine(tmp_path)
    for _ in range(5):
        machine.post()
    assert machine.file.write(machine.next_news(), b"", None, KEPT_BYTES)
    assert not any(frame.data[-30:] in machine.path.read_bytes() for frame in machine.frames)


def test_the_longest_front_fits(tmp_path):
    machine, large = Machine(tmp_path), 1 << 62
    news, combining = (
        machine.next_news(),
        CombinerInfo(bytes(8), 9999, 9999, 9999, bytes(8), bytes(16), True, 9, bytes(8)),
    )
    news.header = HeadHeader(
        START, combining, large, large, large, (large, large), large, MirrorInfo(bytes(16), 999, 999)
    )
    news.etag = "e" * 256
    news.mirror = MirrorTrust(bytes(16), {large + n: NEVER for n in range(KEPT_IDS + 1)}, NEVER, news.etag, bytes(16))
    for count in range(200):
        news.waking = Waking().answering([number.to_bytes(TAG_BYTES) for number in range(count)], 1.0)
        assert machine.file.write(news, b"", None, KEPT_BYTES)
