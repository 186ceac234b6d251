"""`doctor` calls nothing fine that it has not seen to be."""

from bucketlog_lab.store import READ_ONLY_CLIENT


def test_a_damaged_head_is_an_error_without_a_checkout(cli, store, url):
    store.write(f"{url}/head", b"rotten")
    assert "is damaged" in cli("doctor", url, code=1).out


def test_what_was_not_checked_is_named(cli, store, url):
    report = cli.json("doctor", url, env=store.environ(READ_ONLY_CLIENT))
    assert (report["ok"], report["unknown"]) == (True, ["conditions"])
