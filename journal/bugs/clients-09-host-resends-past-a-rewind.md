# clients-09: a host sends a handed-off write again past a rewind

State: fixed

Found by: a tester, a model.

Showed: A rewind overtook the swap of `add`. By itself the command exited 4. Handed off, it exited 0, and its write landed on the rewound store.

Cause: An open process stamps a write with the lineage that it last saw. If that proves old it tries once more, since the rewind may
have come before the call. The host did so even when its own read had shown that it had not.

Fix: The host names its copy's lineage in the request. After a conflict it tries again only if the read gave another, and then under that one.

Test: `test_a_write_that_its_host_sends_again_passes_no_later_rewind` in `tests/cli/test_cli_hand_off.py`.
