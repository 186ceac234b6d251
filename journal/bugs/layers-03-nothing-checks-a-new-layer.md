# layers-03: a layer that comes out wrong is published

State: fixed

**Found by** its author, and reproduced by a tester with planted faults. Both are models. No such fault has happened by itself.

**Showed.** A fault in sorting or merging gave every later join wrong records, until it folded or ran `verify`. In a base, the digest
catches such a fault before the upload.

**Cause.** A layer's digest is taken from the log. Working it out needs the records that the layer covers.

**Fix.** Its maker [reads it back](../layered-snapshots.md#reading-a-layer-back), and makes a base if it is wrong.

**Test.** `test_a_layer_that_comes_out_wrong_is_not_published`.
