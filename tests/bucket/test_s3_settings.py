import subprocess
import sys
import time

import pytest
from support.scripted_server import KEYS

from bucketlog.bucket.credentials.keys import Resolver
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.bucket.settings import parse_location, plain_settings
from bucketlog.environment import Environment
from bucketlog.errors import InvalidInput

CONFIG = """[default]\r
region = ap-south-1\r
[profile own]
endpoint_url = http://127.0.0.1:1/base/
[profile split]
endpoint_url = http://127.0.0.1:1
services = mine
[services mine]
s3 =
  endpoint_url = http://127.0.0.1:2
[profile fips]
region = us-west-2
use_fips_endpoint = true
[profile tigris]
endpoint_url = https://store.invalid
region = auto
s3 =
  addressing_style = virtual
[profile deaf]
endpoint_url = http://127.0.0.1:1
ignore_configured_endpoint_urls = true
"""
DIRECTORY, IN_A_LOCAL_ZONE = "bbb--aps1-az1--x-s3", "bbb--aps1-del1-az1--x-s3"
CREDENTIALS = "[private]\nendpoint_url = http://127.0.0.1:3\n"


@pytest.mark.parametrize(
    ("url", "tidy", "prefix"),
    [("s3://b", "s3://b", ""), ("s3://b/", "s3://b", ""), ("S3://b/a b/é?#/", "s3://b/a b/é?#", "a b/é?#/")],
)
def test_urls(url, tidy, prefix):
    location = parse_location(url)
    assert (location.url, location.prefix) == (tidy, prefix)


@pytest.mark.parametrize(
    "url",
    ["", "b/p", "https://b/p", "s3://", "s3:///p", "s3://id:hunter2@b/p", "s3://b:9000/p", "s3://b\n/p"]
    + [f"s3://b/{prefix}" for prefix in ("a//b", "..", "a/./b", "a\n", "\ud800", "p" * 513)],
    ids=ascii,
)
def test_bad_urls_are_refused(url):
    with pytest.raises(InvalidInput) as refused:
        S3Bucket(url, Environment(), KEYS)
    assert "hunter2" not in str(refused.value)


@pytest.mark.parametrize(
    "variables",
    [
        {"AWS_ENDPOINT_URL": "localhost:9000"},
        {"AWS_ENDPOINT_URL": "http://me:hunter2@localhost"},
        {"AWS_ENDPOINT_URL_S3": "http://localhost:port"},
        {"AWS_SECRET_ACCESS_KEY": ""},
        {"AWS_SESSION_TOKEN": "hunter2\r\nx: y"},
    ],
)
def test_bad_variables_are_refused(variables):
    with pytest.raises(InvalidInput) as refused:
        S3Bucket("s3://b/p", Environment(), KEYS | variables)
    assert "hunter2" not in str(refused.value)


@pytest.fixture
def resolve(tmp_path, serve):
    """Only works addresses out. Anything that botocore did send would be seen by the proxy, and go no further."""
    (tmp_path / ".aws").mkdir()
    (tmp_path / ".aws/config").write_text(CONFIG)
    (tmp_path / ".aws/credentials").write_text(CREDENTIALS)
    proxy = serve(None)
    fence = dict.fromkeys(("HTTP_PROXY", "HTTPS_PROXY", "AWS_EC2_METADATA_SERVICE_ENDPOINT"), proxy.endpoint)

    async def resolved(bucket, variables, other=None):
        environ = {"HOME": str(tmp_path), **KEYS, **fence, **variables}
        resolver = Resolver(bucket, environ, Environment(), time.time)
        found = await (resolver.get_for(other, 60) if other else resolver.get(60))
        await resolver.close()
        return found[0] if isinstance(found, tuple) else found

    yield resolved
    assert proxy.requests == []


@pytest.mark.parametrize(
    ("bucket", "variables", "address"),
    [
        ("bbb", {"AWS_CONFIG_FILE": "absent"}, "https://bbb.s3.us-east-1.amazonaws.com"),
        ("bbb", {}, "https://bbb.s3.ap-south-1.amazonaws.com"),
        ("a.b", {"AWS_REGION": "eu-west-1", "AWS_DEFAULT_REGION": "x"}, "https://s3.eu-west-1.amazonaws.com/a.b"),
        ("bbb", {"AWS_ENDPOINT_URL": "http://[::1]:9000/", "AWS_PROFILE": "own"}, "http://[::1]:9000/bbb"),
        ("bbb", {"AWS_ENDPOINT_URL": "http://all", "AWS_ENDPOINT_URL_S3": "https://s3:443"}, "https://s3/bbb"),
        ("bbb", {"AWS_PROFILE": "own"}, "http://127.0.0.1:1/base/bbb"),
        ("bbb", {"AWS_PROFILE": "private"}, "http://127.0.0.1:3/bbb"),
        (DIRECTORY, {}, f"https://{DIRECTORY}.s3express-aps1-az1.ap-south-1.amazonaws.com"),
        (IN_A_LOCAL_ZONE, {}, f"https://{IN_A_LOCAL_ZONE}.s3express-aps1-del1-az1.ap-south-1.amazonaws.com"),
        (DIRECTORY, {"AWS_PROFILE": "private"}, f"http://127.0.0.1:3/{DIRECTORY}"),
        (DIRECTORY, {"AWS_ENDPOINT_URL": "https://store.invalid"}, f"https://{DIRECTORY}.store.invalid"),
    ],
)
async def test_plain_settings_need_no_botocore_and_agree_with_it(resolve, tmp_path, bucket, variables, address):
    plain = plain_settings({"HOME": str(tmp_path), **variables}, bucket, None)
    assert plain.endpoint.origin + plain.endpoint.path == address
    assert await resolve(bucket, {"AWS_S3_US_EAST_1_REGIONAL_ENDPOINT": "regional", **variables}) == plain


@pytest.mark.parametrize(
    ("variables", "address", "region"),
    [
        ({"AWS_PROFILE": "split"}, "http://127.0.0.1:2/bbb", "us-east-1"),
        ({"AWS_DEFAULT_PROFILE": "own"}, "http://127.0.0.1:1/base/bbb", "us-east-1"),
        ({"AWS_PROFILE": "fips"}, "https://bbb.s3-fips.us-west-2.amazonaws.com", "us-west-2"),
        ({"AWS_PROFILE": "tigris"}, "https://bbb.store.invalid", "auto"),
        ({"AWS_PROFILE": "deaf", "AWS_REGION": "eu-west-1"}, "https://bbb.s3.eu-west-1.amazonaws.com", "eu-west-1"),
        ({"AWS_USE_DUALSTACK_ENDPOINT": "true"}, "https://bbb.s3.dualstack.ap-south-1.amazonaws.com", "ap-south-1"),
        ({"AWS_DEFAULT_REGION": "cn-north-1"}, "https://bbb.s3.cn-north-1.amazonaws.com.cn", "cn-north-1"),
        ({"AWS_REGION": "us-iso-east-1"}, "https://bbb.s3.us-iso-east-1.c2s.ic.gov", "us-iso-east-1"),
        (
            {"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "true"},
            "https://bbb.s3.ap-south-1.amazonaws.com",
            "ap-south-1",
        ),
    ],
)
async def test_botocore_resolves_the_rest(resolve, variables, address, region):
    settings = await resolve("bbb", variables)
    assert (settings.endpoint.origin + settings.endpoint.path, settings.region) == (address, region)


async def test_botocore_resolves_a_directory_bucket_beside_the_stores(resolve):
    settings = await resolve("bbb", {"AWS_PROFILE": "fips"}, "bbb--usw2-az1--x-s3")
    assert settings.endpoint.origin == "https://bbb--usw2-az1--x-s3.s3express-fips-usw2-az1.us-west-2.amazonaws.com"


async def test_a_quoted_profile_keeps_requests_from_aws(resolve, tmp_path):
    (tmp_path / ".aws/config").write_text('[profile "my work"]\nendpoint_url = http://127.0.0.1:4\n')
    assert (await resolve("bbb", {"AWS_PROFILE": "my work"})).endpoint.origin == "http://127.0.0.1:4"


async def test_a_mistyped_profile_sends_nothing_to_aws(resolve):
    refusal = await resolve("bbb", {"AWS_PROFILE": "onw"})
    assert refusal.code == "BadSettings" and "onw" in refusal.detail


async def test_a_broken_config_file_is_named_but_not_quoted(resolve, tmp_path):
    (tmp_path / ".aws/config").write_text("aws_secret_access_key = hunter2")
    refusal = await resolve("bbb", {})
    assert "config is not a valid" in refusal.detail and "hunter2" not in refusal.detail


def test_a_config_file_may_begin_with_a_byte_order_mark(tmp_path):
    (tmp_path / "config").write_text("\ufeff" + CONFIG)
    assert plain_settings({"AWS_CONFIG_FILE": str(tmp_path / "config")}, "b", None).region == "ap-south-1"


def test_a_read_imports_nothing_heavy(url):
    script = f"""
import asyncio, sys
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.environment import Environment
print(asyncio.run(S3Bucket({url!r}, Environment()).get("k", timeout_s=30)).code)
print(sorted({{"botocore", "email", "http", "xml"}} & set(sys.modules)))
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True).split() == ["NoSuchKey", "[]"]
