# other-35: two recipes fail, and two need GNU's tools

State: fixed

Found by: a tester, a model.

Showed: The Node recipe failed on a value of 2 MB. The retention recipe never returned to a day that it had missed. It and
the deploy lock used `date -d` and `timeout`, which a Mac lacks.

Fix: Node's buffer has no limit. The retention recipe deletes every older day that has a key, and takes its date from
Python. The deploy is ended by Perl's `alarm`. No Mac was used.

Test: The recipes' tests in `tests/docs/test_docs_examples.py`.
