"""A checkout's copy of the records: a tail of verbatim rounds, over sorted runs, over key-range parts.

state/              one file that only grows: the position, the names of two table sets, and the newest rounds
shelves/<name>/     immutable tables (parts, or runs) and their list
downloads/          verified parts of a restore that has not finished

A copy on demand lists tables that stay in the bucket, and has only pieces of them: see `holding` and `pieces`.
"""
