"""`budget` sets what the fleet may spend on polls, and `status` shows it."""

import pytest


def test_the_budget_shows_in_log_and_status(cli):
    shown = " ".join(cli("status").out.split())
    assert "polls every 0.3 s; $3.46 a month for each awake machine" in shown and "300 a second (the default)" in shown
    cli("budget", "1500")
    assert "Set the poll budget to 1,500 a second" in cli("log", "--system").out
    assert cli.json("status")["bucket"]["poll_budget"] == 1500
    cli("budget", "default")
    assert cli.json("status")["bucket"]["is_default_budget"]


@pytest.mark.parametrize("polls", ["0", "1.5", "$20", "9999999"])
def test_a_bad_budget_changes_nothing(cli, polls):
    assert "polls a second" in cli("budget", polls, code=2).err
    assert cli.json("status")["commit"] == 0
