import signal

from cli.runners import GATED, define, outcomes, script
from support.shell import COMMAND, until


def test_a_runner_in_a_cancelled_job_saves_no_result_though_nobody_has_told_it(cli, teammate):
    inner = script(f"""{GATED}; echo '{{"put": {{"saved": 1}}}}' > "$BUCKETLOG_RESULT" """, queue="inner")
    define(cli, outer={"command": [*COMMAND, "work", "--queue", "inner"]}, inner=inner)
    teammate.jobs.submit("outer", "outer")
    teammate.jobs.submit("inner", "one", queue="inner")
    runner = cli.start("work", "--ttl", "120")
    until((cli.folder / "starts").exists)
    runner.send_signal(signal.SIGSTOP)
    teammate.jobs.cancel("outer")
    (cli.folder / "open").touch()
    until(lambda: outcomes(teammate.jobs.show("one")) != ["running"])
    assert outcomes(teammate.jobs.wait("one", 2)) == ["stopped"]
    assert not teammate.get("saved").exists
