"""`apply` and `gc` with a `keep`. The clocks of the store and of the writer are set back to make records old."""

import time

import pytest

import bucketlog
from bucketlog.environment import Environment


class MinutesAgo(Environment):
    def boot_id(self):
        return "earlier"  # so no clock has counted those minutes

    def wall_time(self):
        return time.time() - 600


@pytest.fixture
def cli(shells, store, url):
    shell = shells("mine")
    store.set_clock_offset(-600)
    bucketlog.init(url, shell.folder, environment=MinutesAgo())
    with bucketlog.open(shell.folder, follow=False, environment=MinutesAgo()) as db:
        db.commit(put={"t/a": 1, "t/b": 2, "u": 3})
    store.set_clock_offset(0)
    (shell.folder / "bucketlog.toml").write_text('[prefixes."t/"]\nkeep = "5m"\n')
    return shell


def test_a_rule_needs_agreement_and_then_its_records_go(cli):
    assert "5m old, which is 2 of them now" in cli("apply", code=2).err
    assert cli.json("apply", "--dry-run")["expiring"] == 2
    assert cli.json("gc")["expired"] == 0
    assert cli("apply", "--yes").out == "t/: keep added as '5m'; that removes 2 records now\n"
    assert "no machine has counted" in cli("gc").err
    assert "Expiry is late" in cli("status").out
    assert "deletes 2 expired records" in cli("gc", "--by-dates", code=2).err
    assert cli.json("gc", "--by-dates", "--dry-run")["expired"] == 2
    cli("gc", "--by-dates", "--yes")
    assert not cli.json("status")["is_expiry_late"]
    assert (cli("scan", "--keys").out, cli("apply").out) == ("u\n", "t/: keep unchanged\n")


def test_a_terminal_is_asked(cli):
    for answer, action in ("n", "added"), ("y", "unchanged"):
        terminal = cli.on_terminal("apply")
        terminal.expect("[y/N]")
        terminal.type(f"{answer}\n")
        terminal.finish()
        assert cli.json("apply", "--dry-run")["action"] == action


@pytest.mark.parametrize("changed", ["file", "store"])
def test_a_yes_covers_only_the_rules_that_were_shown(cli, changed):
    terminal = cli.on_terminal("apply", "--prune")
    terminal.expect("[y/N]")
    if changed == "file":
        (cli.folder / "bucketlog.toml").write_text('[prefixes."u"]\nkeep = "5m"\n')
    else:
        (cli.folder / "other.toml").write_text('[prefixes."t/a"]\nkeep = "forever"\n')
        cli("apply", "--config", "other.toml")
    terminal.type("y\n")
    terminal.finish()
    cli("gc", "--by-dates", "--yes")
    cli("get", "u" if changed == "file" else "t/a")
