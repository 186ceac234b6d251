# spares-16: a spare whose upload got no reply outlives an erasure

State: fixed

**Found by** a tester, a model, on MinIO.

**Showed.** A reader was paused while it stored a dead writer's spare. That landed after an erasure, and the erased value stayed in the
bucket until the next collection, though the reader went on and exited with 0.

**Cause.** It looked for an erasure only if its PUT was answered. This one had timed out, and the next try found the spare there.

**Fix.** It looks whenever a PUT of its own may have landed. If the process is killed, the spare still waits for the next collection.

**Test.** `test_a_reader_takes_back_a_spare_that_landed_after_the_erasure_with_no_reply`.
