"""`gc --keep-history` takes no bare number, asks before history goes, and shows what it has set."""

import pytest


def test_a_number_with_no_unit_is_refused(cli):
    assert "3d for days" in cli("gc", "--keep-history", "3", "--remember", code=2).err
    assert cli.json("status")["commit"] == 0
    cli("gc", "--keep-history", "0")


def test_without_a_terminal_only_yes_lets_history_go(cli, teammate):
    teammate.put("k", 1)
    teammate.snapshot()
    for words in ["0"], ["3d", "--remember"]:
        assert "pass --yes" in cli("gc", "--keep-history", *words, code=2).err
    cli("gc", "--keep-history", "30d", "--remember")
    assert teammate.status().bucket.oldest_commit == 0
    assert cli.json("gc", "--keep-history", "0", "--yes")["oldest_commit"] == 1


def test_the_setting_shows_in_log_and_status(cli):
    cli("gc", "--keep-history", "3d", "--remember", "--yes")
    assert "keep 3d of history from now on, in place of 14d" in cli("log").out
    assert "history kept 3d" in " ".join(cli("status").out.split())


@pytest.mark.parametrize(("answer", "code", "oldest_commit"), [("n", 1, 0), ("y", 0, 1)])
def test_a_terminal_is_asked_before_history_goes(cli, teammate, answer, code, oldest_commit):
    teammate.put("k", 1)
    teammate.snapshot()
    terminal = cli.on_terminal("gc", "--keep-history", "0")
    terminal.expect("before commit 1, for good")
    terminal.expect("[y/N]")
    terminal.type(answer + "\n")
    assert terminal.finish() == code
    assert teammate.status().bucket.oldest_commit == oldest_commit


def test_a_terminal_is_asked_before_the_setting_is_shortened(cli, teammate):
    terminal = cli.on_terminal("gc", "--keep-history", "3s", "--remember")
    terminal.expect("will keep 3s of history, in place of 14d")
    terminal.type("n\n")
    assert terminal.finish() == 1 and teammate.status().bucket.history_s == 14 * 86400
    assert cli.on_terminal("gc", "--keep-history", "3s", "--remember", "--yes").finish() == 0
    assert teammate.status().bucket.history_s == 3
