"""The `schedule` commands, beside the blocking API."""


def define(shell, schedule, more=""):
    (shell.folder / "bucketlog.toml").write_text(f'[jobs.report]\ncommand = ["true"]\nschedule = "{schedule}"\n{more}')


def test_list_apply_pause_and_resume(cli, teammate):
    assert cli.json_lines("schedule", "list") == []
    assert "bucketlog.toml" in cli("schedule", "apply", code=2).err
    define(cli, "0 2 1 1 *", 'timezone = "Europe/Paris"\nargs = { full = true }')
    assert cli.json("schedule", "apply", "--dry-run")["action"] == "added"
    assert teammate.schedules.list() == []
    added = cli.json("schedule", "apply")
    assert added["before"] is None
    assert added["after"] == cli.json("schedule", "list")
    assert added["after"] == {
        "name": "report",
        "schedule": "0 2 1 1 *",
        "timezone": "Europe/Paris",
        "missed": "latest",
        "overlap": "allow",
        "args": {"full": True},
        "state": "active",
        "next_at": teammate.schedules.list()[0].next_at,
    }

    define(cli, "0 3 1 1 *")
    assert "differs from the store's" in cli("work", "--until-idle").err
    changed = cli("schedule", "apply", "report")
    assert 'report: changed from "0 2 1 1 *"' in changed.out + changed.err
    assert "differs" not in cli("work", "--until-idle").err

    assert cli.json("schedule", "pause", "report")["after"]["next_at"] is None
    assert "paused" in cli("schedule", "list").out
    assert cli.json("schedule", "resume", "report")["action"] == "resumed"
    assert teammate.schedules.pause("report").action == "paused"
    assert cli.error("schedule", "pause", "typo", code=3)["name"] == "typo"

    (cli.folder / "empty.toml").touch()
    assert cli.json("schedule", "apply", "--config", "empty.toml")["action"] == "kept"
    assert cli.json("schedule", "apply", "--config", "empty.toml", "--prune", "--allow-removal")["action"] == "removed"
    assert teammate.jobs.list() == teammate.schedules.list() == []


def test_the_next_time_names_its_zone(cli):
    define(cli, "0 3 * * *", 'timezone = "Asia/Tokyo"')
    for command in "apply", "list":
        assert " 18:00:00 UTC" in cli("schedule", command, env={"TZ": "UTC"}).out
