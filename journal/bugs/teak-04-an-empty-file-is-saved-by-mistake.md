# teak-04: a used-up stream or a failed pipe is saved as an empty file

State: fixed

Found by: a model that tested [files](../files.md).

Showed: `false | bucketlog file put KEY -` replaced a file with nothing, though `put KEY -` refuses that. So did a stream that was not rewound, and the second of two keys that were given one stream.

Cause: Any end of a stream was taken for the end of the file.

Fix: Those three are refused. An empty path, or an empty stream that is at its start, is still stored.

Test: `tests/files/test_storing_files.py` and `tests/cli/test_cli_files.py`.
