# standin-06: a call in a helper module makes a missing library fail the job

State: open

Found by: a tester, a model.

Showed: A runner that lacks a job's library fails the job, if a module imported earlier makes a call such as
`logger.setLevel`.

Cause: `may_have_acted` takes nearly any call at a workspace module's top level for work. It came with the fix to
job-11.

No fix has been made. Meanwhile: Import libraries before the workspace's own modules.

Test: none. It was shown on real processes, and has not yet been staged in a test.
