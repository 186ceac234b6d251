# apis-06: short of memory, a command can die of SIGSEGV

State: partly fixed

Found by: a tester, a model.

Showed: Under `ulimit -d` near what it needs, `import`, `put`, `join` or `verify --bucket` exited with signal 11 and no
word.

Cause: msgspec's `encode` crashes if it cannot grow its buffer. Only the crash in `import` was traced.

Fix: `pack` and `encode_decoded` use `encode_into`, which raises `MemoryError`. Small values elsewhere still use
`encode`.

Cost: One more copy of each encoded object: 0.23 µs for a small one.

Test: `tests/protocol/test_short_of_memory.py`.

Still open: Other encoders still use `encode`, among them the job ledger's, and crash in the same way. The test gives
that one a large value. Using `encode_into` everywhere was not tried. The test of this is in
`tests/known_issues/test_open_raw_errors.py`.
