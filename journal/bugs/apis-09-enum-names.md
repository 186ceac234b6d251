# apis-09: an enum's member as a name takes another lease

State: fixed

Found by: the tester of the clients, a model.

Showed: With `Name.DEPLOY == "deploy"`, `db.lease(Name.DEPLOY)` entered while `deploy` was held. Such an id made a
second job, and such a queue was not paused.

Cause: The text was checked by `encode`, which gives a `(str, Enum)` member's value, and used through `str` or an
f-string, which give its name.

Fix: Names, ids and queues are turned into plain text where they are checked.

Cost: A program that passed such members now takes the lease, id or queue that it meant, and no longer `Name.DEPLOY`.

Test: `tests/api/test_enum_names.py`.
