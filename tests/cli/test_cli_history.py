"""Seeing the past and undoing it, through the command."""

import json
import time

import pytest

from bucketlog import HistoryGone


@pytest.fixture
def mistake(teammate):
    teammate.commit(put={"a": 1, "b": {"x": 2}, "other": 0})
    return str(teammate.commit(put={"a": 5, "c": "new"}, delete=["b"], message="oops").commit)


def values(db):
    return {record.key: record.value for record in db.scan()}


def test_scan_and_export_read_an_earlier_commit(cli, mistake):
    scanned = cli("scan", "--at", "1", "--end", "o")
    assert (scanned.out, scanned.err) == ('a\t1\nb\t{"x":2}\n', "2 records at commit 1\n")
    assert cli.json("scan", "--at", "0", "--count")["count"] == 0
    assert [json.loads(line)["value"] for line in cli("export", "b", "--at", "1").out.splitlines()] == [{"x": 2}]
    assert "There is no commit 9" in cli("export", "--at", "9", "-o", "out.jsonl", code=2).err
    assert not (cli.folder / "out.jsonl").exists()
    cli("scan", "--at", "1", "--offline", code=2)


def test_show_puts_each_old_value_beside_the_new(cli, teammate, mistake):
    heading, *lines = cli("show", mistake).out.splitlines()
    assert heading.startswith("commit 2 ") and heading.endswith("oops")
    assert lines == ["put a", "  - 1", "  + 5", "del b", '  - {"x":2}', "put c", '  + "new"']
    assert cli.json("show", mistake, "b") == {
        "key": "b", "value": None, "deleted": True, "old_value": {"x": 2}, "old_version": 1, "commit": 2,
    }  # fmt: skip
    assert len(cli.json_lines("show", mistake, "-n", "2")) == 2
    assert "rewind to commit 1" in cli("show", str(teammate.rewind(1).commit)).out
    for commit in "0", "9":
        cli("show", commit, code=2)


def test_log_filters_by_author_and_time(cli, mistake):
    cli("put", "k", "1", env={"BUCKETLOG_AUTHOR": "ada@desk"})

    def commits(*words):
        return [entry["commit"] for entry in cli.json_lines("log", *words)]

    tomorrow = time.strftime("%Y-%m-%d", time.localtime(time.time() + 2 * 86400))
    assert commits("--author", "ada@", "--since", "1h", "--until", tomorrow) == [3]
    assert commits("--since", "2001-01-01T00:00Z", "-n", "2") == [3, 2]
    assert commits("--until", "1h") == commits("--since", tomorrow) == commits("--author", "nobody") == []
    for when in "yesterday", "5", "1e14d":
        assert "such as 2h" in cli("log", "--since", when, code=2).err


def test_log_and_top_list_a_large_commit_from_its_outline(cli, teammate):
    teammate.commit(put={f"k/{n:04d}": "x" * 100 for n in range(2000)})
    assert cli("log").out.splitlines()[-2:] == ["    put k/0009", "    and 1,990 more"]
    assert "put k/0000 and 1,999 more" in cli("top", "--once").out
    assert len(cli.json("log")["changes"]) == 2000


def test_revert_says_what_it_will_do_and_asks(cli, teammate, mistake):
    assert cli("revert", mistake, "--dry-run").out == "Reverting commit 2 would put back 2 records and delete 1.\n"
    for answer, code, commit in ("n", 1, 2), ("y", 0, 3):
        terminal = cli.on_terminal("revert", mistake, "-m", "undo")
        terminal.expect("put back 2 records and delete 1")
        terminal.type(answer + "\n")
        assert (terminal.finish(), teammate.sync().commit) == (code, commit)
    assert values(teammate) == {"a": 1, "b": {"x": 2}, "other": 0}
    assert next(teammate.log()).message == "undo"


def test_revert_lists_the_keys_that_stop_it_or_that_it_skips(cli, teammate, mistake):
    teammate.commit(put={"a": 6, "b": 7})
    stopped = cli("revert", mistake, "--yes", code=4)
    assert stopped.out == "a\nb\n" and "--skip-changed" in stopped.err
    assert cli.error("revert", mistake, "--dry-run", code=4)["keys"] == ["a", "b"]
    done = cli.json("revert", mistake, "--skip-changed")
    assert (done["commit"], done["deleted"], done["skipped"]) == (4, 1, ["a", "b"])
    assert values(teammate) == {"a": 6, "b": 7, "other": 0}
    assert "nothing to revert" in cli("revert", mistake, "--skip-changed").out


def test_an_import_is_counted_before_a_rewind_and_can_be_reverted(cli, teammate, mistake):
    before = values(teammate)
    lines = (json.dumps({"key": key, "value": "x" * 400}) + "\n" for key in ["a", *map(str, range(4000))])
    cli("import", "-", stdin="".join(lines), env={"BUCKETLOG_AUTHOR": "ada@desk"})
    assert next(teammate.log()).kind == "import"
    assert cli.json("rewind", "--to", "1", "--dry-run") == {"to": 1, "commits": 2, "authors": 2, "changes": 4004}
    assert "2 commits by 2 authors, with 4,004 changes" in cli("rewind", "--to", "1", code=2).err
    assert cli("revert", "3").out == "Reverted commit 3 in commit 4: put back 1 record and deleted 4,000.\n"
    assert values(teammate) == before


def test_dropping_history_leaves_a_commit_in_its_authors_name(cli, teammate, mistake):
    teammate.snapshot()
    cli("gc")
    cli("gc", "--keep-history", "0", "--dry-run")
    assert teammate.sync().commit == 2
    cli("gc", "--keep-history", "0", "--yes", env={"BUCKETLOG_AUTHOR": "ada@desk"})
    assert [(it.author, it.message) for it in teammate.log()] == [("ada@desk", "gc: drop the history before commit 2")]
    for words in ["rewind", "--to", "1", "--dry-run"], ["show", "2"], ["revert", "2"], ["scan", "--at", "1"]:
        assert cli.error(*words, code=1)["error"] == "HistoryGone"


def test_log_says_where_the_history_ends(cli, teammate, mistake):
    assert cli("log").err == ""
    teammate.snapshot()
    teammate.gc(keep_history=0)
    teammate.put("a", 6)
    for words in ["--key", "other"], ["--key", "b"], ["oth"], ["oth", "--since", "60d"], ["--until", "1h"]:
        assert cli.error("log", *words, code=1)["error"] == "HistoryGone"
    for words in ["--key", "a"], ["--reverse", "-n", "1"]:
        assert "no longer keeps the history through commit 2" in cli("log", *words).err
    assert cli("log", "--after", "2").err == cli("log", "-n", "1").err == ""
    with pytest.raises(HistoryGone):
        list(teammate.log(since=time.time() - 3600))


def test_show_names_the_commit_that_it_was_asked_for(cli):
    assert "no commit 9999:" in cli("show", "9999", code=2).err


def test_gc_asks_before_it_deletes_what_a_recovery_left_behind(cli, store, url):
    cli("put", "k", "1")
    store.delete(f"{url}/head")
    cli("recover", "--yes")
    cli("gc", "--keep-history", "1d")
    assert "what a recovery left behind" in cli("gc", "--keep-history", "0", code=2).err


def test_the_prompts_of_gc_and_rewind_say_that_they_reach_later_commits(cli, teammate, mistake):
    assert "and whatever anyone saves before it lands" in cli("rewind", "--to", "1", code=2).err
    teammate.snapshot()
    asked = cli("gc", "--keep-history", "0", code=2).err
    assert "before commit 2, for good. It also drops any more that there is by the time it runs." in asked


def test_revert_takes_an_author(cli, teammate, monkeypatch):
    teammate.put("k", {"status": "open"})
    with monkeypatch.context() as patches:
        patches.setenv("BUCKETLOG_AUTHOR", "ci@runner-7")
        cli("patch", "k", '{"status": "BAD"}')
    teammate.patch("k", {"n": 1})
    words = "revert", "--author", "runner-7", "--since", "10m"
    assert cli(*words).out.startswith("1 commit by 'ci@runner-7' left nothing") and cli.json(*words)["skipped"] == ["k"]
    assert "would put back 1 record" in cli(*words, "--by-field", "--dry-run").out
    assert cli(*words, "--by-field").out.startswith("Reverted 1 commit by 'ci@runner-7' in commit 4")
    assert teammate.get("k").value == {"status": "open", "n": 1}
    for wrong in (), ("--author", "runner-7"), ("2", *words[1:]):
        cli("revert", *wrong, code=2)
