# mirror-03: a failed `mirror set` advised a command that is refused

If the directory bucket did not answer, `mirror set` said to run `bucketlog doctor URL`, which takes only a store's URL. The advice came
from the probe that it shares with `init`. Nothing was changed or lost.

It now names what a directory bucket needs: the region, the right to make sessions, and the gateway endpoint.
`test_only_a_directory_bucket_that_answers_can_be_set` checks that.
