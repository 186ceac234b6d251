"""Profiles, SSO and roles, against loopback mocks of the services that grant them."""

import asyncio
import hashlib
import json
import os
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta
from functools import partial

import botocore.compat
import botocore.credentials
import pytest
from bucket.scripted_server import refusal, reply

from bucketlog.bucket.interface import Fetched, Hint
from bucketlog.environment import Environment

WAIT = {"timeout_s": 60}
OK = reply(body=b"x", etag='"e"')
ROLE = "arn:aws:iam::123456789012:role/writer"


class Hurried(Environment):
    skipped_s = 0.0
    lookups = 0

    def now(self):
        return super().now() + self.skipped_s

    async def offload(self, work):
        result = await super().offload(work)
        self.lookups += 1
        return result


def in_an_hour():
    return (datetime.now(UTC) + timedelta(hours=1)).strftime("%Y-%m-%dT%H:%M:%SZ")


def role_keys(key_id):
    keys = {"Code": "Success", "AccessKeyId": key_id, "SecretAccessKey": "s", "Token": "t", "Expiration": in_an_hour()}
    return reply(body=json.dumps(keys).encode())


def sts_keys(request):
    action = "AssumeRoleWithWebIdentity" if b"WithWebIdentity" in request.body else "AssumeRole"
    keys = (
        "<AccessKeyId>GRANTED</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken>"
        f"<Expiration>{in_an_hour()}</Expiration>"
    )
    result = f"<{action}Result><Credentials>{keys}</Credentials></{action}Result>"
    return reply(body=f"<{action}Response>{result}</{action}Response>".encode())


@pytest.fixture
def aws(tmp_path):
    (tmp_path / ".aws").mkdir()
    return tmp_path / ".aws"


@pytest.fixture
def keyless(aws, serve, open_bucket):
    """A bucket with no keys in its environment, and a function that reads from it and says which key signed."""

    def start(answer=OK, env=None, **variables):
        server = serve(answer)
        environ = {
            "HOME": str(aws.parent),
            "AWS_ENDPOINT_URL": server.endpoint,
            "AWS_EC2_METADATA_SERVICE_ENDPOINT": server.endpoint,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_DEFAULT_REGION": "us-east-1",
        }
        bucket = open_bucket("s3://b/p", environ | variables, env)

        async def signing_key():
            answer = await bucket.get("k", **WAIT)
            assert isinstance(answer, Fetched), answer
            return server.requests[-1].headers["authorization"].split("=")[1].split("/")[0]

        return bucket, signing_key

    return start


async def test_no_credentials_says_what_to_do(keyless):
    bucket, _ = keyless()
    answer = await bucket.get("k", **WAIT)
    assert (answer.hint, answer.code) == (Hint.DENIED, "NoCredentials")
    assert "AWS_PROFILE" in answer.detail


async def test_an_unknown_profile_is_named(keyless):
    bucket, _ = keyless(AWS_PROFILE="typo")
    assert "typo" in (await bucket.get("k", **WAIT)).detail


async def test_plain_keys_in_a_profile_need_no_child_process(keyless, aws):
    (aws / "config").write_text("[default]\nregion=us-east-1\n[profile other]\nrole_arn=unused\n")
    (aws / "credentials").write_text("[default]\naws_access_key_id = PLAIN\naws_secret_access_key = s%s\n")
    env = Hurried()
    _, signing_key = keyless(env=env)
    assert (await signing_key(), env.lookups) == ("PLAIN", 0)


@pytest.mark.parametrize("section", ["profile work", 'profile "work"'])
async def test_a_role_beats_the_same_profiles_plain_keys(keyless, aws, section):
    (aws / "config").write_text(f"[{section}]\nrole_arn={ROLE}\nsource_profile=work\n")
    (aws / "credentials").write_text("[work]\naws_access_key_id=PLAIN\naws_secret_access_key=s\n")
    _, signing_key = keyless(lambda request: sts_keys(request) if request.body else OK, AWS_PROFILE="work")
    assert await signing_key() == "GRANTED"


async def test_a_profile_is_read_again_when_its_keys_are_rejected(keyless, aws):
    def write(key_id):
        (aws / "credentials").write_text(f"[work]\naws_access_key_id={key_id}\naws_secret_access_key=s\n")

    def reject_old(request):
        return refusal(400, "ExpiredToken") if "=OLD/" in request.headers["authorization"] else OK

    write("OLD")
    env = Hurried()
    bucket, signing_key = keyless(reject_old, env, AWS_PROFILE="work")
    assert (await bucket.get("k", **WAIT)).hint is Hint.FAILED
    write("NEW")
    env.skipped_s = 10
    async with asyncio.timeout(60):
        while not isinstance(await bucket.get("k", **WAIT), Fetched):
            await asyncio.sleep(0.05)
    assert await signing_key() == "NEW"


async def test_an_assumed_role(keyless, aws, serve):
    (aws / "credentials").write_text("[base]\naws_access_key_id=BASE\naws_secret_access_key=s\n")
    (aws / "config").write_text(f"[default]\nrole_arn={ROLE}\nsource_profile=base\n")
    _, signing_key = keyless(AWS_ENDPOINT_URL_STS=serve(sts_keys).endpoint)
    assert await signing_key() == "GRANTED"


async def test_a_web_identity(keyless, aws, serve):
    (aws / "jwt").write_text("a.b.c")
    _, signing_key = keyless(
        AWS_ENDPOINT_URL_STS=serve(sts_keys).endpoint, AWS_ROLE_ARN=ROLE, AWS_WEB_IDENTITY_TOKEN_FILE=str(aws / "jwt")
    )
    assert await signing_key() == "GRANTED"


async def test_sso_before_and_after_logging_in(keyless, aws, serve):
    keys = {"accessKeyId": "SSO", "secretAccessKey": "s", "sessionToken": "t", "expiration": (time.time() + 3600) * 1e3}
    portal = serve(reply(body=json.dumps({"roleCredentials": keys}).encode()))
    (aws / "config").write_text(
        "[default]\nsso_session=work\nsso_account_id=123456789012\nsso_role_name=writer\n"
        f"[sso-session work]\nsso_region=us-east-1\nsso_start_url={portal.endpoint}\n"
    )
    env = Hurried()
    bucket, signing_key = keyless(env=env, AWS_ENDPOINT_URL_SSO=portal.endpoint)
    assert "SSO" in (await bucket.get("k", **WAIT)).detail
    (aws / "sso/cache").mkdir(parents=True)
    token = json.dumps({"accessToken": "login", "expiresAt": in_an_hour()})
    (aws / f"sso/cache/{hashlib.sha1(b'work').hexdigest()}.json").write_text(token)
    env.skipped_s = 10
    assert await signing_key() == "SSO"


async def test_an_instance_role(keyless, serve):
    metadata = serve(lambda request: role_keys("EC2") if request.target.endswith("/role") else reply(body=b"role"))
    _, signing_key = keyless(AWS_EC2_METADATA_DISABLED="false", AWS_EC2_METADATA_SERVICE_ENDPOINT=metadata.endpoint)
    assert await signing_key() == "EC2"


async def test_a_role_is_refreshed_beside_requests_and_survives_a_failed_refresh(keyless, serve):
    agent = serve(role_keys("FIRST"))
    env = Hurried()
    _, signing_key = keyless(env=env, AWS_CONTAINER_CREDENTIALS_FULL_URI=agent.endpoint)
    assert await asyncio.gather(*(signing_key() for _ in range(10))) == ["FIRST"] * 10
    assert len(agent.requests) == 1

    agent.answer, env.skipped_s = lambda _: reply(500), 2000
    async with asyncio.timeout(60):
        while env.lookups < 2:
            assert await signing_key() == "FIRST"
            await asyncio.sleep(0.05)
        assert await signing_key() == "FIRST"

        agent.answer, env.skipped_s = lambda _: role_keys("SECOND"), 3000
        while await signing_key() == "FIRST":
            await asyncio.sleep(0.05)
    assert await signing_key() == "SECOND"


async def test_expired_keys_are_replaced_before_a_request(keyless, serve):
    agent = serve(lambda _: role_keys(f"KEY{len(agent.requests)}"))
    env = Hurried()
    _, signing_key = keyless(env=env, AWS_CONTAINER_CREDENTIALS_FULL_URI=agent.endpoint)
    assert await signing_key() == "KEY1"
    env.skipped_s = 4000
    assert await signing_key() == "KEY2"


async def test_a_failing_credential_process_is_not_quoted(keyless, aws, capfd):
    (aws / "config").write_text(f"[default]\ncredential_process={sys.executable} -c 'exit(\"hunter2\")'\n")
    bucket, _ = keyless()
    answer = await bucket.get("k", **WAIT)
    assert answer.code == "NoCredentials"
    assert "hunter2" not in answer.detail + capfd.readouterr().err


async def test_a_hung_source_times_requests_out_and_ends_on_close(keyless, aws):
    helper = aws / "helper.py"
    helper.write_text(
        "import os, sys, time\n"
        "parent = os.getppid()\n"
        "os.symlink(str(parent), sys.argv[0] + '.parent')\n"
        "while os.getppid() == parent: time.sleep(0.05)\n"
    )
    (aws / "config").write_text(f"[default]\ncredential_process='{sys.executable}' '{helper}'\n")
    bucket, _ = keyless()
    async with asyncio.timeout(50):
        while not (aws / "helper.py.parent").is_symlink():
            assert (await bucket.get("k", timeout_s=0.1)).hint is Hint.UNSENT
        await bucket.close()
    with pytest.raises(ProcessLookupError):
        os.kill(int(os.readlink(aws / "helper.py.parent")), 0)


@pytest.fixture
def role(aws, serve):
    """The variables for a profile that assumes a role, and the service that grants it."""
    (aws / "credentials").write_text("[base]\naws_access_key_id=BASE\naws_secret_access_key=s\n")
    (aws / "config").write_text(f"[default]\nrole_arn={ROLE}\nsource_profile=base\n")
    sts = serve(sts_keys)
    return {"AWS_ENDPOINT_URL_STS": sts.endpoint}, sts


async def test_a_role_is_assumed_once_for_many_commands_and_cached_privately(keyless, aws, role):
    variables, sts = role
    assert [await keyless(**variables)[1]() for _ in range(3)] == ["GRANTED"] * 3
    assert len(sts.requests) == 1
    [cached] = (aws / "cli/cache").iterdir()
    assert cached.stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("trouble", ["half written", "unwritable"])
async def test_a_bad_cache_only_costs_a_request(keyless, aws, role, trouble):
    variables, sts = role
    if trouble == "unwritable":
        (aws / "cli").touch()
    assert await keyless(**variables)[1]() == "GRANTED"
    for cached in aws.glob("cli/cache/*"):
        cached.write_text('{"Creden')
    assert (await keyless(**variables)[1](), len(sts.requests)) == ("GRANTED", 2)


async def test_cached_keys_that_are_rejected_are_not_used_again(keyless, role):
    (variables, sts), env = role, Hurried()
    bucket, _ = keyless(lambda _: OK if len(sts.requests) > 1 else refusal(400, "ExpiredToken"), env, **variables)
    await bucket.get("k", **WAIT)
    env.skipped_s = 10
    async with asyncio.timeout(60):
        while not isinstance(await bucket.get("k", **WAIT), Fetched):
            await asyncio.sleep(0.05)


def test_one_mfa_code_serves_later_commands(aws, role, serve):
    (variables, sts), server = role, serve(OK)
    with (aws / "config").open("a") as config:
        config.write("mfa_serial=arn:aws:iam::123456789012:mfa/me\n")
    environ = variables | {"HOME": str(aws.parent), "AWS_ENDPOINT_URL": server.endpoint, "AWS_REGION": "us-east-1"}
    environ["AWS_EC2_METADATA_DISABLED"] = "true"
    script = """
import asyncio, fcntl, os, sys, termios
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.environment import Environment
for name in sys.argv[1:]:
    fcntl.ioctl(os.open(name, os.O_RDWR), termios.TIOCSCTTY, 0)
print(asyncio.run(S3Bucket("s3://b", Environment()).get("k", timeout_s=60)))
"""
    start = partial(subprocess.Popen, env=environ, start_new_session=True, stdout=subprocess.PIPE, text=True)
    command = [sys.executable, "-c", script]
    assert "needs an MFA code" in start(command).communicate()[0]
    keyboard, terminal = os.openpty()
    asking = start([*command, os.ttyname(terminal)])
    assert b"MFA" in os.read(keyboard, 1000)
    os.write(keyboard, b"123456\n")
    assert "Fetched" in asking.communicate()[0] and "Fetched" in start(command).communicate()[0]
    assert [b"TokenCode=123456" in request.body for request in sts.requests] == [True]
    os.close(keyboard)
    os.close(terminal)


async def test_an_instance_role_survives_a_miss_of_the_metadata_service(keyless, serve):
    def missing_once(request):
        if request.method == "GET" and [it.method for it in metadata.requests].count("GET") == 1:
            return reply(503)
        return role_keys("EC2") if request.target.endswith("/role") else reply(body=b"role")

    metadata = serve(missing_once)
    _, signing_key = keyless(AWS_EC2_METADATA_DISABLED="false", AWS_EC2_METADATA_SERVICE_ENDPOINT=metadata.endpoint)
    assert await signing_key() == "EC2"


@pytest.mark.skipif(
    not hasattr(botocore.credentials, "LoginProvider") or botocore.compat.HAS_CRT, reason="needs a plain, new botocore"
)
async def test_a_login_profile_names_what_it_needs(keyless, aws):
    (aws / "config").write_text("[default]\nlogin_session=arn:aws:iam::123456789012:user/me\n")
    assert "botocore[crt]" in (await keyless()[0].get("k", **WAIT)).detail
