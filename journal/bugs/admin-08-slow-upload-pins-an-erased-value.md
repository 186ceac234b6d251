# admin-08: a slow large write keeps an erased attachment in the bucket

State: fixed

Found by: a tester, a model.

Showed: `gc --keep-history 0` exited 0, and left the attachment that held the value.

Cause: A collection kept every attachment that was named at or above the oldest one in use. A slow upload is named long
before its round.

Fix: An attachment from before the history stays only if a round that is kept refers to it.

Cost: A collection or backup reads the segments that refer to such an attachment.

Test: `test_a_slow_large_write_does_not_keep_an_erased_attachment`, in
`tests/maintenance/test_erasure_beside_others.py`.
