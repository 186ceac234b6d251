"""Fixtures for AWS settings, in which every source of keys is a file or a loopback mock."""

import time
from datetime import UTC, datetime

import pytest
from support.scripted_server import ScriptedServer, reply

from bucketlog.bucket.credentials import role_cache
from bucketlog_lab.store import SECRET_KEY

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
def aws(url, tmp_path, monkeypatch):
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
