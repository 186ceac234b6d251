# inlet-03: slow answers to GETs keep a holder of a lease behind on a wide link

State: fixed

Found by: the tester `inlet`, a model.

Showed: Half of a holder's GETs of the log took 2.5 s longer. After a teammate's 150 puts of 100 kB, its own put raised
`Unavailable` in 27 s. Earlier, or with no lease, that was saved in 13 s.

Cause: A regression from the fix of [job-52](job-52-own-downloads-cost-a-lease.md). `DownloadWindow` halves when a
download takes over 2 s while under 1 MiB/s moves. But little moves because the window is small, so a delay passes for a
narrow link.

Fix: Once a download has lasted a second, the holder asks for a few bytes of `head`. If they come promptly, so would the
replies that its leases need, and the window goes on growing. On real processes the put was saved in 14 s.

Cost: Up to two small GETs a second during a holder's slow downloads.

Test: In `tests/writer/test_windows.py`.
