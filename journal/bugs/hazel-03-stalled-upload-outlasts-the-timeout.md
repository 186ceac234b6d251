# hazel-03: a large upload that is never answered outlasts the timeout

State: partly fixed

Found by: the tester `hazel`, a model.

Showed: While the bucket answered reads but no PUT, a put of 1 MB waited 146 to 163 s under a timeout of 30 s, and a
snapshot 85 to 92 s. In 0.3.0 they took 94 and 91 s.

Cause: Each try of an upload gets four times as long as the last, for [hang-07](hang-07-upload-through-a-tunnel.md).
Whether the bucket takes small writes was asked only between tries. Why the put took longer than in 0.3.0 was not traced.

Fix: After a large upload's first timeout, small writes go beside its tries until one is answered. If they time out for the
rest of the timeout, and a read after each is answered promptly, the upload is given up. On real processes both calls then
took 30 s, on MinIO too. Twelve runs on links of 15 to 60 kB/s ended as they did without the fix, within a second.

Cost: A small PUT for each large upload that times out. While that is unanswered, another and a GET every 5 s. A timeout
of under 10 s can be outlasted by up to 5 s.

Failed attempts: Giving up without those reads also covered a bucket that is wholly silent. But in the simulation it failed
uploads of 20 and 30 s through a tunnel in which every request waits behind them, which get through today. Ending the upload
with `asyncio.timeout` kept an interrupted import's files, and so an erased value.

Test: `tests/bucket/test_stalled_uploads.py`.

Still open: If the bucket goes wholly silent once the upload has begun, or answers small writes and never the upload, the
tries still grow. In the simulation the put took 94 s. One try of a larger object can last 600 s. The same goes for a disk that
stalls only after a small write was answered. The test is in `tests/known_issues/test_open_stalled_uploads.py`.
