# post-02: a large commit's findings keep an erased value

State: fixed

**Found by** a tester, a model, on the virtual clock.

**Showed.** A large commit patched a record, so its findings held the record's other fields. The record was deleted and erased
while they were being uploaded. They stayed in the bucket after the commit had been judged again and saved.

**Fix.** After a refusal, the writer deletes those of its uploads that are named from before the kept history. No round can refer to them.

**Limit.** If the writer dies or gives up before the verdict, the next collection deletes them. Findings under 64 KiB are in the
post, which a combiner or the next collection deletes.

**Test.** `tests/maintenance/test_erasure_of_posts.py`.
