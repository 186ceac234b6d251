# holm-01: a recovery after a move to another server is refused

State: fixed

Found by: the tester `holm`, a model.

Showed: Its rerun then closed a prefix on the wrong server. No release had this.

Cause: The fix of gale-12 gave the remembered home the endpoints of any later one.

Fix: They count only if the two homes share a name, and so a server.

Test: `test_another_servers_endpoints_are_not_taken_for_the_remembered_ones`.
