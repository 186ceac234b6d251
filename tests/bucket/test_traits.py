"""Whole stores on servers and under policies that want their PUTs worded in some way."""

import asyncio
import json
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest
from support.minio_server import s3_client

import bucketlog
from bucketlog import errors
from bucketlog.bucket.checksums import with_checksum
from bucketlog.bucket.doctor.checks import Severity, diagnose
from bucketlog.bucket.interface import CREATE, Hint, Stored
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.bucket.traits import Traits
from bucketlog.environment import Environment
from bucketlog_lab.store import Fault

KEY = "arn:aws:kms:us-east-1:123456789012:key/1234"
OLD_KEY = "arn:aws:kms:us-east-1:123456789012:key/old"


@pytest.fixture
def folders(tmp_path):
    def new():
        (folder := tmp_path / uuid.uuid4().hex).mkdir()
        return folder

    return new


def checkouts(url, folders, count, **options):
    bucketlog.init(url, first := folders(), **options)
    others = [folders() for _ in range(count - 1)]
    for folder in others:
        bucketlog.join(url, folder)
    return [first, *others]


def race(paths, commits):
    """Each checkout counts under a lease and without one. No count may be lost or repeated."""

    def count(path):
        with bucketlog.open(path, 0, timeout=120) as db:
            for _ in range(commits):
                db.commit(add={"total": 1})
            with db.lease("turn", wait=None):
                db.put("turns", (db.get("turns").value or 0) + 1)

    with ThreadPoolExecutor(len(paths)) as pool:
        list(pool.map(count, paths))
    with bucketlog.open(paths[0], 0) as db:
        assert (db.get("total").value, db.get("turns").value) == (commits * len(paths), len(paths))
        db.snapshot()


def problems(url):
    findings = asyncio.run(diagnose(url, Environment(), 60))
    return {f"{it.severity} {it.check}": f"{it.summary} {it.advice}" for it in findings if it.severity != Severity.OK}


@pytest.mark.parametrize("name", ["ceph", "seaweedfs"])
def test_a_real_server_keeps_every_racing_commit(request, monkeypatch, folders, name):
    server = request.getfixturevalue(name)
    for variable, value in server.environ().items():
        monkeypatch.setenv(variable, value)
    race(checkouts(url := server.url(uuid.uuid4().hex), folders, 8), 20)
    bucketlog.join(url, late := folders())
    with bucketlog.open(late) as db:
        assert db.get("total").value == 160
    assert problems(url) == {}


@pytest.mark.parametrize(
    "faults",
    [
        [Fault("bare_if_match"), Fault("untagged_304")],
        [Fault("overlap", seconds=0.02)],
        [Fault("require_checksum")],
        [Fault("match_missing")],
        [Fault("denied_if_missing")],
    ],
    ids=lambda faults: faults[0].kind,
)
def test_a_store_works_under_a_trait(store, url, folders, faults):
    store.set_faults(faults)
    race(checkouts(url, folders, 4), 10)
    assert problems(url) == {}


def test_a_stalled_upload_of_head_only_delays(store, url, folders):
    paths = checkouts(url, folders, 3)
    store.set_faults([Fault("stall_key", prefix=f"{url}/head", seconds=6, count=1)])
    race(paths, 5)
    assert store.fired() == [1]


def test_a_server_that_ignores_unquoted_etags_is_refused(store, url, folders):
    store.set_faults([Fault("bare_if_match"), Fault("ignore_if_match")])
    with pytest.raises(errors.JoinRefused, match="If-Match"):
        bucketlog.init(url, folders())
    assert store.list(f"{url}/") == []


def test_every_writer_asks_for_the_encryption_chosen_at_init(store, url, folders):
    store.set_faults([Fault("require_sse")])
    first = folders()
    command = [sys.executable, "-m", "bucketlog", "init", url, "--sse", "aws:kms", "--sse-kms-key-id", KEY]
    subprocess.run(command, cwd=first, check=True, capture_output=True)
    for folder in (joined := folders()), (upgraded := folders()):
        bucketlog.join(url, folder)
    (upgraded / ".bucketlog/traits").unlink()  # 0.1.0 makes no note
    race([first, joined, upgraded], 5)
    assert store.fired() == [0]
    client, bucket = s3_client(store.environ()), url.split("/")[2]
    for key in store.list(f"{url}/"):
        said = client.head_object(Bucket=bucket, Key=key.split("/", 3)[3])
        assert (said["ServerSideEncryption"], said["SSEKMSKeyId"], said["BucketKeyEnabled"]) == ("aws:kms", KEY, True)
    assert problems(url) == {}


@pytest.mark.parametrize("sse", [None, "AES256"])
def test_a_joined_checkout_spends_no_request_on_traits(store, url, folders, sse):
    paths = checkouts(url, folders, 2, sse=sse)
    store.set_faults([Fault("latency", prefix=f"{url}/traits", seconds=0.001)])
    race(paths, 1)
    assert store.fired() == [0]


@pytest.mark.parametrize("fault", ["missing", "denied", "corrupt_body", "html_200", "internal"])
async def test_no_put_is_sent_on_a_failed_read_of_the_traits(store, url, fault):
    store.write(f"{url}/traits", b'{"sse": "AES256"}')
    store.set_faults([Fault(fault, method="GET", count=1), Fault("require_sse")])
    bucket = S3Bucket(url, Environment())
    assert (await bucket.put("k", b"", replaces=CREATE, timeout_s=30)).hint in (Hint.UNSENT, Hint.DENIED)
    assert isinstance(await bucket.put("k", b"", replaces=CREATE, timeout_s=30), Stored)
    assert store.fired() == [1, 0]
    await bucket.close()


async def test_traits_that_are_always_garbled_the_same_way_are_not_believed(store, url, folders):
    await asyncio.to_thread(bucketlog.init, url, folders(), sse="aws:kms", sse_kms_key_id=KEY)
    store.write(f"{url}/traits", store.read(f"{url}/traits").replace(b"arn:aws", b"arn:awz"))
    bucket = S3Bucket(url, Environment())
    assert "fails its checksum" in (await bucket.put("k", b"", replaces=CREATE, timeout_s=30)).detail
    assert not store.list(f"{url}/k")
    await bucket.close()


def test_doctor_says_how_to_meet_a_new_policy_and_checkouts_then_do(store, url, folders):
    paths = checkouts(url, folders, 2)
    store.set_faults([Fault("require_sse")])
    assert "--sse AES256" in problems(f"{url}/new")["error encryption"]
    advice = problems(url)["error encryption"]
    store.write(f"{url}/traits", advice[advice.index("{") : advice.index("}") + 1].encode())
    race(paths, 2)
    assert problems(url) == {}


def test_doctor_notices_a_store_that_was_copied_to_a_server_with_other_traits(store, url, folders):
    checkouts(url, folders, 1)
    store.set_faults([Fault("bare_if_match")])
    assert '{"bare_etags":true}' in problems(url)["error conditions"]


@pytest.mark.parametrize(
    "options",
    [
        {"sse": "rot13"},
        {"sse_kms_key_id": KEY},
        *({"sse": "aws:kms", "sse_kms_key_id": key} for key in (None, "alias/team", "arn:k\r\nx-amz-acl: a")),
    ],
)
def test_a_bad_encryption_is_refused_before_any_request(store, url, folders, options):
    with pytest.raises(errors.InvalidInput):
        bucketlog.init(url, folders(), **options)
    assert store.stats().requests() == 0


def test_init_changes_no_encryption_that_is_stored(store, url, folders):
    store.write(f"{url}/traits", b'{"sse": "aws:kms"}')
    with pytest.raises(errors.JoinRefused, match="another encryption"):
        bucketlog.init(url, folders(), sse="AES256")
    assert json.loads(store.read(f"{url}/traits")) == {"sse": "aws:kms"}


def test_a_missing_key_that_is_denied_is_no_error_on_a_new_prefix(store, url):
    store.set_faults([Fault("denied_if_missing")])
    assert list(problems(url)) == ["warning read"]


def test_doctor_warns_of_kms_without_a_bucket_key(store, url):
    _, _, bucket, prefix = url.split("/", 3)
    s3_client(store.environ()).put_object(
        Bucket=bucket, Key=f"{prefix}/head", Body=b"x", ServerSideEncryption="aws:kms"
    )
    assert "Bucket Key" in problems(url)["warning charges"]


def test_a_bucket_with_object_lock(minio, folders):
    client, bucket = s3_client(minio.environ()), f"locked-{uuid.uuid4().hex}"
    client.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
    rule = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}}
    client.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration=rule)
    race(checkouts(f"s3://{bucket}/log", folders, 2), 3)


@pytest.mark.parametrize(("own", "expected"), [(None, Traits("AES256")), (b"{}", Traits())])
async def test_a_copy_takes_only_its_origins_encryption_unless_it_has_traits(store, url, own, expected):
    store.write(f"{url}/a/traits", b'{"sse": "AES256", "bare_etags": true}')
    if own:
        store.write(f"{url}/b/traits", own)
    origin, copy = S3Bucket(f"{url}/a", Environment()), S3Bucket(f"{url}/b", Environment())
    copy.traits.origin = origin.traits
    assert await copy.traits.get(30) == expected
    await asyncio.gather(origin.close(), copy.close())


def test_a_backup_and_a_moved_store_are_encrypted_as_their_origin(store, url, folders):
    store.set_faults([Fault("require_sse")])
    paths = checkouts(f"{url}/first", folders, 2, sse="AES256")
    with bucketlog.open(paths[0]) as db:
        db.backup(f"{url}/backup")
        db.move(f"{url}/second")
    race(paths, 2)
    assert store.fired() == [0]
    assert (
        store.read(f"{url}/backup/traits") == store.read(f"{url}/second/traits") == with_checksum(b'{"sse":"AES256"}')
    )


@pytest.mark.parametrize("fault, sse", [("require_sse", "AES256"), ("bare_if_match", None)])
def test_a_move_back_to_a_cleared_place_stores_its_traits_again(store, url, folders, fault, sse):
    store.set_faults([Fault(fault)])
    [path] = checkouts(first := f"{url}/first", folders, 1, sse=sse)
    traits = store.read(f"{first}/traits")
    with bucketlog.open(path, follow=False) as db:
        db.move(f"{url}/second")
        for key in store.list(f"{first}/"):
            if key != f"{first}/head":
                store.delete(key)
        db.move(first)
        db.put("k", 1)
    assert store.read(f"{first}/traits") == traits


def encryptions_at(store, place):
    client, bucket = s3_client(store.environ()), place.split("/")[2]
    said = [client.head_object(Bucket=bucket, Key=key.split("/", 3)[3]) for key in store.list(f"{place}/")]
    return {each.get("ServerSideEncryption") for each in said}


@pytest.mark.parametrize("command", ["backup", "move", "recover"])
def test_a_copy_takes_an_encryption_that_the_checkout_has_not_met(store, url, folders, command):
    [path] = checkouts(f"{url}/first", folders, 1)
    store.write(f"{url}/first/traits", b'{"sse":"AES256"}')
    if command == "recover":
        bucketlog.recover(path, to=f"{url}/copy", force=True, rehearsal=True)
    else:
        store.set_faults([Fault("internal", method="GET", prefix=f"{url}/first/traits", count=3)])
        with bucketlog.open(path, follow=False) as db:
            getattr(db, command)(f"{url}/copy")
    assert encryptions_at(store, f"{url}/copy") == {"AES256"}


def test_an_earlier_backup_takes_the_encryption_that_its_store_gains(store, url, folders):
    [path] = checkouts(f"{url}/first", folders, 1)
    with bucketlog.open(path, follow=False) as db:
        db.backup(f"{url}/copy")
        db.put("k", 1)
        store.write(f"{url}/first/traits", b'{"sse":"AES256"}')
        store.set_faults([Fault("require_sse", prefix=f"{url}/copy")])
        db.backup(f"{url}/copy")
    assert store.read(f"{url}/copy/traits") == with_checksum(b'{"sse":"AES256"}')


def test_a_backup_encrypts_its_old_objects_once_its_store_is_encrypted(store, url, folders):
    [path] = checkouts(f"{url}/first", folders, 1)
    with bucketlog.open(path, follow=False) as db:
        db.jobs.submit("job")
        db.work({"job": bucketlog.JobDefinition(command=["echo", "said"], share_output=True)}, until_idle=True)
        db.snapshot()
        db.backup(f"{url}/copy")
        store.write(f"{url}/first/traits", b'{"sse":"AES256"}')
        db.backup(f"{url}/copy")
        assert db.backup(f"{url}/copy").objects == 0
    client, (bucket, _, prefix) = s3_client(store.environ()), f"{url}/copy/".removeprefix("s3://").partition("/")
    keys = [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket, Prefix=prefix)["Contents"]]
    assert any("/parts/" in key for key in keys) and any("/output/" in key for key in keys)
    assert [key for key in keys if "ServerSideEncryption" not in client.head_object(Bucket=bucket, Key=key)] == []


def test_an_open_database_reads_new_traits_at_its_next_denial(store, url, folders):
    [path] = checkouts(url, folders, 1)
    with bucketlog.open(path, follow=False) as db:
        store.set_faults([Fault("require_sse", method="PUT")])
        with pytest.raises(bucketlog.Error, match="AccessDenied"):
            db.put("k", 1)
        store.write(f"{url}/traits", b'{"sse":"AES256"}')
        db.put("k", 2)
        assert db.get("k").value == 2


@pytest.mark.parametrize("is_note_old", [False, True])
@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_a_checkout_that_only_followed_a_move_recovers_with_its_encryption(
    store, url, tmp_path, is_elsewhere, is_note_old
):
    bucketlog.init(url, tmp_path / "mover", sse="AES256")
    bucketlog.join(url, standby := tmp_path / "standby")
    noted = (note := standby / ".bucketlog" / "traits").read_bytes()
    with bucketlog.open(tmp_path / "mover", follow=False) as db:
        db.move(moved := f"{url}-moved")
    with bucketlog.open(standby, follow=False) as db:
        db.sync()
    if is_note_old:  # as when that read failed, or an older release followed
        note.write_bytes(noted)
    for key in store.list(f"{moved}/"):
        store.delete(key)
    bucketlog.recover(standby, to=(to := f"{url}-third" if is_elsewhere else None))
    assert b"AES256" in (store.read(f"{to or moved}/traits") or b"")


def backed_up_before_kms(store, url, folders, sse, own=None):
    """A checkout of a store that has changed its encryption since its backup."""
    [path] = checkouts(f"{url}/first", folders, 1, sse=sse)
    if own:
        store.write(f"{url}/copy/traits", own)
    with bucketlog.open(path, follow=False) as db:
        db.put("k", 1)
        db.snapshot()
        db.backup(f"{url}/copy")
    is_bare = b"bare_etags" in store.read(f"{url}/first/traits")
    traits = {"sse": "aws:kms", "sse_kms_key_id": KEY, "bare_etags": is_bare}
    store.write(f"{url}/first/traits", json.dumps(traits).encode())
    return bucketlog.open(path, follow=False, timeout=5)


@pytest.mark.parametrize("command", ["backup", "move"])
@pytest.mark.parametrize("sse", [None, "AES256"])
def test_a_copy_takes_a_new_encryption_though_an_earlier_backup_stored_traits(store, url, folders, sse, command):
    store.set_faults([] if sse else [Fault("bare_if_match")])
    with backed_up_before_kms(store, url, folders, sse) as db:
        getattr(db, command)(f"{url}/copy")
    assert encryptions_at(store, f"{url}/copy") == {"aws:kms"}


@pytest.mark.parametrize("faults", [[], [Fault("bare_if_match")]])
def test_a_backup_keeps_the_traits_that_were_uploaded_for_it(store, url, folders, faults):
    store.set_faults(faults)
    with backed_up_before_kms(store, url, folders, "AES256", own=b"{}") as db:
        db.backup(f"{url}/copy")
    assert encryptions_at(store, f"{url}/copy") == {None}


def test_a_place_that_refuses_the_new_encryption_takes_backups_but_no_move(store, url, folders, caplog):
    with backed_up_before_kms(store, url, folders, "AES256") as db:
        store.set_faults([Fault("denied", method="PUT", prefix=f"{url}/copy/traits")])
        db.backup(f"{url}/copy")
        with pytest.raises(errors.Unavailable, match="new encryption"):
            db.move(f"{url}/copy")
    assert encryptions_at(store, f"{url}/copy") == {"AES256"} and "new encryption" in caplog.text


def test_a_backup_on_a_server_with_bare_etags_follows_a_change_of_encryption(store, url, folders):
    store.set_faults([Fault("bare_if_match")])
    with backed_up_before_kms(store, url, folders, "AES256") as db:
        db.backup(f"{url}/copy")
    assert b"aws:kms" in store.read(f"{url}/copy/traits") and encryptions_at(store, f"{url}/copy") == {"aws:kms"}


@pytest.mark.parametrize("is_meant", [False, True])
def test_a_backup_asks_about_traits_that_an_older_release_may_have_made_of_a_persons(store, url, folders, is_meant):
    store.set_faults([Fault("bare_if_match")])
    own = with_checksum(b'{"sse":"AES256","bare_etags":true}')
    with backed_up_before_kms(store, url, folders, None, own) as db:
        with pytest.raises(errors.JoinRefused, match="whether that was meant"):
            db.backup(f"{url}/copy")
        assert store.read(f"{url}/copy/traits") == own
        store.write(f"{url}/copy/traits", b'{"sse":"AES256"}') if is_meant else store.delete(f"{url}/copy/traits")
        db.backup(f"{url}/copy")
    store.delete(f"{url}/copy/traits")  # which this test may have uploaded unencrypted
    assert encryptions_at(store, f"{url}/copy") == {"AES256" if is_meant else "aws:kms"}


def test_a_copy_takes_a_new_encryption_where_every_write_must_have_a_condition(store, url, folders):
    with backed_up_before_kms(store, url, folders, "AES256") as db:
        store.set_faults([Fault("require_condition", method="PUT", prefix=f"{url}/copy/traits")])
        db.move(f"{url}/copy")
    assert encryptions_at(store, f"{url}/copy") == {"aws:kms"}


def encryption_of(store, url):
    """The KMS key, or else the kind."""
    _, _, bucket, key = url.split("/", 3)
    said = s3_client(store.environ()).head_object(Bucket=bucket, Key=key)
    return said.get("SSEKMSKeyId") or said.get("ServerSideEncryption")


def first_used(store, url, folders, encryption, command):
    """A checkout of a store at `first` that has been backed up or moved to `copy`."""
    store.set_faults([] if encryption else [Fault("bare_if_match")])  # so that even then it has traits
    options = {"sse": "aws:kms", "sse_kms_key_id": encryption} if encryption == OLD_KEY else {"sse": encryption}
    [path] = checkouts(f"{url}/first", folders, 1, **options)
    with bucketlog.open(path, follow=False) as db:
        db.put("k", 1)
        getattr(db, command)(f"{url}/copy")
    return path


def change_encryption(store, place, encryption):
    traits = {"sse": "aws:kms", "sse_kms_key_id": KEY} if encryption == KEY else {"sse": encryption}
    traits["bare_etags"] = b"bare_etags" in store.read(f"{place}/traits")
    store.write(f"{place}/traits", json.dumps(traits).encode())


def wipe(store, place):
    for key in store.list(f"{place}/"):
        store.delete(key)


def encryption_after_a_write(store, place, folders):
    bucketlog.join(place, path := folders())
    before = encryption_of(store, f"{place}/head")
    with bucketlog.open(path, follow=False) as db:
        db.commit(add={"k": 1})
        assert db.get("k").value == 2
    assert encryption_of(store, f"{place}/head") == before
    return before


@pytest.mark.parametrize("old", [None, "AES256", OLD_KEY])
def test_a_store_that_goes_back_keeps_its_newer_encryption(store, url, folders, old):
    path = first_used(store, url, folders, old, "move")
    change_encryption(store, f"{url}/copy", KEY)
    with bucketlog.open(path, follow=False) as db:
        db.move(f"{url}/first")
    assert encryption_after_a_write(store, f"{url}/first", folders) == KEY


@pytest.mark.parametrize("old", ["AES256", OLD_KEY])
def test_a_former_place_that_refuses_the_stores_key_takes_a_move_only_with_a_key_of_its_own(
    store, url, folders, old, caplog
):
    path = first_used(store, url, folders, old, "move")
    change_encryption(store, f"{url}/copy", KEY)
    store.set_faults([Fault("denied", method="PUT", prefix=f"{url}/first/traits")])
    with bucketlog.open(path, follow=False, timeout=5) as db:
        if old != OLD_KEY:
            with pytest.raises(errors.Unavailable, match="upload a `traits` object"):
                db.move(f"{url}/first")
            change_encryption(store, f"{url}/first", old)
        db.move(f"{url}/first")
    assert encryption_after_a_write(store, f"{url}/first", folders) == old
    assert ("new encryption" in caplog.text) == (old == OLD_KEY)


@pytest.mark.parametrize("sound_reads", range(3))
def test_a_garbled_read_of_a_targets_traits_does_not_keep_its_old_encryption(store, url, folders, sound_reads):
    path = first_used(store, url, folders, "AES256", "backup")
    change_encryption(store, f"{url}/first", KEY)
    store.set_faults([Fault("corrupt_body", method="GET", prefix=f"{url}/copy/traits", skip=sound_reads, count=1)])
    with bucketlog.open(path, follow=False) as db:
        db.move(f"{url}/copy")
    assert encryption_after_a_write(store, f"{url}/copy", folders) == KEY


def recover_when_asked(path, to, encryption, **options):
    for dry_run in True, False:
        with pytest.raises(errors.InvalidInput, match=r"disagree.*--sse"):
            bucketlog.recover(path, to=to, dry_run=dry_run, **options)
    choice = {"sse": "aws:kms", "sse_kms_key_id": KEY} if encryption == KEY else {"sse": encryption or "none"}
    bucketlog.recover(path, to=to, **choice, **options)


@pytest.mark.parametrize(("old", "new"), [(None, KEY), (OLD_KEY, KEY), (OLD_KEY, "AES256"), (OLD_KEY, None)])
def test_a_recovery_asks_if_the_backup_and_the_store_disagree_on_the_encryption(store, url, folders, old, new):
    first_used(store, url, folders, old, "backup")
    change_encryption(store, f"{url}/first", new)
    store.delete(f"{url}/first/head")
    bucketlog.join(f"{url}/copy", standby := folders())
    recover_when_asked(standby, f"{url}/new", new) if old else bucketlog.recover(standby, to=f"{url}/new")
    assert encryption_after_a_write(store, f"{url}/new", folders) == new


@pytest.mark.parametrize("newer", ["the note", "the backup"])
def test_a_recovery_asks_if_its_checkout_and_the_backup_disagree_on_the_encryption(store, url, folders, newer):
    path = first_used(store, url, folders, OLD_KEY, "backup")
    bucketlog.join(f"{url}/first", early := folders())
    change_encryption(store, f"{url}/first", KEY)
    bucketlog.join(f"{url}/first", late := folders())
    if newer == "the backup":
        with bucketlog.open(path, follow=False) as db:
            db.backup(f"{url}/copy")
    wipe(store, f"{url}/first")
    recover_when_asked(late if newer == "the note" else early, f"{url}/new", KEY, output_from=f"{url}/copy")
    assert encryption_after_a_write(store, f"{url}/new", folders) == KEY


def test_a_note_gives_way_to_the_traits_from_which_it_was_made(store, url, folders):
    path = first_used(store, url, folders, OLD_KEY, "backup")
    change_encryption(store, f"{url}/first", KEY)
    store.delete(f"{url}/first/head")
    bucketlog.recover(path, to=f"{url}/new")
    assert encryption_after_a_write(store, f"{url}/new", folders) == KEY


def test_a_recovery_asks_if_it_cannot_read_the_encryption(store, url, folders):
    path = first_used(store, url, folders, "AES256", "backup")
    change_encryption(store, f"{url}/first", KEY)
    store.delete(f"{url}/first/head")
    store.set_faults([Fault("denied", method="GET", prefix=f"{url}/first/traits")])
    with pytest.raises(errors.Unavailable, match="--sse"):
        bucketlog.recover(path, to=f"{url}/new", timeout=5)
    bucketlog.recover(path, to=f"{url}/new", sse="aws:kms", sse_kms_key_id=KEY, timeout=5)
    assert encryption_after_a_write(store, f"{url}/new", folders) == KEY


def test_a_recovery_keeps_the_traits_that_were_uploaded_for_it(store, url, folders):
    path = first_used(store, url, folders, OLD_KEY, "backup")
    store.write(f"{url}/new/traits", b'{"sse":"AES256"}')
    store.delete(f"{url}/first/head")
    with pytest.raises(errors.JoinRefused, match="asks for AES256"):
        bucketlog.recover(path, to=f"{url}/new", sse="none")
    bucketlog.recover(path, to=f"{url}/new")
    assert encryption_after_a_write(store, f"{url}/new", folders) == "AES256"


def test_traits_that_are_all_that_is_left_of_a_former_place_are_no_choice(store, url, folders):
    path = first_used(store, url, folders, "AES256", "move")
    change_encryption(store, f"{url}/copy", KEY)
    wipe(store, f"{url}/first")
    store.write(f"{url}/first/traits", b'{"sse":"AES256"}')
    store.delete(f"{url}/copy/head")
    with pytest.raises(errors.InvalidInput, match="disagree"):
        bucketlog.recover(path, to=f"{url}/first")


def test_a_former_place_does_not_bring_back_its_key(store, url, folders):
    bucketlog.init(f"{url}/first", path := folders(), sse="aws:kms", sse_kms_key_id=OLD_KEY)
    bucketlog.join(f"{url}/first", idle := folders())
    with bucketlog.open(path, follow=False) as db:
        db.put("k", 1)
        db.move(f"{url}/second")
        change_encryption(store, f"{url}/second", KEY)
    store.delete(f"{url}/second/head")
    recover_when_asked(idle, f"{url}/new", KEY)
    assert encryption_after_a_write(store, f"{url}/new", folders) == KEY


@pytest.mark.parametrize("is_erased", [False, True])
def test_a_backup_keeps_nothing_under_the_stores_old_key(store, url, folders, is_erased):
    with bucketlog.open(first_used(store, url, folders, OLD_KEY, "backup"), follow=False) as db:
        db.snapshot()
        db.backup(f"{url}/copy")
        db.put("k", 2)
        change_encryption(store, f"{url}/first", KEY)
        if is_erased:
            db.snapshot()
            db.gc(keep_history=0)
        with pytest.raises(errors.Unfinished) if is_erased else nullcontext():
            db.backup(f"{url}/copy")
    assert {encryption_of(store, key) for key in store.list(f"{url}/copy/")} == {KEY}


def test_a_former_place_that_lost_its_head_too_does_not_bring_back_its_key(store, url, folders):
    bucketlog.init(f"{url}/first", path := folders(), sse="aws:kms", sse_kms_key_id=OLD_KEY)
    bucketlog.join(f"{url}/first", idle := folders())
    with bucketlog.open(path, follow=False) as db:
        db.put("k", 1)
        db.move(f"{url}/second")
        change_encryption(store, f"{url}/second", KEY)
        db.backup(f"{url}/copy")
    for place in "first", "second":
        store.delete(f"{url}/{place}/head")
    recover_when_asked(idle, f"{url}/new", KEY, output_from=f"{url}/copy", force=True, failover=True, discard=True)
    assert encryption_after_a_write(store, f"{url}/new", folders) == KEY
