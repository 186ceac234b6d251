# inbox-01: decided posts pile up in the mirror's inbox

State: fixed

Found by: the traffic of the large fleet's model, on separate machines.

Showed: The combiner's listings of the mirror averaged 150 KB, 32 times a second. With no far writers, a smaller model's were 13 KB.

Likely cause, from reading: A combiner deleted each post once. One that it read from a ring could arrive after that, and a deputy that took
over had forgotten those that its predecessor left.

Fix: Every 2 s, a listing's old and finished posts are deleted again.

Test: `test_a_post_that_arrives_after_its_delete_is_deleted_again`, in `tests/mirror/test_mirror_inbox.py`.
