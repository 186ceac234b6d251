"""bucketlog.toml as people save it."""

import subprocess
import sys

import pytest

from bucketlog import InvalidInput
from bucketlog.jobs.definitions import JobDefinition, find_definitions, read_config

GOOD = '[jobs.index]\ncommand = ["echo", "é"]\nschedule = "0 2 * * *"\ntimezone = "Europe/Paris"\n'


def test_a_byte_order_mark_and_crlf_change_nothing(tmp_path):
    (tmp_path / "clean").write_text(GOOD)
    (tmp_path / "windows").write_text(GOOD, encoding="utf-8-sig", newline="\r\n")
    assert read_config(tmp_path / "windows") == read_config(tmp_path / "clean")
    assert read_config(tmp_path / "clean")["index"].command == ["echo", "é"]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (GOOD.encode("utf-16"), "not UTF-8"),
        (b"[jobs.a\n", "not valid TOML.*line 1"),
        (b"[job.a]\ncommand = ['x']", "only tables like"),
        (b"[jobs]\na = 1", "table of settings"),
        (b"[jobs.a]\n", "either `command"),
        (b"[jobs.a.b]\ncommand = ['x']", "Quote a name"),
        (b"[jobs.a]\ncommand = 'make test'", "list of words"),
        (b"[jobs.a]\nfunction = 'tools/a.py'", "package.module:name"),
        (b"[jobs.a]\ncommand = ['x']\natempts = 1", "no setting 'atempts'"),
        (b"[jobs.a]\ncommand = ['x']\nattempts = 0", r"\[jobs.a\]: `attempts`"),
        (b"[jobs.a]\ncommand = ['x']\ntimeout = '5 minutes'", "`timeout` must be a number"),
        (b"[jobs.a]\ncommand = ['x']\nschedule = '0 25 * * *'", "not a cron schedule"),
        *(
            (b"[jobs.a]\ncommand = ['x']\nschedule = '%b'" % schedule, r"\[jobs.a\].*five or six fields")
            for schedule in (b"", b"@reboot", b"daily", b"@every 5m", b"0 2 *", b"0 0 2 * * * 2027")
        ),
        (b"[jobs.a]\ncommand = ['x']\nschedule = '@daily'\ntimezone = 'Mars'", "no time zone"),
        (b"[jobs.a]\ncommand = ['x']\nschedule = '@daily'\nargs = 2027-01-01", "not a JSON document"),
    ],
)
def test_a_bad_file_names_the_cause(tmp_path, content, message):
    (tmp_path / "bucketlog.toml").write_bytes(content)
    with pytest.raises(InvalidInput, match=message):
        read_config(tmp_path / "bucketlog.toml")


def test_a_bare_function_keeps_the_files_settings(tmp_path):
    (tmp_path / "bucketlog.toml").write_text("[jobs.deploy]\ncommand = ['x']\nattempts = 1\nqueue = 'production'")
    whole, kept = JobDefinition(function=print), JobDefinition(function=print, attempts=1, queue="production")
    assert find_definitions(tmp_path, tmp_path, None, {"deploy": print}) == {"deploy": kept}
    assert find_definitions(tmp_path, tmp_path, None, {"deploy": whole}) == {"deploy": whole}


def test_importing_the_package_loads_no_runner_code():
    heavy = {"cronsim", "tomllib", "bucketlog.jobs.runner.runner"}
    code = f"import bucketlog, sys; bucketlog.open; print({heavy} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "set()\n"


@pytest.mark.parametrize("schedule", ["*/90 * * * *", "0 */48 * * *", "0 0 1,*/32 * *", "*/61 * * * * *"])
def test_a_step_that_is_longer_than_its_field_is_refused(schedule):
    JobDefinition(command=["true"], schedule="*/60 */60 */24 */31 */12 */7")
    with pytest.raises(InvalidInput, match="would not run every"):
        JobDefinition(command=["true"], schedule=schedule)
