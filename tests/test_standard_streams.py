"""Streams that another program has made non-blocking, in a program with many files open."""

import fcntl
import io
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from bucketlog.standard_streams import read_some, write_all


@pytest.fixture
def high_pipe():
    low = os.pipe()
    yield (high := [fcntl.fcntl(end, fcntl.F_DUPFD, 1024) for end in low])
    for end in *low, *high:
        os.close(end)


def test_one_with_a_high_descriptor_can_be_read(high_pipe):
    class Late(io.FileIO):
        def read(self, size):
            data = super().read(size)
            os.write(writing, b"x")
            return data

    reading, writing = high_pipe
    os.set_blocking(reading, False)
    assert read_some(Late(reading, closefd=False), 1) == b"x"


def test_one_with_a_high_descriptor_can_be_written_though_it_is_full(high_pipe, monkeypatch):
    def write_or_have_it_drained(descriptor, data, write=os.write):
        try:
            return write(descriptor, data)
        except BlockingIOError:
            reads.append(pool.submit(os.read, reading, 1 << 20))
            raise

    (reading, writing), reads = high_pipe, []
    os.set_blocking(writing, False)
    room = os.write(writing, bytes(1 << 20))
    with ThreadPoolExecutor() as pool, monkeypatch.context() as patch:
        patch.setattr(os, "write", write_or_have_it_drained)
        write_all(writing, b"x")
    assert reads[0].result() + os.read(reading, 1 << 20) == bytes(room) + b"x"
