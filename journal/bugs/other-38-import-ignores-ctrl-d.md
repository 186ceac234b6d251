# other-38: an import from a terminal reads on after Ctrl-D

State: fixed

Found by: a tester, a model.

Showed: `bucketlog import -` and `import_file(sys.stdin.buffer)` still waited after one Ctrl-D.

Cause: The buffers above `Source` read again after the end. A pipe gives its end each time, but a terminal only once.

Fix: `Source` remembers the end.

Limit: A buffered terminal that another program has made non-blocking needs a second Ctrl-D, since the buffer gives the
same answer for the end as for a read that would wait.

Test: `test_one_ctrl_d_ends_an_import_from_a_terminal`.
