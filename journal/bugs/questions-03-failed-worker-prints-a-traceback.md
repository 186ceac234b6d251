# questions-03: a scan's worker that is out of memory prints a traceback

State: fixed

Found by: a tester, a model.

Showed: The answer was right and the exit code 0, beneath several kilobytes of tracebacks.

Fix: Those workers have no standard error. The caller does a failed one's work, and meets any real error there.

Test: `tests/queries/test_questions.py`.
