# mirror-01: a wipe during `mirror set` was taken for an unsafe server

`mirror set` tests the bucket's conditional writes. If the bucket was emptied just then, a create that should have been refused
succeeded, and the command said that the server ignores `If-None-Match`. Nothing was changed or lost. The simulation found it.

The probe assumes that nobody deletes its objects, which holds for a store but not for a mirror. A mirror is now refused only if it
fails three probes in a row. `test_a_wipe_does_not_pass_for_a_server_that_ignores_conditions` tests both sides.
