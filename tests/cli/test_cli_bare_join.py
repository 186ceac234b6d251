"""A `join` without a URL takes it from BUCKETLOG_URL or bucketlog.toml, and never switches stores."""

import json

import pytest

import bucketlog
from bucketlog import aio
from bucketlog_lab.store.server.ports import bound_socket

ON_DEMAND = 'on_demand = true\nkeep = ["flags/"]\n'


def name_store(folder, url, rest=""):
    folder.mkdir(exist_ok=True)
    (folder / "bucketlog.toml").write_text(f"[store]\nurl = {json.dumps(url)}\n{rest}")
    return folder


def joined(folder):
    """Its URL, and the prefixes that it keeps, or None if it is full."""
    with bucketlog.open(folder, follow=False) as db:
        status = db.status(offline=True)
        return status.url, status.on_demand and status.on_demand.keep


def files_of(folder):
    return {path: path.read_bytes() for path in folder.glob(".bucketlog*/**/*") if path.is_file()}


@pytest.fixture
def other_url(url, tmp_path):
    bucketlog.init(f"{url}-other", tmp_path / "other")
    return f"{url}-other"


def test_a_fresh_clone_joins_as_its_file_says_and_can_apply_it(cli, nowhere, url):
    name_store(nowhere.folder, f"{url}/", f'{ON_DEMAND}[jobs.nightly]\ncommand = ["true"]\nschedule = "@daily"\n')
    for _ in "fresh", "again":
        done = nowhere("join")
        assert f"Joined {url} at" in done.out + done.err and joined(nowhere.folder) == (url, ["flags/"])
    applied = nowhere("apply", "--yes")
    assert "nightly" in applied.out and "this checkout uses" not in applied.err
    nowhere("join", "--keep", "mine/")
    assert joined(nowhere.folder) == (url, ["mine/"])
    nowhere("join", "--full")
    assert joined(nowhere.folder) == (url, None)


async def test_the_async_api_reads_the_file_too(url, tmp_path):
    await aio.init(url, tmp_path / "first")
    await aio.join(path=name_store(tmp_path / "clone", url, ON_DEMAND))
    async with aio.open(tmp_path / "clone") as db:
        assert (await db.status()).on_demand.keep == ["flags/"]


@pytest.mark.parametrize(
    "given, kept",
    [({}, ["flags/"]), ({"on_demand": True}, ["flags/"]), ({"keep": []}, []), ({"on_demand": False}, None)],
)
def test_arguments_beat_the_file(cli, url, tmp_path, given, kept):
    bucketlog.join(path=name_store(tmp_path / "clone", url, ON_DEMAND), **given)
    assert joined(tmp_path / "clone") == (url, kept)


def test_fetch_only_needs_no_url_either(cli, url, tmp_path):
    bucketlog.join(path=(clone := name_store(tmp_path / "clone", url, ON_DEMAND)))
    bucketlog.join(path=clone, fetch_only=True)
    assert joined(clone) == (url, None)


def test_a_url_beats_the_variable_which_beats_the_file(cli, url, other_url, tmp_path, monkeypatch):
    monkeypatch.setenv("BUCKETLOG_URL", other_url)
    bucketlog.join(path=name_store(tmp_path / "a", url, ON_DEMAND))
    bucketlog.join(url, name_store(tmp_path / "b", other_url, "not TOML"))
    assert (joined(tmp_path / "a"), joined(tmp_path / "b")) == ((other_url, ["flags/"]), (url, None))
    with pytest.raises(bucketlog.JoinRefused, match="BUCKETLOG_URL names"):
        bucketlog.join(path=cli.folder)


def test_a_branch_with_another_url_switches_nothing(cli, teammate, url, other_url):
    name_store(cli.folder, other_url, ON_DEMAND)
    before, advice = files_of(cli.folder), f"join {other_url} --on-demand --keep flags/`"
    for options in [], ["--set-aside"]:
        message = cli.error("join", *options, code=10)["message"]
        assert advice in message and f"uses {url}," in message and files_of(cli.folder) == before
    for words in ["status"], ["apply", "--dry-run"]:
        assert f"names {other_url}, but this checkout uses {url}." in cli(*words).err
    cli("put", "a", "1")
    assert teammate.get("a").value == 1
    cli("join", other_url, "--set-aside")
    assert joined(cli.folder) == (other_url, None)


@pytest.mark.parametrize("names_new_place", [False, True])
def test_either_end_of_a_move_leads_to_the_store(cli, teammate, url, tmp_path, names_new_place):
    teammate.move(new := f"{url}-new")
    for folder in tmp_path / "fresh", cli.folder, tmp_path / "teammate":  # the second has not yet heard of the move
        bucketlog.join(path=name_store(folder, new if names_new_place else url))
        assert joined(folder) == (new, None)


def test_a_backup_is_not_taken_for_the_store(cli, teammate, url):
    teammate.backup(backup := f"{url}-backup")
    with pytest.raises(bucketlog.JoinRefused, match="nothing was changed"):
        bucketlog.join(path=name_store(cli.folder, backup))
    assert joined(cli.folder) == (url, None)


def test_a_file_takes_no_checkout_across_a_failover_until_it_is_retired(cli, url, tmp_path):
    bucketlog.join(url, rescue := tmp_path / "rescue")
    bucketlog.recover(rescue, to=(new := f"{url}-new"), force=True, failover=True)
    for folder, own, named in (rescue, new, url), (cli.folder, url, new):
        with pytest.raises(bucketlog.JoinRefused, match="nothing was changed"):
            bucketlog.join(path=name_store(folder, named), set_aside=True)
        assert joined(folder) == (own, None)
    with bucketlog.open(rescue) as db:
        db.retire(url, output=tmp_path / "stranded.jsonl")
    for folder in rescue, cli.folder:
        bucketlog.join(path=folder)
        assert joined(folder) == (new, None)


def test_a_place_that_shows_no_store_is_not_taken_for_a_move(cli, url):
    with pytest.raises(bucketlog.JoinRefused, match=f"uses {url}, .* could not tell"):
        bucketlog.join(path=name_store(cli.folder, f"{url}-typo"))


@pytest.mark.parametrize(
    "table",
    [
        'url = "URL"\nendpoint = "http://ADDRESS"',
        'url = "URL"\nendpoint_url = "http://ADDRESS"',
        'url = "URL"\nprofile = "admin"',
        'url = "http://ADDRESS/bucket/log"',
        'url = "s3://ADDRESS/bucket/log"',
        'url = "s3://key:hunter2@ADDRESS/log"',
        'url = "s3://bucket?endpoint=ADDRESS"',
    ],
)
def test_a_cloned_file_cannot_choose_the_server(url, tmp_path, table):
    with bound_socket("127.0.0.1", 0, shared=False) as server:
        server.listen()
        server.setblocking(False)
        table = table.replace("URL", url).replace("ADDRESS", f"127.0.0.1:{server.getsockname()[1]}")
        (tmp_path / "bucketlog.toml").write_text(f"[store]\n{table}")
        with pytest.raises(bucketlog.InvalidInput, match=r"bucketlog.toml, \[store\]: .*AWS") as refusal:
            bucketlog.join(path=tmp_path)
        with pytest.raises(BlockingIOError):
            server.accept()
    assert "hunter2" not in str(refusal.value)


@pytest.mark.parametrize(
    "text, words",
    [
        ("", "Give the store's URL"),
        ("[store]", "Give the store's URL"),
        ("[store", "not valid TOML"),
        ('store = "s3://a/b"', r"tables like \[store\]"),
        ("[store]\nurl = 7", "Expected `str"),
        ('[store]\nurl = ""', "looks like s3://"),
        ('[store]\non_demand = "yes"', "Expected `bool`"),
        ("[store]\non-demand = true", "unknown field `on-demand`"),
        ('[store]\non_demand = true\nkeep = "a/"', "Expected `array`"),
        ('[store]\nkeep = ["a/"]', "Add `on_demand = true`"),
    ],
)
def test_a_bad_file_is_named_with_its_fault(tmp_path, text, words):
    (tmp_path / "bucketlog.toml").write_text(text)
    with pytest.raises(bucketlog.InvalidInput, match=words) as refusal:
        bucketlog.join(path=tmp_path)
    assert str(tmp_path / "bucketlog.toml") in str(refusal.value) and not (tmp_path / ".bucketlog").exists()


def test_status_works_beside_a_bad_file_which_apply_refuses(cli, url):
    name_store(cli.folder, url, "ondemand = true")
    cli("status")
    assert "unknown field `ondemand`" in cli("apply", code=2).err


def test_a_failed_join_in_a_subfolder_hides_the_checkout_above_only_if_it_meant_a_store(cli, url):
    (inner := cli.folder / "inner").mkdir()
    with pytest.raises(bucketlog.InvalidInput):
        bucketlog.join(path=inner)
    assert joined(inner) == (url, None)
    with pytest.raises(bucketlog.InvalidInput):
        bucketlog.join(path=name_store(inner, "s3:/typo"))
    with pytest.raises(bucketlog.NotRestored):
        joined(inner)
