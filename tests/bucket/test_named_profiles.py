"""A place is known by its server's address, and a profile that is named lends its own keys and no others."""

import os
from contextlib import aclosing

import pytest
from support.aws_settings import ROLE, log_in

import bucketlog
from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.bucket.settings import server_name
from bucketlog.environment import Environment
from bucketlog_lab.store import SECRET_KEY, LocalStore

ONE, OTHER = "http://127.0.0.1:1", "http://127.0.0.1:2"


def through_services(endpoint, title="default"):
    return f"[{title}]\nregion = us-east-1\nservices = ours\n[services ours]\ns3 =\n  endpoint_url = {endpoint}\n"


def forget_endpoint(monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_ENDPOINT_URL")]:
        monkeypatch.delenv(name)


@pytest.fixture
def checkout(url, tmp_path):
    bucketlog.init(url, tmp_path / "checkout")
    return tmp_path / "checkout"


@pytest.fixture
def offsite(tmp_path):
    with LocalStore(tmp_path / "offsite") as store:
        yield store


@pytest.mark.parametrize(
    "config, variables, name",
    [
        (through_services(ONE), {}, ONE),
        (through_services(ONE).replace("region", f"endpoint_url = {OTHER}\nregion"), {}, ONE),
        (through_services(ONE), {"AWS_ENDPOINT_URL": OTHER}, OTHER),
        (through_services(ONE, 'profile "a b"'), {"AWS_PROFILE": "a b"}, ONE),
        (through_services(ONE, "profile a"), {"AWS_DEFAULT_PROFILE": "a"}, ONE),
        (through_services(ONE, "profile a"), {"AWS_DEFAULT_PROFILE": "a", "AWS_PROFILE": "a"}, ONE),
        (f"[default]\nendpoint_url = {ONE}\n", {"AWS_USE_FIPS_ENDPOINT": "false"}, ONE),
        (f"[default]\nendpoint_url = {ONE}\nignore_configured_endpoint_urls = true\n", {}, ""),
        ("", {"AWS_ENDPOINT_URL": ONE, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "True"}, ""),
        (through_services(ONE).replace("s3 =", "sts ="), {}, ""),
    ],
)
def test_a_server_is_named_by_its_address(config, variables, name, tmp_path):
    (tmp_path / "config").write_text(config)
    assert server_name({"HOME": str(tmp_path), "AWS_CONFIG_FILE": str(tmp_path / "config"), **variables}) == name


@pytest.mark.parametrize("call", [lambda db: db.put("k", 1), lambda db: db.sync()], ids=["write", "read"])
def test_two_variables_that_name_different_profiles_are_refused(call, store, url, tmp_path, monkeypatch):
    bucketlog.init(url, tmp_path)
    (tmp_path / "config").write_text("[profile live]\n[profile staging]\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_DEFAULT_PROFILE", "live")
    monkeypatch.setenv("AWS_PROFILE", "staging")
    with pytest.raises(bucketlog.Error, match="Unset one"), bucketlog.open(tmp_path) as db:
        call(db)


def test_an_endpoint_that_is_named_is_never_ignored():
    bucket = S3Bucket("s3://b/p", Environment(), os.environ | {"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "true"})
    assert bucket.at("s3://b/backup", ONE).endpoint == ONE


@pytest.mark.parametrize(
    "setting, name", [("", ONE), (f"endpoint_url = {OTHER}", OTHER), ("ignore_configured_endpoint_urls = true", "")]
)
@pytest.mark.parametrize("variable", ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"])
def test_a_profile_changes_the_server_only_if_it_says_so(variable, setting, name, tmp_path):
    (tmp_path / "config").write_text(f"[profile other]\nregion = us-east-1\n{setting}\n")
    environ = {"HOME": str(tmp_path), "AWS_CONFIG_FILE": str(tmp_path / "config"), variable: ONE}
    assert S3Bucket("s3://b/p", Environment(), environ).at("s3://b/backup", profile="other").endpoint == name


def test_a_copy_that_the_same_profile_leads_to_takes_no_write(store, offsite, url, aws, tmp_path, monkeypatch):
    forget_endpoint(monkeypatch)
    (aws / "config").write_text(through_services(store.endpoint))
    bucketlog.init(url, tmp_path / "office")
    for key in store.list(f"{url}/"):
        offsite.write(key, store.read(key))
    (aws / "config").write_text(through_services(offsite.endpoint))
    bucketlog.join(url, tmp_path / "branch")
    with bucketlog.open(tmp_path / "branch", follow=False) as db, pytest.raises(bucketlog.NotLive):
        db.put("owner", "branch")


@pytest.mark.parametrize("ambient", ["profile", "web identity"])
def test_a_backup_goes_where_its_profile_says_with_that_profiles_keys(
    ambient, checkout, store, offsite, url, aws, sts, monkeypatch
):
    log_in(aws, "ours")
    with (aws / "credentials").open("a") as file:
        file.write(f"[offsite]\naws_access_key_id = offsite\naws_secret_access_key = {SECRET_KEY}\n")
    (aws / "config").write_text(
        f"[default]\nendpoint_url = {store.endpoint}\n[profile offsite]\nservices = far\n"
        f"[services far]\ns3 =\n  endpoint_url = {offsite.endpoint}\nsts =\n  endpoint_url = {sts.endpoint}\n"
    )
    (aws / "token").write_text("identity")
    if ambient == "profile":
        monkeypatch.setenv("AWS_DEFAULT_PROFILE", "default")
    else:
        monkeypatch.setenv("AWS_ROLE_ARN", ROLE)
        monkeypatch.setenv("AWS_WEB_IDENTITY_TOKEN_FILE", str(aws / "token"))
    with bucketlog.open(checkout, follow=False) as db:
        db.backup(f"{url}-backup", profile="offsite")
    assert offsite.list(f"{url}-backup/") and not store.list(f"{url}-backup/") and not sts.requests


def test_a_named_profile_may_take_its_source_keys_from_variables(checkout, store, url, aws, sts):
    (aws / "config").write_text(
        f"[profile vault]\nregion = us-east-1\nrole_arn = {ROLE}\ncredential_source = Environment\nservices = local\n"
        f"[services local]\ns3 =\n  endpoint_url = {store.endpoint}\nsts =\n  endpoint_url = {sts.endpoint}\n"
    )
    with bucketlog.open(checkout, follow=False) as db:
        db.backup(f"{url}-backup", profile="vault")
    assert sts.requests and store.list(f"{url}-backup/")


def test_a_user_with_no_home_has_no_keys_written_into_the_workspace(checkout, web_identity, tmp_path, monkeypatch):
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text("import pwd\npwd.getpwuid = {}.__getitem__\n")  # as in many containers
    monkeypatch.syspath_prepend(site)
    monkeypatch.delenv("HOME")
    monkeypatch.chdir(checkout)
    with bucketlog.open(checkout, follow=False, timeout=120) as db:
        db.sync()
    assert [path for path in checkout.rglob("*") if path.is_file() and SECRET_KEY.encode() in path.read_bytes()] == []


async def test_no_message_shows_the_proxys_password(web_identity, sts, url, monkeypatch):
    monkeypatch.setenv("HTTP_PROXY", sts.endpoint.replace("//", "//builds:Kestrel-Winter#@"))
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
    async with aclosing(BucketClient(S3Bucket(url, Environment()), Environment(), 1)) as client:
        failure = await client.get("head", timeout_s=120)
    assert "credentials" in failure.detail and "Kestrel" not in failure.detail
