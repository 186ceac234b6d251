"""Open bugs in finding and refreshing AWS keys. Every source of keys here is a file or a loopback mock."""

import json
import shlex
import time

import pytest
from bucket.aws_settings import in_seconds, log_in
from open_bugs import expect, expect_no, open_bug

import bucketlog
from bucketlog_lab.store import SECRET_KEY, Fault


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


@open_bug("other-23")
def test_expired_keys_are_reported_before_the_timeout(cli, store, keyless, aws):
    log_in(aws, "expired")
    store.set_faults([Fault("expired_token", client="expired")])
    began_at = time.monotonic()
    with pytest.raises(bucketlog.Unavailable):
        sync(cli, timeout=20)
    expect(time.monotonic() - began_at < 15, "they were tried until the timeout")
