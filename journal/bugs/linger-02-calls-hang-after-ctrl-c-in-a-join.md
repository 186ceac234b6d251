# linger-02: after Ctrl-C in a join, every later call hangs

A process's first blocking `join` imported modules on the caller's thread, while its loop sent requests and imported others.
A signal that came as the main thread waited for Python's import lock was raised just after it got the lock, which it then kept.
A program that caught the interrupt and joined again hung in 3 of 196 runs, each interrupted 20 to 60 ms into the call.

Those imports now run on a thread of their own, where no signal is raised. None of 400 runs hung.

Test: `test_ctrl_c_cannot_strike_a_join_while_it_vies_with_its_loop_for_the_import_lock`.
