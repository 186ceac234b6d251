# twin-03: an answer from before a rollback is believed after it

State: fixed

Found by: a tester, a model, by reading. It was then shown in virtual time.

Showed: A write was decided, and the bucket was put back before its writer had fetched the answer. Another process of the checkout saved a write in a later round of the new history. The first writer then took the old answer, and
returned a commit number that the log had given to another write.

Cause: A checkout checks only the newest round that it owes. An answer for an earlier round was compared with nothing.

Fix: An answer counts only with proof. If the checkout has shown its round, the chains must match. If a later round is owed, that round's answer must have listed it, so those marks are kept on disk. With no proof, the write waits
for the log. The owed round is also compared once more as rounds are appended, since an answer can come during their download.

Test: `test_an_answer_from_before_a_rollback_is_not_believed_after_it`, in `tests/narrow/test_narrow_writes.py`.
