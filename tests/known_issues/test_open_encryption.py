"""Open bugs of the encryption of copies."""

import pytest
from open_bugs import expect, open_bug

import bucketlog
from bucketlog_lab.store import Fault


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
