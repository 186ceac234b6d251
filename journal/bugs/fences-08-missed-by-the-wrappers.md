# fences-08: ways to start work that the wrappers miss

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: A block does not fence programs that it starts by `from os import system` or under uvloop, or a
`multiprocessing.Pool` whose module is first loaded inside it.

Cause: Only what was loaded when the lease was taken was wrapped, under its usual name.

Fix: The modules of pools are loaded with the first lease. The built-ins that start programs are replaced in every
module that holds them, under any name. uvloop starts programs in C, so its two methods are wrapped.

Cost: The first lease looks through all modules' names, and loads uvloop if it is installed.

Later: Testers found more such cases: handed-02 and handed-06.

Test: `test_ending_one_of_two_leases_refuses_its_work_and_no_other` in `tests/leases/test_handed_on_work.py`, and
`test_the_work_of_a_lost_lease_is_refused` in `tests/leases/test_wrapped_library.py`.

Left open in 0.2.3: `os.system` or `os.posix_spawn` that was put in an object before the process's first lease, as in a
`partial` or a default argument, hands nothing on. Nor does a C library that starts a program itself.

Failed attempt: An audit hook sees those calls of Python's, but cannot change their arguments. One that set the variable
by `putenv` gave 150 of 1,000 programs the other thread's lease, with two threads, and has no event after the call at
which to unset it. A hook that refuses the call would break programs that never write. A program cannot find its block
by ancestry either, since `command &` leaves it no ancestor.

Two more were tried as prototypes, on Python 3.11 and 3.15. Replacing the built-in wherever `gc.get_referrers` finds it
reached a `partial`, a default and an attribute, for about 0.2 s in a heap of ten million objects. It missed the likeliest
case, `deploy(run=os.system)`, where the function that takes the lease already holds it. Overwriting the built-in's C
structure through `ctypes` changes it for every holder, but it could no longer be pickled, which breaks
`pool.apply(os.system, ...)`, and another layout would crash the interpreter. Neither helps with a C library.

Fixed in 0.3.0: [Fences now fail safe](../failing-safe.md). The variable is set once and names a file, so nothing races,
and a program that no wrapper saw is under all of its parent's leases. The search of the modules is gone.
`test_a_program_that_is_started_by_a_system_kept_in_an_object_is_fenced` is in `tests/leases/test_unlabelled_programs.py`.
