# kauri-05: on a slow link, `backup` fails with a timeout

State: open

Found by: the tester `kauri`, a model.

Showed: At 30 kB/s, behind a proxy that takes in uploads at once, `backup` exited 7 with 3 MB in one object, or with 1 MB in
the output of 80 jobs. So did 0.3.0. That output got through at 100 kB/s.

Cause: The tries that were given up go on in the proxy, as in [sluice-01](sluice-01-copies-of-an-upload-fill-the-link.md). They delay the small write that tests for an
outage until it times out. And uploads of under 16 KiB, of which 64 go at once, are not counted in `UploadWindow`, so each
has only the time for its own bytes.

Tried: Nothing. Both remedies change how long every upload waits. Waiting for a free link would spread
[kauri-01](kauri-01-holder-waits-to-resend.md) to all writers, and counting small uploads would make a dead bucket take longer to report.

Test: In `tests/known_issues/test_open_bursty_links.py`.
