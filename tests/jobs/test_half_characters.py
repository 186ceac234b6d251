"""Half a character in a result's `fail` costs the job nothing. Anywhere else it would change a value."""

import asyncio

import pytest

from bucketlog import InvalidInput
from bucketlog.api.database import checkout_of
from bucketlog.jobs.output.result_file import ResultFile
from bucketlog_lab.simulation import virtual


async def read_result(world, content):
    file = ResultFile(checkout_of((await world.start("a")).db), 1)
    file.prepare("one")
    file.path.write_bytes(content)
    return await file.read(asyncio.Event())


@pytest.mark.parametrize("half", [rb"\ud83d", rb"\uDE00", b"\xfc"])
@virtual
async def test_it_becomes_a_question_mark_in_a_failure(world, half):
    result = await read_result(world, rb'{"put": {"k": "\ud83d\ude00 \\ud83d"}, "fail": "a %b"}' % half)
    assert result == {"put": {"k": "\U0001f600 \\ud83d"}, "fail": "a ?"}


@pytest.mark.parametrize("content", [rb'{"put": {"k": "\ud83d"}, "fail": "a"}', b'{"put": {"\xfc": 1}}', b'"\xfc"'])
@virtual
async def test_it_is_refused_in_a_record(world, content):
    with pytest.raises(InvalidInput, match="UTF-8"):
        await read_result(world, content)
