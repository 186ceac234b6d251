"""No store is put where a lifecycle rule would take it away, and `doctor` finds a rule that came later."""

import http.client
from urllib.parse import urlsplit

import pytest
from bucket.scripted_server import refusal, reply

import bucketlog
from bucketlog.bucket.doctor import Severity, diagnose
from bucketlog.environment import Environment
from bucketlog_lab.store import READ_ONLY_CLIENT

RULE = (
    "<LifecycleConfiguration><Rule><ID>r</ID><Status>{}</Status><Filter>{}</Filter>{}</Rule></LifecycleConfiguration>"
)
EXPIRES = "<Expiration><Days>30</Days></Expiration>"
MOVES_TO = "<Transition><Days>30</Days><StorageClass>{}</StorageClass></Transition>"
OLD_VERSIONS = "<NoncurrentVersionExpiration><NoncurrentDays>{}</NoncurrentDays></NoncurrentVersionExpiration>"
LOCK = "<ObjectLockConfiguration><Rule><DefaultRetention>{}</DefaultRetention></Rule></ObjectLockConfiguration>"
EXPIRATION = 'expiry-date="Fri, 05 Feb 2027 00:00:00 GMT", rule-id="tidy"'


async def problems(url, environ=None):
    findings = await diagnose(url, Environment(), 60, environ)
    return {f"{each.severity} {each.check}": each.summary for each in findings if each.severity is not Severity.OK}


@pytest.fixture
def front(store, serve):
    """Starts a server before the test store, which adds headers to each reply and answers some queries itself."""

    def start(answers, **extra):
        def answer(request):
            if own := answers.get(request.target.partition("?")[2]):
                return own
            connection = http.client.HTTPConnection(urlsplit(store.endpoint).netloc)
            connection.request(request.method, request.target, request.body, dict(request.headers))
            with connection.getresponse() as said:
                headers = {name.lower().replace("-", "_"): value for name, value in said.getheaders()}
                whole = reply(said.status, said.read(), **headers, **extra)
            connection.close()
            return whole

        endpoint = serve(answer).endpoint
        return {"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint}

    return start


@pytest.mark.parametrize(
    ("status", "prefix", "action", "is_threat"),
    [
        ("Enabled", "", EXPIRES, True),
        ("Enabled", "STORE/lineages/3", EXPIRES, True),
        ("Enabled", "STORE/", MOVES_TO.format("DEEP_ARCHIVE"), True),
        ("Enabled", "STORE/", MOVES_TO.format("STANDARD_IA"), False),
        ("Enabled", "STORE/output/", EXPIRES, False),
        ("Enabled", "STORE/head", EXPIRES, True),
        ("Enabled", "STORE/headers/", EXPIRES, False),
        ("Enabled", "STORE-logs/", EXPIRES, False),
        ("Enabled", "", "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>", False),
        ("Disabled", "", EXPIRES, False),
    ],
    ids=lambda _: "",
)
async def test_the_rules_are_read(store, url, tmp_path, status, prefix, action, is_threat):
    prefix = prefix.replace("STORE", url.split("/", 3)[3])
    store.set_bucket_config("lifecycle", RULE.format(status, f"<Prefix>{prefix}</Prefix>", action))
    assert ("error lifecycle" in await problems(url)) == is_threat
    if is_threat:
        with pytest.raises(bucketlog.JoinRefused, match="lifecycle rule 'r'"):
            await bucketlog.aio.init(url, tmp_path)
    else:
        await bucketlog.aio.init(url, tmp_path)
    assert bool(store.list(f"{url}/")) != is_threat


async def test_replies_give_away_a_rule_that_may_not_be_read(store, url, front, tmp_path, monkeypatch):
    await bucketlog.aio.init(url, tmp_path)
    variables = front({"lifecycle=": refusal(403, "AccessDenied")}, x_amz_expiration=EXPIRATION)
    for place, client in (url, READ_ONLY_CLIENT), (url, "test"), (f"{url}-new", "test"):
        assert "tidy" in (await problems(place, store.environ(client) | variables))["error lifecycle"]
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    (tmp_path / "new").mkdir()
    with pytest.raises(bucketlog.JoinRefused, match="tidy"):
        await bucketlog.aio.init(f"{url}-new", tmp_path / "new")
    assert store.list(f"{url}-new/") == []


@pytest.mark.parametrize(
    ("days", "retention", "words"),
    [(365, "", "365 days"), (1, "<Years>7</Years>", "2,555 days"), (1, "<Days>1</Days>", None)],
)
async def test_old_versions_that_are_kept_for_long_are_reported(store, url, front, days, retention, words):
    store.set_bucket_config("versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
    store.set_bucket_config("lifecycle", RULE.format("Enabled", "", OLD_VERSIONS.format(days)))
    variables = front({"object-lock=": reply(200, LOCK.format(retention).encode())})
    found = (await problems(url, store.environ() | variables)).get("warning versioning")
    assert words in found if words else found is None
