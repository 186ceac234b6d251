# Secrets in what jobs print and say

## The problem

Masking was added with shared output, and covered only that, and only a secret's exact bytes. Trials found four ways round it.
A result's `fail` text, and the error that quotes a malformed result, went into the log on 2,000 checkouts. `set -x`, a
traceback or a JSON line escaped one character of a password, and the rest was readable. The password inside `DATABASE_URL`
had no variable of its own. And the runner's own copy of the output was not masked at all.

## Where to mask

Masking at each exit had failed once, so it is now at the entrance. Every attempt has a transcript, shared or not, and
nothing else sees the job's bytes: the runner's standard error, its local copy and the bucket all get the masked stream.

Messages that quote a result cut what they quote at 30 to 80 characters, and half a secret matches nothing. So the parser no
longer quotes a result at all, and other refusals are masked wherever eight bytes of a secret occur. That is too eager for
output, where a variable that holds the path of a credentials file would mask the word "credentials".

## Escapes

| Option | Verdict |
|---|---|
| A pattern for each secret, in which any escape may stand for a special character | Not built. The stream needs to know whether an ending could start a match, which Python's `re` cannot say. Runs of backslashes would make it backtrack. |
| Mask each run of letters and digits in a secret | Not built. It masks common words, and misses short runs. |
| **List the spellings** | Chosen. 22 escapings, each also quoted again in one of 6 ways. The streaming matcher stays as it was. |

A token of letters and digits has one spelling. With a token and an AWS key the masker passed 700 MB/s, and with a password
of eight awkward characters, which has 83 spellings, 50 MB/s. Those are single runs on a shared machine. The tests print nine awkward passwords
through real bash, `json`, `repr` and `urllib`. Base64 is not covered: what is encoded is usually `user:password` or more,
and a job can always hide a secret from a masker. Masking is for accidents.

## Checksums

Chunks were Zstandard frames with checksums, and we took them to be safe. Flipping every bit of one showed that the library
returns no bytes, and checks nothing, for a frame whose size has become 0. Chunks are never empty, so that is now damage.

An attempt's last object was plain JSON. It could have become a frame too, but we kept it JSON with a last `checksum` field,
so that one decoder reads both releases' objects, and a person can still read one. A flipped bit must not make a new object
pass for an old one: an old one ends with a number, and a new one with text. Old ones are read until two reads agree.

## Erasing a job

`job delete` removes the record with a commit, and then the output. If the second step fails, the job is already absent, so
the command erases the output of an absent id too, and running it again finishes. Output used to be kept while any job had
its id. An id can now come back at once, so output is kept only while the job lists that attempt. The arguments are in the
log like any record's value, and go [the same way](erasure.md).
