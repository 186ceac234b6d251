"""Open bugs of the encryption of copies."""

import pytest
from open_bugs import expect, open_bug

import bucketlog
from bucketlog.bucket.checksums import with_checksum
from bucketlog_lab.store import Fault


@open_bug("ness-05")
def test_an_older_releases_backup_on_a_server_with_bare_etags_follows_a_change_of_encryption(store, url, tmp_path):
    store.set_faults([Fault("bare_if_match")])
    bucketlog.init(f"{url}/first", tmp_path, sse="AES256")
    store.write(f"{url}/copy/traits", with_checksum(b'{"sse":"AES256","bare_etags":true}'))  # as 0.3.0's backup does
    with bucketlog.open(tmp_path, follow=False) as db:
        db.backup(f"{url}/copy")
        store.write(f"{url}/first/traits", b'{"sse":"aws:kms","sse_kms_key_id":"arn:aws:kms:key","bare_etags":true}')
        db.backup(f"{url}/copy")
    expect(b"aws:kms" in store.read(f"{url}/copy/traits"), "the backup kept its earlier encryption")


@open_bug("nutmeg-07")
def test_an_unencrypted_backup_that_refuses_the_stores_key_is_told_of_traits(store, url, tmp_path):
    bucketlog.init(f"{url}/first", tmp_path)
    with bucketlog.open(tmp_path, follow=False, timeout=5) as db:
        db.backup(f"{url}/copy")
        store.write(f"{url}/first/traits", b'{"sse":"aws:kms","sse_kms_key_id":"arn:aws:kms:key"}')
        store.set_faults([Fault("denied", method="PUT", prefix=f"{url}/copy/")])
        with pytest.raises(bucketlog.Error) as refusal:
            db.backup(f"{url}/copy")
    expect("upload a `traits` object" in str(refusal.value), refusal.value)
