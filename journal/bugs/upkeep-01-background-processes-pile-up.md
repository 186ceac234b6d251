# upkeep-01: throw-away checkouts each leave a process behind

State: fixed

Found by: a tester of the fixes, a model.

Showed: A store of about 120 MB was overdue for a base. On one machine, 25 checkouts in turn joined on demand, made one `put` and were deleted.
That left 25 processes, with 825 MB of resident memory between them. Each waited 80 s for a full checkout to act, and made no base.

Cause: The limit of [one process an hour](../upkeep-after-a-command.md) was for each checkout, and a waiting process did not look at its folder.

Fix: The process holds a lock for its store in the machine's cache, and no command starts another meanwhile. It ends once its checkout is gone.

Limit: A fleet that deletes every checkout as soon as its command exits must schedule `snapshot`.

Test: `test_a_machine_has_one_process_and_that_ends_with_its_checkout`.
