# cedar-01: `recover` advises `--discard` in a checkout that missed a recovery

State: open

Found by: the tester `cedar`, a model. 0.3.0 has it too.

Showed: After `head` was put back, it exited 10, though every round was in the bucket. `sync` and then `recover` kept them all.

Cause: By reading, `_take` in `resets/survey.py` crosses an earlier recovery's gap only if the place is not live, and a `head`
that was put back is live.

Tried: No fix.

Test: none. There was no time to write one.
