"""Open bugs in which some of a job's output is lost."""

from cli.shell import PATIENCE_S
from open_bugs import expect, open_bug

import bucketlog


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
