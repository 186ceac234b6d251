# holm-05: a recovery is refused after a move to a server with a slower clock

State: fixed

Found by: the tester `holm`, a model.

Showed: It called the live store a copy. No release had this.

Cause: The fix of gale-12 ordered homes by dates from two servers.

Fix: That of [holm-01](holm-01-another-servers-endpoints.md).

Test: `test_another_servers_endpoints_are_not_taken_for_the_remembered_ones`.
