# hang-29: a `.DS_Store` in the checkout fails `sync`, `snapshot` and `import`

State: fixed

Found by: the `earlier` tester, a model.

Showed: Each failed once a file manager had left one in every folder of `.bucketlog/`.

Cause: Every entry of those folders was taken for bucketlog's own.

Fix: Listings of them leave out hidden files.

Cost: None known.

Test: `test_a_desktops_files_in_every_folder_change_nothing` in `tests/cli/test_cli_folders.py`.
