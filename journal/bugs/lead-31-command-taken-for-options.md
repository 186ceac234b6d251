# lead-31: in a lease's block, an `os.system` command that starts with `-` is taken for the shell's options

State: fixed

Found by: a tester, a model, as a lead.

Showed: In a block, `os.system("-e")` returned 0. Outside one it failed.

Cause: A block's command is run as `sh -c COMMAND sh`, so that shell took `-e` for an option, and `sh` for the command.

Fix: `--` comes before the command.

Cost: Plain `os.system` on glibc 2.36 also takes such a command for options, and fails with 2. In a block it is now run.

Test: `test_os_system_takes_no_command_for_the_shells_options`, in `tests/leases/test_wrapped_library.py`.
