# hang-31: with its standard streams closed, a program's `db.work` never returns

State: fixed

Found by: a tester, a model.

Showed: A program was started with standard output and error closed. Its jobs ended, but `db.work` did not.

Cause: Descriptor 2 became one of the library's sockets, and jobs' output filled it. Only the command guarded against that.

Fix: Every call that opens a store first puts `/dev/null` in place of any closed stream. An async program's own event loop
may have taken the number by then, so jobs' output goes only to a descriptor 2 that is inheritable, as no file that Python
opens is.

Test: `tests/api/test_closed_streams.py`.
