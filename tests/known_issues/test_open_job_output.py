"""Open bugs in which some of a job's output is lost."""

from types import SimpleNamespace

from open_bugs import expect, open_bug
from support.shell import PATIENCE_S

import bucketlog
from bucketlog.jobs.output import creation_watch


@open_bug("hang-18")
def test_a_reader_of_the_runners_standard_error_misses_nothing_by_stalling(cli):
    size = 20 << 20
    (cli.folder / "bucketlog.toml").write_text(f'[jobs.task]\ncommand = ["sh", "-c", "yes @@@@@@@ | head -c {size}"]\n')
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("task", "one")
        runner = cli.start("work", "--quiet")
        assert db.jobs.wait("one", PATIENCE_S).state == "done"
    runner.terminate()
    lines = runner.communicate(timeout=PATIENCE_S)[1].count(b"@@@@@@@\n")
    assert lines
    expect(8 * lines == size, f"it got {8 * lines} of {size} bytes")


@open_bug("dune-07")
def test_a_job_with_no_result_may_set_all_dates_where_no_folder_can_be_watched(cli, monkeypatch):
    monkeypatch.setattr(creation_watch, "sys", SimpleNamespace(platform="darwin"))
    script = "find .bucketlog/results -exec touch -t 202001010000 {} +"
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("job", "one")
        db.work({"job": bucketlog.JobDefinition(command=["sh", "-c", script])}, until_idle=True)
        expect(db.jobs.show("one").state == "done", "it failed")
