import math
import socket

import pytest
from msgspec.structs import replace
from support.scripted_server import KEYS, refusal, reply

from bucketlog.bucket.doctor import checks
from bucketlog.bucket.doctor.checks import Severity, diagnose
from bucketlog.bucket.http.connections import Pool
from bucketlog.environment import Environment
from bucketlog_lab.store import READ_ONLY_CLIENT, Fault

VERSIONED = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
RULE = "<LifecycleConfiguration><Rule><Status>{}</Status><Filter>{}</Filter>{}</Rule></LifecycleConfiguration>"
EXPIRY = (
    "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"
    "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
)


@pytest.fixture(autouse=True)
def head(store, url):
    store.write(f"{url}/head", b"head")


async def problems(url, environ=None, timeout_s=60):
    findings = [f for f in await diagnose(url, Environment(), timeout_s, environ) if f.severity is not Severity.OK]
    assert all(finding.advice for finding in findings)
    return {f"{finding.severity} {finding.check}": f"{finding.summary} {finding.advice}" for finding in findings}


async def test_a_healthy_store_has_no_problem_and_is_left_as_it_was(store, url):
    store.set_faults([Fault("internal", count=2), Fault("lost_reply", method="PUT", count=1)])
    findings = await diagnose(url, Environment(), 60)
    assert [finding.check for finding in findings if finding.severity is Severity.OK] == [
        *("endpoint", "clock", "list", "read", "write", "folders", "uploads", "conditions", "lifecycle", "versioning")
    ]
    assert store.list(f"{url}/") == [f"{url}/head"]


async def test_read_only_is_a_valid_state(store, url):
    findings = await diagnose(url, Environment(), 60, store.environ(READ_ONLY_CLIENT))
    assert {it.check: it.severity for it in findings if it.severity is not Severity.OK} == {"conditions": "unknown"}
    assert any("read-only" in finding.summary for finding in findings)


@pytest.mark.parametrize(
    ("fault", "problem", "words"),
    [
        (Fault("expired_token"), "error credentials", "log in again"),
        (Fault("wrong_region"), "error region", "AWS_REGION"),
        (Fault("no_bucket"), "error bucket", "no such bucket"),
        (Fault("denied", method="LIST"), "error list", "s3:ListBucket"),
        (Fault("denied", method="GET"), "error read", "s3:GetObject"),
        (Fault("denied", method="DELETE"), "error delete", "s3:DeleteObject"),
        (Fault("ignore_if_match"), "error conditions", "If-Match"),
        (Fault("require_condition"), "error bell", "inbox/bell"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_a_fault_is_explained(store, url, fault, problem, words):
    store.set_faults([fault])
    assert words in (await problems(url))[problem]


@pytest.mark.parametrize(
    ("fault", "words"), [("slow_down", "throttling"), ("html_200", "is S3"), ("hang", "timed out")]
)
async def test_a_server_that_gives_no_answer(store, url, fault, words):
    store.set_faults([Fault(fault)])
    assert words in (await problems(url, timeout_s=1.5))["error endpoint"]


async def test_bad_credentials(store, url):
    found = await problems(url, store.environ() | {"AWS_SECRET_ACCESS_KEY": "hunter2"})
    assert list(found) == ["error credentials"]
    assert "hunter2" not in found["error credentials"]


async def test_bad_settings(url):
    assert "AWS_ENDPOINT_URL" in (await problems(url, KEYS | {"AWS_ENDPOINT_URL": "localhost"}))["error settings"]


async def test_an_unreachable_endpoint(url):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        environ = KEYS | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{unused.getsockname()[1]}"}
        assert "cannot be reached" in (await problems(url, environ, 0.3))["error endpoint"]


async def test_a_bad_certificate(url, serve, certificate):
    environ = KEYS | {"AWS_ENDPOINT_URL": serve(reply(), certificate=certificate).endpoint}
    assert "AWS_CA_BUNDLE" in (await problems(url, environ))["error endpoint"]


async def test_clock_skew(store, url):
    store.set_clock_offset(3600)
    found = await problems(url)
    assert list(found) == ["warning clock"]
    assert "behind" in found["warning clock"]


async def test_a_prefix_without_a_store(url):
    assert "bucketlog init" in (await problems(f"{url}/elsewhere"))["warning read"]


@pytest.mark.parametrize(
    ("lifecycle", "expected"),
    [
        (None, ["warning versioning"]),
        (RULE.format("Enabled", "<Prefix>another/</Prefix>", EXPIRY), ["warning versioning"]),
        (RULE.format("Enabled", "<Tag><Key>a</Key><Value>b</Value></Tag>", EXPIRY), ["warning versioning"]),
        (RULE.format("Disabled", "", EXPIRY), ["warning versioning"]),
        (RULE.format("Enabled", "", ""), ["warning versioning"]),
        (RULE.format("Enabled", "", EXPIRY), []),
    ],
    ids=lambda _: "",
)
async def test_a_versioned_bucket_needs_a_rule_that_covers_the_store(store, url, front, lifecycle, expected):
    store.set_bucket_config("versioning", VERSIONED)
    store.set_bucket_config("lifecycle", lifecycle)
    unlocked = front({"object-lock=": refusal(404, "ObjectLockConfigurationNotFoundError")})
    assert list(await problems(url, store.environ() | unlocked)) == expected


@pytest.mark.parametrize("folder", ["lineages", "inbox", "leases", "census", "output", "runners"])
@pytest.mark.parametrize("method", ["PUT", "DELETE", "GET", "LIST"])
async def test_a_policy_that_lacks_a_folder(store, url, folder, method):
    store.set_faults([Fault("denied", method=method, prefix=f"{url}/{folder}/")])
    found = await problems(url)
    assert list(found) == ["error folders"] and f" {folder}/" in found["error folders"]


async def test_a_folder_that_gives_no_answer_is_unknown(store, url):
    store.set_faults([Fault("internal", method="PUT", prefix=f"{url}/output/")])
    findings = await diagnose(url, Environment(), 5)
    assert [finding.severity for finding in findings if finding.check == "folders"] == [Severity.UNKNOWN]


def changing_replies(monkeypatch, change):
    """As a proxy would. `change` takes a request's body and its reply."""
    real = Pool.request

    async def request(self, head, body, *more):
        return change(body, await real(self, head, body, *more))

    monkeypatch.setattr(Pool, "request", request)


@pytest.mark.parametrize(("status", "body"), [(413, b"<html>"), (400, b"<Error><Code>EntityTooLarge</Code></Error>")])
async def test_a_limit_on_uploads_is_found(store, url, monkeypatch, status, body):
    monkeypatch.setattr(checks, "_QUICK_UPLOAD_S", math.inf)
    changing_replies(monkeypatch, lambda sent, it: replace(it, status=status, body=body) if len(sent) > 6e5 else it)
    found = await problems(url)
    assert list(found) == ["error uploads"]
    assert f"takes uploads of 512 KiB, but refuses 1,024 KiB (HTTP {status}" in found["error uploads"]
    assert store.list(f"{url}/") == [f"{url}/head"]


@pytest.mark.parametrize(
    ("kind", "expected"), [(b"STANDARD", []), (b"STANDARD_IA", ["warning class"]), (b"GLACIER", ["error class"])]
)
async def test_a_buckets_default_storage_class(url, monkeypatch, kind, expected):
    changing_replies(monkeypatch, lambda _, it: replace(it, headers=it.headers | {b"x-amz-storage-class": kind}))
    assert list(await problems(url)) == expected
