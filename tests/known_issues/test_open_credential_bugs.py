"""Open bugs in finding and refreshing AWS keys. Every source of keys here is a file or a loopback mock."""

import json
import shlex
import time
from contextlib import suppress
from datetime import UTC, datetime

import pytest
from bucket.scripted_server import ScriptedServer, reply
from open_bugs import expect, expect_no, open_bug

import bucketlog
from bucketlog.bucket import role_cache
from bucketlog_lab.store import SECRET_KEY, Fault

ROLE = "arn:aws:iam::123456789012:role/writer"


def in_seconds(seconds):
    return datetime.fromtimestamp(time.time() + seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def grant_role(request):
    action = "AssumeRoleWithWebIdentity" if b"WithWebIdentity" in request.body else "AssumeRole"
    keys = (
        f"<AccessKeyId>role</AccessKeyId><SecretAccessKey>{SECRET_KEY}</SecretAccessKey><SessionToken>t</SessionToken>"
        f"<Expiration>{in_seconds(3600)}</Expiration>"
    )
    result = f"<{action}Result><Credentials>{keys}</Credentials></{action}Result>"
    return reply(body=f"<{action}Response>{result}</{action}Response>".encode())


@pytest.fixture
def sts():
    with ScriptedServer(grant_role) as server:
        yield server


@pytest.fixture
def aws(cli, tmp_path, monkeypatch):
    """An empty folder of AWS settings, in a home of its own."""
    (folder := tmp_path / ".aws").mkdir()
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("AWS_CONFIG_FILE", str(folder / "config"))
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(folder / "credentials"))
    monkeypatch.setattr(role_cache, "_FOLDER", tmp_path)
    return folder


@pytest.fixture
def keyless(aws, monkeypatch):
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")


@pytest.fixture
def web_identity(keyless, aws, sts, monkeypatch):
    (aws / "token").write_text("identity")
    monkeypatch.setenv("AWS_WEB_IDENTITY_TOKEN_FILE", str(aws / "token"))
    monkeypatch.setenv("AWS_ROLE_ARN", ROLE)
    monkeypatch.setenv("AWS_ENDPOINT_URL_STS", sts.endpoint)


def log_in(aws, name):
    (aws / "credentials").write_text(f"[default]\naws_access_key_id = {name}\naws_secret_access_key = {SECRET_KEY}\n")


def issue(aws, expires):
    """Through a `credential_process`, which fails while the file `keys` is missing."""
    keys = {"Version": 1, "AccessKeyId": "issued", "SecretAccessKey": SECRET_KEY, "Expiration": expires}
    (aws / "keys").write_text(json.dumps(keys))
    (aws / "config").write_text(f"[default]\ncredential_process = cat {shlex.quote(str(aws / 'keys'))}\n")


def sync(cli, **options):
    with bucketlog.open(cli.folder, follow=False, **options) as db:
        db.sync()


def read_for(db, seconds):
    for _ in range(seconds):
        db.get("k")
        time.sleep(1)


@open_bug("leak-16")
def test_a_user_with_no_home_has_no_keys_written_into_the_workspace(cli, web_identity, tmp_path, monkeypatch):
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text("import pwd\npwd.getpwuid = {}.__getitem__\n")  # as in many containers
    monkeypatch.syspath_prepend(site)
    monkeypatch.delenv("HOME")
    monkeypatch.chdir(cli.folder)
    sync(cli, timeout=120)
    holding = [path for path in cli.folder.rglob("*") if path.is_file() and SECRET_KEY.encode() in path.read_bytes()]
    expect(not holding, f"the role's secret key is in {holding}")


@open_bug("leak-17", always_shows=False)
def test_no_message_shows_the_proxys_password(cli, web_identity, sts, monkeypatch):
    monkeypatch.setenv("HTTP_PROXY", sts.endpoint.replace("//", "//builds:Kestrel-Winter#@"))
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
    with suppress(bucketlog.Unavailable), expect_no(bucketlog.Unavailable, "Kestrel-Winter"):
        sync(cli, timeout=10)


@open_bug("hang-19")
def test_an_open_database_picks_up_new_keys_when_the_old_are_denied(cli, store, keyless, aws):
    log_in(aws, "old")
    with bucketlog.open(cli.folder, follow=False, timeout=10) as db:
        db.sync()
        log_in(aws, "new")
        store.set_faults([Fault("denied", client="old")])
        with expect_no(bucketlog.Unavailable, "AccessDenied"):
            db.sync()


@open_bug("other-10", always_shows=False)
def test_a_holder_renews_with_the_keys_that_its_process_has(cli, keyless, aws):
    issue(aws, in_seconds(8))
    with bucketlog.open(cli.folder, max_staleness=0) as db, expect_no(bucketlog.LeaseLost):
        with db.lease("earlier", ttl=3):
            time.sleep(2)
        issue(aws, in_seconds(3600))
        read_for(db, seconds=8)
        (aws / "keys").unlink()
        with db.lease("later", ttl=3):
            read_for(db, seconds=5)


@open_bug("other-22")
def test_a_named_profile_may_take_its_source_keys_from_variables(cli, store, url, aws, sts, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL_STS", sts.endpoint)
    (aws / "config").write_text(
        f"[profile vault]\nregion = us-east-1\nrole_arn = {ROLE}\ncredential_source = Environment\nservices = local\n"
        f"[services local]\ns3 =\n  endpoint_url = {store.endpoint}\nsts =\n  endpoint_url = {sts.endpoint}\n"
    )
    with bucketlog.open(cli.folder, follow=False, timeout=10) as db, expect_no(bucketlog.Unavailable, "credentials"):
        db.backup(f"{url}-backup", profile="vault")


@open_bug("other-23")
def test_expired_keys_are_reported_before_the_timeout(cli, store, keyless, aws):
    log_in(aws, "expired")
    store.set_faults([Fault("expired_token", client="expired")])
    began_at = time.monotonic()
    with pytest.raises(bucketlog.Unavailable):
        sync(cli, timeout=20)
    expect(time.monotonic() - began_at < 15, "they were tried until the timeout")
