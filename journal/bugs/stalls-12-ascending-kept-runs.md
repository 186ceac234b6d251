# stalls-12: kept runs with ascending keys never merge

State: open

Found by: a tester, a model.

Showed: After following 40 layers, a checkout on demand held 120 kept records in 40 files.

Cause: `levels_of` counts neighbours whose keys follow one another as one level, and `merge_kept_runs` merges only
levels.

Tried: No fix.

Left to try: Also merge the small runs of one level.

Test: In `tests/known_issues/test_open_needless_refusals.py`.
