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

Still open: A program writes past a lost lease if it has dropped the variable, its ancestors and the limit, or cannot
see the holder's file, as in a container. Nothing more was tried. With no trace nothing can be known. With a trace and
no file it could refuse, if a holder that ended well could be told apart. The test of this is in
`tests/known_issues/test_open_untraced_work.py`.
