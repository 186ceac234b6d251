"""Open bugs in which a program crashes, or gets an error that is not bucketlog's or not true."""

import asyncio
import fcntl
import hashlib
import io
import json
import os
import signal
import subprocess
import sys

import pytest
from bucket.aws_settings import in_seconds
from bucket.scripted_server import ScriptedServer, reply
from open_bugs import expect, expect_no, open_bug
from protocol.test_short_of_memory import PROGRAM as SHORT_OF_MEMORY

from bucketlog import Unavailable, aio
from bucketlog.bucket.interface import Hint
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.environment import Environment
from bucketlog.standard_streams import read_some

INTERRUPTED_WITHIN = """
import asyncio
from bucketlog import aio
from bucketlog.stored_log import anchor

def interrupt(*_, decode=anchor._decode):
    anchor._decode = decode
    raise KeyboardInterrupt

async def opened():
    return await aio.open(follow=False, timeout=5)

run = asyncio.new_event_loop().run_until_complete
db = run(opened())
run(db.put("k", 0))
anchor._decode = interrupt
try:
    run(db.put("k", 1))
except KeyboardInterrupt:
    print("interrupted")
run(db.put("k", 2))
print("saved")
"""
WITH_NO_DESCRIPTOR = """
import contextlib, os, resource, bucketlog

db = bucketlog.open(timeout=3)
db.put("k", 1)
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
with contextlib.suppress(OSError):
    while True:
        os.open(os.devnull, os.O_RDONLY)
try:
    with contextlib.suppress(bucketlog.Error):
        db.jobs.submit("job")
    print("sound")
except OSError:
    print("raw")
"""


@open_bug("hang-46")
def test_a_call_with_no_free_descriptor_works_or_raises_an_error_of_bucketlogs(cli):
    said, errors = cli.start(command=[sys.executable, "-c", WITH_NO_DESCRIPTOR]).communicate()
    assert said, errors
    expect(said == b"sound\n", "it raised OSError")


@open_bug("apis-06")
@pytest.mark.skipif(sys.platform != "linux", reason="only there does the limit cover every allocation")
def test_the_ledgers_encoder_says_that_it_has_run_out_of_memory():
    program = "from bucketlog.jobs.ledger.ledger import encode" + SHORT_OF_MEMORY % "encode"
    status = subprocess.call([sys.executable, "-c", program])
    expect(status != -signal.SIGSEGV, "it died of SIGSEGV")
    assert status == 0


@open_bug("apis-07")
@pytest.mark.skipif(sys.version_info[:3] != (3, 13, 0), reason="seen only on that Python")
def test_a_loop_that_starts_tasks_eagerly_can_connect(url, tmp_path):
    async def init():
        asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
        await aio.init(url, tmp_path, timeout=5)

    with expect_no(Unavailable, "AssertionError"):
        asyncio.run(init())


@open_bug("loops-09")
def test_the_write_after_a_ctrl_c_inside_the_databases_own_task_is_saved(cli):
    said, errors = cli.start(command=[sys.executable, "-c", INTERRUPTED_WITHIN]).communicate()
    assert said.startswith(b"interrupted"), errors
    expect(b"KeyboardInterrupt" not in errors, "one Ctrl-C also ended the next write")
    assert b"saved" in said, errors


@open_bug("other-29")
async def test_a_throttled_refresh_of_a_login_is_no_denial(keyless, aws, url, monkeypatch):
    throttled = reply(429, b"{}", x_amzn_errortype="TooManyRequestsException")
    with ScriptedServer(throttled) as portal:
        for service in "SSO", "SSO_OIDC":
            monkeypatch.setenv(f"AWS_ENDPOINT_URL_{service}", portal.endpoint)
        monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
        (aws / "config").write_text(
            "[default]\nsso_session=work\nsso_account_id=123456789012\nsso_role_name=writer\n"
            f"[sso-session work]\nsso_region=us-east-1\nsso_start_url={portal.endpoint}\n"
        )
        token = dict.fromkeys(["accessToken", "refreshToken", "clientId", "clientSecret"], "dummy")
        token |= {"expiresAt": in_seconds(-60), "registrationExpiresAt": in_seconds(3600)}
        (aws / "sso/cache").mkdir(parents=True)
        (aws / f"sso/cache/{hashlib.sha1(b'work').hexdigest()}.json").write_text(json.dumps(token))
        answer = await (bucket := S3Bucket(url, Environment())).get("k", timeout_s=60)
        await bucket.close()
        assert portal.requests
    expect(answer.hint is not Hint.DENIED, answer.detail)


@open_bug("stalls-04")
def test_a_sum_of_over_4300_digits_is_printed_or_refused(cli):
    for key in "ab":
        cli("put", key, f'{{"n": {"9" * 4300}}}')
    _, errors = cli.start("scan", "--sum", "n").communicate()
    expect(b"ValueError" not in errors, "it ended with a traceback")


@open_bug("stalls-05")
def test_a_non_blocking_stream_with_a_high_descriptor_can_be_read():
    class Late(io.FileIO):
        def read(self, size):
            data = super().read(size)
            os.write(writing, b"x")
            return data

    reading, writing = os.pipe()
    os.set_blocking(reading, False)
    with (
        open(reading),
        open(writing, "w"),
        Late(fcntl.fcntl(reading, fcntl.F_DUPFD, 1024)) as stream,
        expect_no(ValueError, "select"),
    ):
        assert read_some(stream, 1) == b"x"
