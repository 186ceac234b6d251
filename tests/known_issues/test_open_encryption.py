"""Open bugs of the encryption of copies."""

from open_bugs import expect, open_bug

import bucketlog
from bucketlog_lab.store import Fault


@open_bug("ness-05")
def test_a_backup_on_a_server_with_bare_etags_follows_a_change_of_encryption(store, url, tmp_path):
    store.set_faults([Fault("bare_if_match")])
    bucketlog.init(f"{url}/first", tmp_path, sse="AES256")
    with bucketlog.open(tmp_path, follow=False) as db:
        db.backup(f"{url}/copy")
        store.write(f"{url}/first/traits", b'{"sse":"aws:kms","sse_kms_key_id":"arn:aws:kms:key","bare_etags":true}')
        db.backup(f"{url}/copy")
    expect(b"aws:kms" in store.read(f"{url}/copy/traits"), "the backup kept its earlier encryption")


@open_bug("tarn-02")
def test_a_store_that_moves_back_keeps_its_newer_encryption(store, url, tmp_path):
    bucketlog.init(f"{url}/first", tmp_path, sse="AES256")
    with bucketlog.open(tmp_path, follow=False) as db:
        db.move(f"{url}/second")
        store.write(f"{url}/second/traits", b'{"sse":"aws:kms","sse_kms_key_id":"arn:aws:kms:key"}')
        db.move(f"{url}/first")
    expect(b"aws:kms" in store.read(f"{url}/first/traits"), "the store went back to its earlier encryption")
