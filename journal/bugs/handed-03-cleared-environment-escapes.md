# handed-03: `env -i` escapes a block's fence unless the holder's `subprocess` starts it

State: partly fixed

Found by: a tester, a model.

Showed: A block started `env -i ... bucketlog put` by `os.system`, from a process pool, or from a `Process`. The holder
was paused past its TTL, and the command overwrote the next holder's record. 0.2.0 does the same.

Cause: No ancestor shows the lease. `os.system` exports the variable inside its shell. A worker notes the program in the
holder's marker, but only the markers of a program's parent are read. A spawned `Process` notes nothing.

Fix: Every block's marker is read, which also covers a program whose holder has died. A spawned `Process` notes itself.
So does the shell of `os.system`, which then starts again so that its descendants can see the variable. An ancestor's
notes count even if it was started with the variable, since that may be its holder's.

Cost: In a block, `os.system("true")` took 3.5 ms in place of 1.5 ms. A process without the variable reads the markers
once: 25 ms for 1,000 of them. A command too long to quote within 120,000 bytes only gets the variable.

Test: `test_a_program_without_the_variable_is_refused` in `tests/leases/test_wrapped_library.py`.

Left open in 0.2.3: A command without the variable whose noted ancestors have all exited, as after `env -i command &`. It has
the process group and session of its holder's other programs, and nothing else that names the block. A descriptor would
reach it, but not through `sudo` or `subprocess`, which close it. Markers are also read only in the checkout that the
command uses, so in another it needs an ancestor that was started with the variable.

Fixed in 0.3.0: A holder [names itself in a resource limit](../failing-safe.md#a-program-with-no-variables-and-no-ancestors),
which an orphan inherits, and its file is in no checkout. That is on Linux. The shell of `os.system` no longer notes itself.
`test_an_orphan_with_no_variables_in_a_session_and_checkout_of_its_own_is_fenced` is in
`tests/leases/test_unlabelled_programs.py`.

Narrowed in 0.4.0: The limit also says whether the holder had a lease or an unforgotten loss as it started the program.
If so, and the program has no label and cannot see the file, it is refused. So a holder that ends well now leaves its file
while such a program lives, which costs its exit a look at every process (37 ms for 700). To let a dead holder's orphans
go, its file is emptied, where it was deleted. The tests are in `tests/leases/test_missing_holder_files.py`.

Not chosen: Refusing whenever any trace leads to no file. Every process that opens a database is in the variable, so
that would refuse all that any of them starts in a sandbox.

Still open: A program writes past a lost lease if it has dropped the variable, its ancestors and the limit. With no trace
nothing can be known. So does an unlabelled one that cannot see the file, if it has no
limit, as under Docker or off Linux. The test of this is in `tests/known_issues/test_open_untraced_work.py`.

No fix exists for those two. A container is the child of Docker's daemon, and inherits nothing from whoever asked for it. Let a
lost block ask for one in one run, and a user's shell for the same one in another. The two programs have the same variables,
ancestors, limits and files, and see the same bucket. So any rule that refuses the first refuses every writer of the store
after any loss. A further trace, such as the hard limit or a keyring, would only be one more to drop.

That does not cover a program that was started outside every block and cannot see the file, since it still has the limit. That is
fixed as [oxbow-06](oxbow-06-older-sandboxed-program-escapes.md).
