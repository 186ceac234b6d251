# fences-15: another user's program passes a lost lease once the holder has exited

State: partly fixed

Found by: the tester of [failing safe](../failing-safe.md), a model.

Showed: A holder's child had changed its user. It was refused after the loss, and saved once the holder had exited.

Cause: Anyone may write in `/dev/shm`, so a reader believed only its own user's file, or that of the living holder's user.

Fix: A file counts unless a living holder shows that it is someone else's. Root's always counts.

Cost: Another user of the machine can have an orphan's writes refused, by making a file in its dead ancestor's name.

Test: `test_another_users_file_counts_unless_a_living_holder_shows_it_to_be_forged` in `tests/leases/test_unlabelled_programs.py`.

Still open: A stranger's file in a dead ancestor's name has its orphans' writes refused. Since rows-02, a holder's own file
keeps that name taken for the programs that it started under leases. For the rest, the ancestor's user could be part of the
variable. That was not built: a holder may change its user after it has started a program, which would then ignore a true file.
The test of this is in
`tests/known_issues/test_open_untraced_work.py`.
