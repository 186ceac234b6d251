# stalls-12: kept runs with ascending keys never merge

State: fixed

Found by: a tester, a model.

Showed: After following 40 layers, a checkout on demand held 120 kept records in 40 files.

Cause: `levels_of` counts neighbours whose keys follow one another as one level, and `merge_kept_runs` merges only
levels.

Fix: Over eight small runs at the end are merged too.

Test: `test_small_runs_are_merged_though_their_keys_only_ascend`.

Second fix: That test asked for the merge itself. A checkout that only short commands used never merged, and had 50 files
after 50 layers. Such commands now merge the small runs, which takes no request. The test is
`test_ascending_keys_leave_few_files_with_no_help`.
