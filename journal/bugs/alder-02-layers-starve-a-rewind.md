# alder-02: a large rewind never ends beside steady writes

State: fixed

Found by: a model, by reading, while it traced [alder-01](alder-01-runner-asks-for-ever.md).

Showed: In virtual time, with a layered snapshot about every minute, a rewind whose layer took 250 s to upload had begun six uploads after 1,500 s. An import ended with its second.

Cause: Its manifest builds on the newest snapshot, which goes once three are newer. Each new upload merges in the records that others have written meanwhile, so it could use no table of the last.

Fix: After three such uploads it starts again as a whole base, whose parts others' writes do not change. That one took 754 s. Every checkout must then download the parts that differ.
To keep the later records in a second layer would spare that, but a reset's manifest has only one of its own.

Test: `test_a_rewind_ends_though_its_layer_takes_longer_to_upload_than_snapshots_last`, in `tests/resets/test_layered_resets.py`.
