"""Profiles, SSO and roles, against loopback mocks of the services that grant them."""

import asyncio
import hashlib
import json
import os
import subprocess
import sys
import threading
import time
from datetime import UTC, datetime, timedelta
from functools import partial

import botocore.compat
import botocore.credentials
import pytest
from support.aws_settings import in_seconds
from support.scripted_server import refusal, reply

from bucketlog.bucket.credentials import role_cache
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
    keys = {"Code": "Success", "AccessKeyId": key_id, "SecretAccessKey": "hunter2", "Token": "t"}
    return reply(body=json.dumps(keys | {"Expiration": in_an_hour()}).encode())


def sts_keys(request, key_id="GRANTED"):
    action = "AssumeRoleWithWebIdentity" if b"WithWebIdentity" in request.body else "AssumeRole"
    keys = (
        f"<AccessKeyId>{key_id}</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken>"
        f"<Expiration>{in_an_hour()}</Expiration>"
    )
    result = f"<{action}Result><Credentials>{keys}</Credentials></{action}Result>"
    return reply(body=f"<{action}Response>{result}</{action}Response>".encode())


@pytest.fixture(autouse=True)
def roles(monkeypatch, tmp_path):
    monkeypatch.setattr(role_cache, "_FOLDER", tmp_path)
    return tmp_path / f"bucketlog-roles-{os.geteuid()}"


@pytest.fixture
def aws(tmp_path):
    (tmp_path / ".aws").mkdir()
    return tmp_path / ".aws"


@pytest.fixture
def keyless(aws, serve, open_bucket):
    """A bucket with no keys in its environment, and a function that reads from it and says which key signed."""

    servers = {}

    def start(answer=OK, env=None, **variables):
        server = servers[answer] = servers.get(answer) or serve(answer)  # another would be a change of settings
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
    assert (await bucket.get("k", **WAIT)).hint is Hint.DENIED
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


@pytest.mark.parametrize("cache", ["", "off"], ids=["both caches", "the AWS CLI's"])
@pytest.mark.parametrize("source", ["token in a variable", "token in a profile", "sso", "source keys", "program"])
async def test_whoever_logs_in_next_gets_their_own_keys(keyless, aws, serve, monkeypatch, source, cache):
    def grant(request):
        who = "ALICE" if "ALICE" in f"{request.body} {request.headers}" else "CAROL"
        keys = {
            "accessKeyId": who,
            "secretAccessKey": "s",
            "sessionToken": "t",
            "expiration": (time.time() + 3600) * 1e3,
        }
        return sts_keys(request, who) if request.body else reply(body=json.dumps({"roleCredentials": keys}).encode())

    monkeypatch.setenv("BUCKETLOG_CACHE", cache)
    service, login, text, config = serve(grant), aws / "jwt", "WHO", ""
    variables = {"AWS_ENDPOINT_URL_STS": service.endpoint, "AWS_ENDPOINT_URL_SSO": service.endpoint}
    if source == "token in a variable":
        variables |= {"AWS_ROLE_ARN": ROLE, "AWS_WEB_IDENTITY_TOKEN_FILE": str(login)}
    elif source == "token in a profile":
        config = f"role_arn={ROLE}\nweb_identity_token_file={login}"
    elif source == "sso":
        config = f"sso_account_id=1\nsso_role_name=writer\nsso_region=us-east-1\nsso_start_url={service.endpoint}"
        login = aws / f"sso/cache/{hashlib.sha1(service.endpoint.encode()).hexdigest()}.json"
        login.parent.mkdir(parents=True)
        text = json.dumps({"accessToken": "WHO", "expiresAt": in_an_hour()})
    elif source == "program":
        config = f"role_arn={ROLE}\nsource_profile=base\n[profile base]\ncredential_process=cat '{login}'"
        text = json.dumps({"Version": 1, "AccessKeyId": "WHO", "SecretAccessKey": "s"})
    else:
        config = f"role_arn={ROLE}\nsource_profile=base\n[profile unrelated]\nmfa_serial=device"
        login, text = aws / "credentials", "[base]\naws_access_key_id=WHO\naws_secret_access_key=s\n"
    (aws / "config").write_text(f"[default]\n{config}\n")
    for who in "ALICE", "CAROL":
        login.write_text(text.replace("WHO", who))
        assert [await keyless(**variables)[1]() for _ in range(2)] == [who, who]
    assert len(service.requests) == (4 if source == "program" else 2)
    login.unlink()
    assert (await keyless(**variables)[0].get("k", **WAIT)).code == "NoCredentials"


async def test_a_token_in_a_pipe_is_left_for_its_reader(keyless, aws, serve, roles):
    os.mkfifo(pipe := aws / "jwt")
    sts = serve(lambda request: sts_keys(request, "ALICE" if b"ALICE" in request.body else "CAROL"))
    for who in "ALICE", "CAROL":
        threading.Thread(target=pipe.write_text, args=[who], daemon=True).start()
        _, signing_key = keyless(
            AWS_ENDPOINT_URL_STS=sts.endpoint, AWS_ROLE_ARN=ROLE, AWS_WEB_IDENTITY_TOKEN_FILE=str(pipe)
        )
        assert await signing_key() == who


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


run_either_way = pytest.mark.parametrize("other_setting", ["", "max_attempts=3"], ids=["directly", "by botocore"])


@run_either_way
async def test_a_failing_credential_process_is_not_quoted(keyless, aws, capfd, other_setting):
    program = f"{sys.executable} -c 'exit(\"hunter2\")'"
    (aws / "config").write_text(f"[default]\ncredential_process={program}\n{other_setting}\n")
    bucket, _ = keyless()
    answer = await bucket.get("k", **WAIT)
    assert answer.code == "NoCredentials"
    assert "hunter2" not in answer.detail + capfd.readouterr().err


@run_either_way
@pytest.mark.parametrize("variables", [{}, {"PYTHONPATH": "/users/own"}], ids=["unset", "set"])
async def test_a_credential_process_gets_the_users_python_path(keyless, aws, other_setting, variables):
    keys = '{"Version": 1, "AccessKeyId": "%s", "SecretAccessKey": "s"}'
    (aws / "login").write_text(f"printf '{keys}' \"${{PYTHONPATH-unset}}\" | tr / -")
    (aws / "config").write_text(f"[default]\ncredential_process=sh '{aws}/login'\n{other_setting}\n")
    assert await keyless(**variables)[1]() == ("-users-own" if variables else "unset")


@run_either_way
async def test_a_programs_keys_are_used_though_this_machines_clock_has_passed_their_expiry(keyless, aws, other_setting):
    keys = {"Version": 1, "AccessKeyId": "PRINTED", "SecretAccessKey": "s", "Expiration": in_seconds(-3600)}
    (aws / "keys").write_text(json.dumps(keys))
    (aws / "config").write_text(f"[default]\ncredential_process=cat '{aws}/keys'\n{other_setting}\n")
    assert await keyless()[1]() == "PRINTED"


@pytest.mark.parametrize("expiry", ["2099-01-07T14:46:00UTC", "Wed, 07 Jan 2099 14:46:00 GMT"])
@run_either_way
async def test_a_programs_expiry_may_be_written_as_the_aws_tools_allow(keyless, aws, other_setting, expiry):
    keys = {"Version": 1, "AccessKeyId": "PRINTED", "SecretAccessKey": "s", "Expiration": expiry}
    (aws / "keys").write_text(json.dumps(keys))
    (aws / "config").write_text(f"[default]\ncredential_process=cat '{aws}/keys'\n{other_setting}\n")
    assert await keyless()[1]() == "PRINTED"


@run_either_way
async def test_a_hung_source_times_requests_out_and_ends_on_close(keyless, aws, other_setting):
    helper = aws / "helper.py"
    helper.write_text(
        "import os, sys, time\n"
        "parent = os.getppid()\n"
        f"our_child = os.getpid() if parent == {os.getpid()} else parent\n"
        "os.symlink(str(our_child), sys.argv[0] + '.pid')\n"
        "while os.getppid() == parent: time.sleep(0.05)\n"
    )
    (aws / "config").write_text(f"[default]\ncredential_process='{sys.executable}' '{helper}'\n{other_setting}\n")
    bucket, _ = keyless()
    async with asyncio.timeout(50):
        while not (aws / "helper.py.pid").is_symlink():
            assert (await bucket.get("k", timeout_s=0.1)).hint is Hint.UNSENT
        await bucket.close()
    with pytest.raises(ProcessLookupError):
        os.kill(int(os.readlink(aws / "helper.py.pid")), 0)


@pytest.fixture
def role(aws, serve):
    """The variables for a profile that assumes a role, and the service that grants it."""
    (aws / "credentials").write_text("[base]\naws_access_key_id=BASE\naws_secret_access_key=s\n")
    (aws / "config").write_text(f"[default]\nrole_arn={ROLE}\nsource_profile=base\n")
    sts = serve(sts_keys)
    return {"AWS_ENDPOINT_URL_STS": sts.endpoint}, sts


async def test_a_role_is_assumed_once_for_many_commands_and_cached_privately(keyless, aws, role, monkeypatch):
    monkeypatch.setenv("BUCKETLOG_CACHE", "off")  # which leaves only the AWS CLI's
    variables, sts = role
    assert [await keyless(**variables)[1]() for _ in range(3)] == ["GRANTED"] * 3
    assert len(sts.requests) == 1
    [cached] = (aws / "cli/cache").iterdir()
    assert cached.stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("trouble", ["half written", "unwritable"])
async def test_a_bad_cache_only_costs_a_request(keyless, aws, role, trouble, monkeypatch):
    monkeypatch.setenv("BUCKETLOG_CACHE", "off")  # which leaves only the AWS CLI's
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


@pytest.mark.parametrize("is_terminal", [True, False])
def test_a_credential_process_may_ask_at_the_terminal_but_eats_no_piped_input(aws, serve, is_terminal):
    helper, server = aws / "helper.py", serve(OK)
    helper.write_text(
        "import json, sys\n"
        "code = sys.stdin.readline().strip()\n"
        "print(json.dumps({'Version': 1, 'AccessKeyId': f'KEY{code}', 'SecretAccessKey': 's'}))\n"
    )
    (aws / "config").write_text(f"[default]\ncredential_process='{sys.executable}' '{helper}'\n")
    environ = {"HOME": str(aws.parent), "AWS_ENDPOINT_URL": server.endpoint, "AWS_EC2_METADATA_DISABLED": "true"}
    script = """
import asyncio
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.environment import Environment
asyncio.run(S3Bucket("s3://b", Environment()).get("k", timeout_s=60))
"""
    keyboard, stdin = os.openpty() if is_terminal else os.pipe()[::-1]
    os.write(keyboard, b"123456\n")
    subprocess.run([sys.executable, "-c", script], env=environ, stdin=stdin, check=True)
    os.close(keyboard)
    os.close(stdin)
    assert ("=KEY123456/" if is_terminal else "=KEY/") in server.requests[0].headers["authorization"]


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


@pytest.fixture
def container(aws, serve, open_bucket):
    """Gives the key that a new process signs with. The role's keys are new at each look-up."""
    agent = serve(lambda _: role_keys(f"KEY{len(agent.requests)}"))
    refused = {}
    server = serve(lambda it: next((no for key, no in refused.items() if key in it.headers["authorization"]), OK))
    (aws / "token").write_text("first")
    environ = {
        "HOME": str(aws.parent),
        "AWS_ENDPOINT_URL": server.endpoint,
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONTAINER_CREDENTIALS_FULL_URI": agent.endpoint,
        "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": str(aws / "token"),
    }

    async def signing_key(**variables):
        bucket = open_bucket("s3://b/p", environ | variables)
        async with asyncio.timeout(60):
            while not isinstance(await bucket.get("k", **WAIT), Fetched):
                await asyncio.sleep(0.05)
        return server.requests[-1].headers["authorization"].split("=")[1].split("/")[0]

    signing_key.refused = refused
    return signing_key


on_linux = pytest.mark.skipif(sys.platform != "linux", reason="only Linux keeps a role's keys")


@on_linux
async def test_a_roles_keys_serve_later_commands_and_nobody_else_can_read_them(container, roles):
    assert [await container() for _ in range(3)] == ["KEY1"] * 3
    [kept] = roles.iterdir()
    assert (roles.stat().st_mode | kept.stat().st_mode) & 0o077 == 0


@on_linux
@pytest.mark.parametrize("change", ["variable", "token", "config", "age", "garbage", "refusal", "open folder", "off"])
async def test_kept_keys_are_not_used_after_a_change_of(container, roles, aws, monkeypatch, change):
    assert await container() == "KEY1"
    [kept] = roles.iterdir()
    {
        "variable": lambda: None,
        "token": lambda: (aws / "token").write_text("second"),
        "config": lambda: (aws / "config").write_text("[default]\noutput=json\n"),
        "age": lambda: os.utime(kept, (0, time.time() - role_cache.KEPT_S)),
        "garbage": lambda: kept.write_text('{"creden'),
        "refusal": lambda: container.refused.update(KEY1=refusal(400, "ExpiredToken")),
        "open folder": lambda: roles.chmod(0o755),
        "off": lambda: monkeypatch.setenv("BUCKETLOG_CACHE", "off"),
    }[change]()
    assert await container(**({"AWS_ROLE_SESSION_NAME": "other"} if change == "variable" else {})) == "KEY2"
    if change in ("open folder", "off"):
        assert "KEY2" not in "".join(path.read_text() for path in roles.iterdir())


@on_linux
async def test_kept_keys_give_way_to_a_new_role_once_they_are_denied(container):
    assert await container() == "KEY1"
    container.refused["KEY1"] = refusal(403, "AccessDenied")
    assert [await container(), await container()] == ["KEY2", "KEY2"]


@run_either_way
async def test_a_programs_keys_are_never_kept(keyless, aws, roles, other_setting):
    keys = {"Version": 1, "AccessKeyId": "PRINTED", "SecretAccessKey": "s", "Expiration": in_an_hour()}
    (aws / "keys").write_text(json.dumps(keys))
    (aws / "config").write_text(f"[default]\ncredential_process=cat '{aws}/keys'\n{other_setting}\n")
    env = Hurried()
    assert await keyless(env=env)[1]() == "PRINTED"
    assert env.lookups == 1 and not list(roles.glob("*"))
