"""Open bugs in how a job's limit, attempts and outages are counted."""

from open_bugs import expect, open_bug

import bucketlog


@open_bug("wake-01")
def test_runners_that_lack_a_library_leave_its_job_to_one_that_has_it(url, tmp_path):
    bucketlog.init(url, tmp_path)
    (tmp_path / "mailer.py").write_text("print('starting')\nimport a_library_that_is_missing\n")
    with bucketlog.open(tmp_path) as db:
        db.jobs.submit("job", "one")
        for _ in range(3):
            db.work({"job": bucketlog.JobDefinition(function="mailer:send")}, until_idle=True)
        expect(db.jobs.show("one").state == "pending", "they have used all of its attempts")
