"""An exported file is what its name says."""

import gzip
import os

import pytest

from bucketlog import InvalidInput
from bucketlog.environment import Environment
from bucketlog.transfer.exporting import replacing
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

LINE = b'{"key":"k","value":1}\n'


@pytest.fixture
def world():
    with World() as world:
        yield world


@pytest.mark.parametrize("name", ["f.arrow", "F.TSV", "f.tsv.gz", "f.parquet.gz", "f.xlsx", "f.jsonl.zst", "f.tar.gz"])
@virtual
async def test_the_name_of_another_format_is_refused_before_anything_is_touched(world, tmp_path, name):
    db = (await world.start("a")).db
    (folder := tmp_path / "out").mkdir()
    (path := folder / name).write_text("old")
    world.bucket.inject("outage")
    for file in path, str(path):
        with pytest.raises(InvalidInput, match=r"is JSON Lines.*\.jsonl"):
            await db.export(file)
    assert (list(folder.iterdir()), path.read_text()) == ([path], "old")


@pytest.mark.parametrize("name", ["f", "f.jsonl", "f.json", "f.csv.jsonl", "f.2027-01-31", "f.gz", "F.JSONL.GZ"])
@virtual
async def test_any_other_name_gets_json_lines(world, tmp_path, name):
    db = (await world.start("a")).db
    await db.put("k", 1)
    await db.export(path := tmp_path / name)
    assert (gzip.decompress if name.lower().endswith(".gz") else bytes)(path.read_bytes()) == LINE


def test_a_gzip_stream_that_fails_does_not_look_whole(tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe.jsonl.gz")
    with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        with pytest.raises(InvalidInput), replacing(pipe, Environment()) as stream:
            stream.write(LINE)
            raise InvalidInput("The export fails.")
        with pytest.raises(EOFError):
            gzip.decompress(reader.read())
