"""`backup`, `move` and `recover --to`, against real servers."""

import json
import os

import pytest

import bucketlog
from bucketlog_lab.store import LocalStore


@pytest.fixture
def far(tmp_path):
    with LocalStore(tmp_path / "far") as store:
        yield store


def test_a_backup_is_read_refuses_writes_and_is_recovered_from_once_the_store_is_lost(cli, shells, store, url):
    cli("put", "k", "1")
    made = cli.json("backup", f"{url}-backup")
    assert (made["url"], made["commit"]) == (f"{url}-backup", 1)
    reader = shells("reader")
    reader("join", f"{url}-backup")
    assert reader("get", "k").out == "1\n"
    assert reader.error("put", "k", "2", code=12)["error"] == "NotLive"
    reader("lock", "x", "--", "true", code=12)
    assert "healthy" in reader("recover", "--to", f"{url}-new", "--yes", code=4).err
    store.delete(f"{url}/head")
    assert "empty prefix" in reader("recover", "--to", f"{url}-backup", "--yes", code=10).err
    assert "forwarding address" in reader("recover", "--to", f"{url}-new", "--dry-run").out
    assert reader.json("recover", "--to", f"{url}-new", "--yes")["commit"] > 10**9
    cli("put", "k", "3")
    assert reader("get", "k").out == "3\n" and cli.json("status")["url"] == f"{url}-new"


def test_doctor_says_whether_a_place_is_the_store_a_copy_or_closed(cli, store, url):
    def home(*words):
        [finding] = [each for each in cli.json("doctor", *words)["findings"] if each["check"] == "home"]
        return f"{finding['severity']}: {finding['summary']}"

    cli("backup", f"{url}-backup")
    for key in store.list(url + "/"):
        store.write(key.replace(url, f"{url}-copy"), store.read(key))
    assert home().startswith("ok: This is the live store")
    for kind in "backup", "copy":
        assert home(f"{url}-{kind}").startswith(f"warning: {url}-{kind} is a {kind} of the store at {url}")
    cli("move", f"{url}-new", "--yes")
    assert home(url) == f"warning: {url} is closed: the store has moved to {url}-new."


def test_a_move_asks_first_and_a_holder_keeps_its_lease(cli, teammate, url):
    assert "--yes" in cli("move", f"{url}-new", code=2).err
    with teammate.lease("x", ttl=30) as lease:
        assert cli.json("move", f"{url}-new", "--yes")["url"] == f"{url}-new"
        teammate.put("k", lease.generation)
        cli("lock", "-n", "x", "--", "true", code=5)
    assert teammate.status().url == f"{url}-new" and cli("get", "k").out == "1\n"


def test_a_move_to_another_server_is_followed_only_when_told(cli, far, url):
    cli("put", "k", "1")
    cli("move", f"{url}-new", "--endpoint", far.endpoint, "--yes")
    far.reset_stats()
    assert far.endpoint in cli("put", "k", "2", code=12).err
    assert far.stats().requests() == 0
    cli("join", f"{url}-new", env=far.environ("test"))
    cli("add", "k", "1", env=far.environ("test"))
    assert cli("get", "k", env=far.environ("test")).out == "2\n"


def test_the_same_url_is_a_copy_on_another_server_and_not_under_another_name(cli, store, far, url):
    cli("put", "k", "1")
    for key in store.list(url + "/"):
        far.write(key, store.read(key))
    assert "a copy of the store" in cli("put", "k", "2", env=far.environ("test"), code=12).err
    alias = store.endpoint.replace("127.0.0.1", "localhost")
    cli("put", "k", "3", env={"AWS_ENDPOINT_URL": alias, "AWS_ENDPOINT_URL_S3": alias})
    assert alias != store.endpoint and cli("get", "k").out == "3\n"


def test_a_profile_gives_the_other_servers_address_and_keys(cli, shared_minio, url, tmp_path):
    theirs, config = shared_minio.environ(), tmp_path / "config"
    config.write_text(f"[profile vault]\nendpoint_url = {shared_minio.endpoint}\n", encoding="utf-8")
    (keys := tmp_path / "keys").write_text(
        f"[vault]\naws_access_key_id = {theirs['AWS_ACCESS_KEY_ID']}\n"
        f"aws_secret_access_key = {theirs['AWS_SECRET_ACCESS_KEY']}\n"
    )
    files = {"AWS_CONFIG_FILE": str(config), "AWS_SHARED_CREDENTIALS_FILE": str(keys)}
    target = shared_minio.url(url.rpartition("/")[2])
    with bucketlog.open(cli.folder, follow=False) as db:
        db.commit(put={f"k/{n}": "x" * 1000 for n in range(100)})
        db.snapshot()
    assert cli.json("backup", target, "--profile", "vault", env=files)["objects"] >= 3
    cli("move", target, "--profile", "vault", "--yes", env=files)
    cli("join", target, env=theirs)
    cli("put", "k", "1", env=theirs)
    cli("verify", "--bucket", env=theirs)


@pytest.mark.parametrize(
    "words",
    [
        ("backup", "/tmp/folder"),
        ("backup", "s3://bucket/x", "--endpoint", "ftp://host"),
        ("move", "s3://", "--yes"),
        ("recover", "--force", "--yes"),
        ("recover", "--to", "", "--yes"),
    ],
)
def test_bad_places_are_refused(cli, words):
    cli(*words, code=2)


def test_a_second_name_for_the_server_takes_a_new_checkouts_writes_once_it_is_added(cli, shells, store, url):
    name, other = store.endpoint.replace("127.0.0.1", "localhost"), shells("other")
    there = {"AWS_ENDPOINT_URL": name, "AWS_ENDPOINT_URL_S3": name}
    other("join", url, env=there)
    assert f"bucketlog endpoints --add {name}" in other("put", "k", "1", env=there, code=12).err
    assert cli("endpoints", "--add", name).out.split() == [store.endpoint, name]
    other("put", "k", "1", env=there)
    assert other.json("endpoints", "--remove", store.endpoint, env=there) == {"endpoint": name}


def test_doctor_knows_a_name_that_the_checkout_has_shown_to_be_an_alias(cli, store):
    name = store.endpoint.replace("127.0.0.1", "localhost")
    there = {"AWS_ENDPOINT_URL": name, "AWS_ENDPOINT_URL_S3": name}
    cli("put", "k", "1", env=there)
    [finding] = [each for each in cli.json("doctor", env=there)["findings"] if each["check"] == "home"]
    assert finding["severity"] == "ok"


def test_a_slow_look_up_of_keys_does_not_make_an_alias_a_copy(cli, store, tmp_path, monkeypatch):
    id, secret = os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
    (tmp_path / "keys").write_text(json.dumps({"Version": 1, "AccessKeyId": id, "SecretAccessKey": secret}))
    login = f"cd {tmp_path}; mkdir first || sleep 25; cat keys"  # over a third of the timeout, for the listed endpoint
    (tmp_path / "config").write_text(f"[default]\ncredential_process = sh -c '{login}'\n")
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    name = store.endpoint.replace("127.0.0.1", "localhost")
    there = {"AWS_ENDPOINT_URL": name, "AWS_ENDPOINT_URL_S3": name, "AWS_CONFIG_FILE": str(tmp_path / "config")}
    cli("--timeout", "60", "put", "k", "1", env=there)


def test_an_unattended_backup_keeps_erased_records_until_it_is_told_to_follow(cli, shells, url):
    cli("put", "k", "1")
    cli("backup", f"{url}-backup")
    for words in ("del", "k"), ("snapshot",), ("gc", "--keep-history", "0", "--yes"):
        cli(*words)
    assert "--follow-erasures" in cli("backup", f"{url}-backup", code=1).err
    reader = shells("reader")
    reader("join", f"{url}-backup")
    reader("get", "k", code=3)
    assert '"k"' in reader("export", "--at", "1").out
    cli("backup", f"{url}-backup", "--follow-erasures")
    assert reader.error("get", "k", "--at", "1", code=1)["error"] == "HistoryGone"


def test_doctor_finds_a_head_that_was_put_back(cli, store, url):
    earlier = store.read(f"{url}/head")
    cli("put", "k", "1")
    store.write(f"{url}/head", earlier)
    assert "was put back" in cli("doctor", url, code=1).out
