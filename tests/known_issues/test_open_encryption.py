"""Open bugs of a store's encryption, and of its copies'."""

import pytest
from open_bugs import expect, open_bug
from support.early_joins import traits_of_an_early_join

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


@open_bug("plumb-02")
def test_a_throttled_join_that_races_init_survives_a_false_404_for_the_traits(store, url, tmp_path):
    expect(traits_of_an_early_join(store, url, tmp_path, "slow_down") == {"sse": "AES256"}, "it noted no encryption")
