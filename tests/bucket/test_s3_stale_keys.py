"""Keys that the bucket refuses, or that another loop has renewed. Every source is a file or a loopback mock."""

import asyncio
import hashlib
import json
import shlex
import threading
from itertools import pairwise
from types import SimpleNamespace

import pytest
from support.aws_settings import ROLE, grant_role, in_seconds, log_in
from support.scripted_server import KEYS, ScriptedServer, refusal, reply
from support.waiting import until_async

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Fetched, Hint, Unknown
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.environment import Environment
from bucketlog.leases.deadline import HeartbeatDeadline, Timing
from bucketlog.leases.grants import Terms
from bucketlog.leases.holding.renewal import Renewal
from bucketlog.leases.holding.side_loop import SideLoop
from bucketlog.tasks import stop

WAIT = {"timeout_s": 60}


class Hurried(Environment):
    skipped_s = 0.0

    def now(self):
        return super().now() + self.skipped_s


@pytest.fixture
def env():
    return Hurried()


@pytest.fixture
def refused():
    """The reply to each key id that the bucket refuses."""
    return {}


@pytest.fixture
def start(keyless, serve, open_bucket, env, refused, monkeypatch):
    """Gives the bucket of a new process."""

    def answer(request):
        return refused.get(request.headers["authorization"].split("=")[1].split("/")[0]) or reply(etag='"e"')

    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", serve(answer).endpoint)
    return lambda: open_bucket("s3://b/p", env=env)


def issue(aws, key_id, life_s=3600, other_setting=""):
    """Through a `credential_process`, which fails while the file `keys` is missing."""
    keys = {"Version": 1, "AccessKeyId": key_id, "SecretAccessKey": "hunter2", "Expiration": in_seconds(life_s)}
    (aws / "keys").write_text(json.dumps(keys))
    command = f"sh -c {shlex.quote(f'echo >> {aws}/runs; cat {aws}/keys')}"
    (aws / "config").write_text(f"[default]\ncredential_process = {command}\n{other_setting}\n")


async def works(bucket):
    return isinstance(await bucket.get("k", **WAIT), Fetched)


@pytest.mark.parametrize("source", [log_in, issue])
async def test_new_keys_replace_those_that_are_denied(start, aws, env, refused, source):
    source(aws, "old")
    bucket = start()
    assert await works(bucket)
    source(aws, "new")
    refused["old"] = refusal(403, "AccessDenied")
    async with asyncio.timeout(20):
        while not await works(bucket):
            env.skipped_s = min(60, env.skipped_s + 1)  # far short of half their life


async def test_denials_between_answers_do_not_trouble_the_source(start, aws, env, refused):
    issue(aws, "key")
    bucket = start()
    for _ in range(30):
        assert await works(bucket)
        refused["key"] = refusal(403, "AccessDenied")  # as for a missing object
        assert not await works(bucket)
        refused.clear()
        env.skipped_s += 20
    assert (aws / "runs").read_text() == "\n"


async def test_a_twin_signs_with_keys_that_were_found_since_it_was_made(start, aws, env):
    issue(aws, "first", life_s=100)
    bucket = start()
    assert await works(bucket)
    twin = bucket.twin()
    issue(aws, "second")
    env.skipped_s = 200
    assert await works(bucket)
    (aws / "keys").unlink()
    assert await works(twin)
    await twin.close()


async def test_rejected_keys_from_a_cache_are_not_tried_again_while_a_slow_source_answers(
    start, aws, sts, refused, monkeypatch
):
    def grant_slowly(request):
        may_answer.wait(60)
        return grant_role(request).replace(b">role<", b">anew<")

    (aws / "token").write_text("identity")
    (aws / "config").write_text(f"[default]\nrole_arn = {ROLE}\nweb_identity_token_file = {aws}/token\n")
    monkeypatch.setenv("AWS_ENDPOINT_URL_STS", sts.endpoint)
    assert await works(start())
    may_answer, sts.answer, refused["role"] = threading.Event(), grant_slowly, refusal(403, "InvalidAccessKeyId")
    bucket = start()
    assert (await bucket.get("k", **WAIT)).hint is Hint.DENIED
    waiting = await bucket.get("k", timeout_s=0.1)
    may_answer.set()
    assert waiting.hint is Hint.UNSENT  # a denial would be believed, and end the command
    assert await works(bucket) and await works(start())


@pytest.mark.parametrize(("have_worked", "hint"), [(False, Hint.DENIED), (True, Hint.FAILED)])
async def test_expired_keys_are_waited_out_only_if_they_have_worked(start, aws, refused, have_worked, hint):
    log_in(aws, "key")
    bucket = start()
    assert not have_worked or await works(bucket)
    refused["key"] = refusal(400, "ExpiredToken")
    assert [(await bucket.get("k", **WAIT)).hint for _ in range(3)] == [hint] * 3


@pytest.mark.parametrize("other_setting", ["", "max_attempts = 3"], ids=["directly", "by botocore"])
@pytest.mark.parametrize(("has_worked", "hint"), [(False, Hint.DENIED), (True, Hint.UNSENT)])
async def test_a_failing_program_is_waited_out_only_if_it_has_worked(start, aws, env, has_worked, hint, other_setting):
    issue(aws, "key", other_setting=other_setting)
    bucket = start()
    assert not has_worked or await works(bucket)
    (aws / "keys").unlink()
    env.skipped_s = 4000
    answer = await bucket.get("k", **WAIT)
    assert isinstance(answer, Unknown) and (answer.hint, answer.code) == (hint, "NoCredentials")


async def test_a_program_that_fails_once_is_asked_again_before_anything_is_denied(start, aws):
    issue(aws, "key")
    script = f"cd {shlex.quote(str(aws))}; test -e tried && cat keys || {{ touch tried; false; }}"
    (aws / "config").write_text(f"[default]\ncredential_process = sh -c {shlex.quote(script)}\n")
    assert isinstance(await start().get("k", **WAIT), Fetched)


@pytest.mark.parametrize(
    ("status", "code", "hint"),
    [
        (400, "Throttling", Hint.UNSENT),
        (400, "IDPCommunicationError", Hint.UNSENT),
        (429, "TooManyRequestsException", Hint.UNSENT),
        (400, "InvalidIdentityToken", Hint.DENIED),
        (403, "AccessDenied", Hint.DENIED),
    ],
)
async def test_a_busy_token_service_is_no_denial(start, web_identity, sts, monkeypatch, status, code, hint):
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
    sts.answer = lambda _: reply(status, f"<ErrorResponse><Error><Code>{code}</Code></Error></ErrorResponse>".encode())
    answer = await start().get("k", **WAIT)
    assert answer.hint is hint and code in answer.detail


async def test_a_login_that_has_ended_is_waited_out(start, web_identity, aws, sts, env):
    bucket = start()
    assert await works(bucket)
    sts.answer = lambda _: reply(
        400, b"<ErrorResponse><Error><Code>ExpiredTokenException</Code></Error></ErrorResponse>"
    )
    (aws / "token").write_text("outdated")
    env.skipped_s = 4000
    assert (await bucket.get("k", **WAIT)).hint is Hint.UNSENT


@pytest.fixture
async def logged_out(start, aws, env, monkeypatch):
    """The bucket of a process whose program has failed for an hour, and when that ran."""
    monkeypatch.setattr(env, "cache_folder", lambda: aws.parent)
    issue(aws, "old", life_s=100)
    bucket, runs_at = start(), []
    assert await works(bucket)
    (aws / "keys").unlink()
    env.skipped_s = 100
    while not runs_at or runs_at[-1] < 3600:
        env.skipped_s += 2
        assert not await works(bucket)
        if len((aws / "runs").read_text()) > len(runs_at) + 1:
            runs_at.append(env.skipped_s - 100)
    return bucket, runs_at


async def test_a_failing_program_is_run_ever_more_rarely(logged_out):
    _, runs_at = logged_out
    assert sum(60 <= at < 120 for at in runs_at) <= 2 and len(runs_at) < 40
    assert max(later - at for at, later in pairwise(runs_at) if at < 500) <= 62


@pytest.mark.parametrize(("sign", "wait_s"), [("none", 302), ("the AWS folder", 3), ("another command", 3)])
async def test_a_new_login_is_picked_up(logged_out, start, aws, env, sign, wait_s):
    bucket, _ = logged_out
    issue(aws, "new")
    if sign == "the AWS folder":
        (aws / "sso/cache").mkdir(parents=True)
        (aws / "sso/cache/login.json").write_text("{}")
    elif sign == "another command":
        assert await works(start())
    env.skipped_s += wait_s
    assert await works(bucket)


async def test_a_lease_does_not_wait_out_the_pause_of_a_program_that_works_again(logged_out, aws, env):
    """As after an outage of the network, which the program needs too."""
    bucket, _ = logged_out
    issue(aws, "new")
    deadline = HeartbeatDeadline(Timing(30, 300), env)
    side = SideLoop(BucketClient(bucket, env, 30), bytes(16), needs_thread=False)
    kept = SimpleNamespace(key=Terms("t", 1, 30, "a", 1, 0).heartbeat, deadline=deadline, exclusions=dict)
    renewing = asyncio.create_task(Renewal(side, kept).run())
    env.skipped_s += 10  # a renewal is due
    await until_async(lambda: bucket.keys.key_id == "new" or deadline.has_ended, 60, 0.05)
    await stop(renewing)
    assert bucket.keys.key_id == "new"


async def test_a_program_that_repeats_refused_keys_is_run_ever_more_rarely(start, aws, env, refused):
    issue(aws, "key", life_s=-1)
    bucket = start()
    assert await works(bucket)
    refused["key"] = refusal(400, "ExpiredToken")
    for _ in range(100):
        env.skipped_s += 2
        assert not await works(bucket)
        await asyncio.wait_for(bucket._resolver._lookup or asyncio.sleep(0), 60)
    assert 5 < len((aws / "runs").read_text()) < 12


@pytest.mark.parametrize(
    ("code", "token", "has_ended"),
    [("ExpiredToken", "t", True), ("InvalidAccessKeyId", "t", True), ("InvalidAccessKeyId", "", False)],
)
async def test_keys_are_given_up_after_a_whole_timeout_with_no_success(scripted, env, code, token, has_ended):
    bucket, server = scripted(b"", env, AWS_SESSION_TOKEN=token)
    client, expired, accepted = BucketClient(bucket, env, 3000), refusal(403, code), reply(etag='"e"')
    seen = []
    for answer in expired, expired, accepted, expired, expired, expired, accepted:
        server.answer, env.skipped_s = lambda _, answer=answer: answer, env.skipped_s + 2000
        await works(bucket)
        seen.append(client.keys_error is not None)
    assert seen == [False] * 5 + [has_ended, False]


async def test_the_older_name_of_the_session_token_is_read(scripted):
    bucket, server = scripted(reply(etag='"e"'), AWS_SECURITY_TOKEN="older")
    assert await works(bucket)
    assert server.requests[0].headers["x-amz-security-token"] == "older"


def test_a_relative_config_file_outlasts_a_change_of_folder(tmp_path, monkeypatch):
    (tmp_path / "config").write_text("[default]\nendpoint_url = http://127.0.0.1:1\n")
    monkeypatch.chdir(tmp_path)
    bucket = S3Bucket("s3://b/p", Environment(), KEYS | {"AWS_CONFIG_FILE": "config"})
    monkeypatch.chdir("/")
    assert bucket.twin().endpoint == "http://127.0.0.1:1"


@pytest.mark.parametrize(("status", "code"), [(429, "TooManyRequestsException"), (400, "InvalidGrantException")])
async def test_a_failed_refresh_of_a_login_is_a_denial_only_if_it_was_refused(
    keyless, aws, url, monkeypatch, status, code
):
    with ScriptedServer(reply(status, b"{}", x_amzn_errortype=code)) as portal:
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
    assert (answer.hint is Hint.DENIED) == (status == 400), answer.detail
