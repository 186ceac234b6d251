"""No store is put where a lifecycle rule would take it away, and `doctor` finds a rule that came later."""

import pytest
from support.scripted_server import refusal, reply

import bucketlog
from bucketlog.bucket.doctor.checks import Severity, diagnose
from bucketlog.environment import Environment
from bucketlog_lab.store import READ_ONLY_CLIENT

RULE = (
    "<LifecycleConfiguration><Rule><ID>r</ID><Status>{}</Status><Filter>{}</Filter>{}</Rule></LifecycleConfiguration>"
)
EXPIRES = "<Expiration><Days>30</Days></Expiration>"
MOVES_TO = "<Transition><Days>30</Days><StorageClass>{}</StorageClass></Transition>"
OLD_VERSIONS = "<NoncurrentVersionExpiration><NoncurrentDays>{}</NoncurrentDays></NoncurrentVersionExpiration>"
MARKERS = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
LOCK = "<ObjectLockConfiguration><Rule><DefaultRetention>{}</DefaultRetention></Rule></ObjectLockConfiguration>"
EXPIRATION = 'expiry-date="Fri, 05 Feb 2027 00:00:00 GMT", rule-id="tidy"'


async def problems(url, environ=None):
    findings = await diagnose(url, Environment(), 60, environ)
    return {f"{each.severity} {each.check}": each.summary for each in findings if each.severity is not Severity.OK}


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
    store.set_bucket_config("lifecycle", RULE.format("Enabled", "", OLD_VERSIONS.format(days) + MARKERS))
    variables = front({"object-lock=": reply(200, LOCK.format(retention).encode())})
    found = (await problems(url, store.environ() | variables)).get("warning versioning")
    assert words in found if words else found is None


@pytest.mark.parametrize("is_hidden", [False, True])
async def test_a_backup_is_refused_once_a_rule_threatens_its_place(store, url, front, tmp_path, monkeypatch, is_hidden):
    await bucketlog.aio.init(url, tmp_path)
    async with await bucketlog.aio.open(tmp_path) as db:
        await db.backup(f"{url}-backup")
    if is_hidden:
        for name, value in front({"lifecycle=": refusal(403, "AccessDenied")}, x_amz_expiration=EXPIRATION).items():
            monkeypatch.setenv(name, value)
    else:
        store.set_bucket_config("lifecycle", RULE.format("Enabled", "", EXPIRES))
    async with await bucketlog.aio.open(tmp_path) as db:
        with pytest.raises(bucketlog.JoinRefused, match="lifecycle rule"):
            await db.backup(f"{url}-backup")


VERSIONING = "<VersioningConfiguration><Status>{}</Status></VersioningConfiguration>"
TIDY = OLD_VERSIONS.format(1) + MARKERS
NO_LOCK = {"object-lock=": refusal(404, "ObjectLockConfigurationNotFoundError")}


@pytest.mark.parametrize("status", ["Enabled", "Suspended"])
@pytest.mark.parametrize(
    ("action", "words"),
    [
        (TIDY, None),
        (MARKERS, "erased values"),
        (
            TIDY.replace("</NoncurrentDays>", "</NoncurrentDays><NewerNoncurrentVersions>3</NewerNoncurrentVersions>"),
            "all of",
        ),
        (OLD_VERSIONS.format(1), "delete markers"),
    ],
    ids=["tidy", "no expiry", "spares the newest", "leaves markers"],
)
async def test_a_bucket_that_was_ever_versioned_must_drop_all_that_is_old(store, url, front, status, action, words):
    answers = {
        "versioning=": reply(200, VERSIONING.format(status).encode()),
        "lifecycle=": reply(200, RULE.format("Enabled", "", action).encode()),
    }
    found = await problems(url, store.environ() | front(answers | NO_LOCK))
    assert words in found["warning versioning"] if words else list(found) == ["warning read"]


@pytest.mark.parametrize(
    "answer",
    [refusal(403, "AccessDenied"), refusal(501, "NotImplemented"), reply(404, b"nginx"), reply(200, b"<html/>")],
    ids=["denied", "not implemented", "a stranger's 404", "a stranger's page"],
)
@pytest.mark.parametrize(
    ("setting", "checks"),
    [("versioning", ["versioning"]), ("object-lock", ["versioning"]), ("lifecycle", ["lifecycle", "versioning"])],
)
async def test_a_setting_that_cannot_be_read_is_unknown(store, url, front, setting, checks, answer):
    answers = {
        "versioning=": reply(200, VERSIONING.format("Enabled").encode()),
        "lifecycle=": reply(200, RULE.format("Enabled", "", TIDY).encode()),
    }
    found = await problems(url, store.environ() | front(answers | NO_LOCK | {f"{setting}=": answer}))
    assert list(found) == ["warning read", *(f"unknown {check}" for check in checks)]


async def test_intelligent_tiering_may_archive(store, url):
    store.set_bucket_config("lifecycle", RULE.format("Enabled", "", MOVES_TO.format("INTELLIGENT_TIERING")))
    assert "Intelligent-Tiering" in (await problems(url))["unknown lifecycle"]
