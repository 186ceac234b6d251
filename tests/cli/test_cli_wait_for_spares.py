"""`wait-for-spares` changes when a write is saved, and `status` shows it."""


def test_the_setting_shows_in_log_and_status(cli):
    assert "wait for spares on" in " ".join(cli("status").out.split())
    cli("wait-for-spares", "on")
    assert cli.json("status")["bucket"]["waits_for_spares"]
    assert "Start waiting for spares" in cli("log", "--system").out
    assert "saved writes may be lost" in cli("wait-for-spares", "off").err
    assert "wait for spares off" in " ".join(cli("status").out.split())
    assert not cli.json("status")["bucket"]["waits_for_spares"]


def test_a_bad_setting_changes_nothing(cli):
    assert "`on` or `off`" in cli("wait-for-spares", "yes", code=2).err
    assert cli.json("status")["commit"] == 0


def test_doctor_finds_a_head_that_was_put_back(cli, store, url):
    earlier = store.read(f"{url}/head")
    cli("put", "k", "1")
    store.write(f"{url}/head", earlier)
    assert "was put back" in cli("doctor", url, code=1).out
