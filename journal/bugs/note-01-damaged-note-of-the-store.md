# note-01: a damaged `store.json` ends in a traceback

State: fixed

Found by: CI, whose test of damaged checkouts flips bits at random in files that differ from run to run.

Showed: Flips that left the note valid JSON made its store id no longer hexadecimal, and `export` reported a bug. Others would have sent the checkout to another URL.

Cause: It was the one file of a checkout that decides anything and had no checksum.

Fix: It has one, and a note that fails it counts as none, so `join` writes it again. An older release's note has its id checked.

Test: `test_a_note_of_its_store_with_any_bit_flipped_is_not_believed`, in `tests/checkout/test_folder_faults.py`.
