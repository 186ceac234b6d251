# stalls-12: kept runs with ascending keys never merge

State: fixed

Found by: a tester, a model.

Showed: After following 40 layers, a checkout on demand held 120 kept records in 40 files.

Cause: `levels_of` counts neighbours whose keys follow one another as one level, and `merge_kept_runs` merges only
levels.

Fix: Over eight small runs at the end are merged too.

Test: `test_small_runs_are_merged_though_their_keys_only_ascend`.
