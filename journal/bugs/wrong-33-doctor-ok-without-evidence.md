# wrong-33: `doctor` says `ok` for what it has not established

State: fixed

**Found by** a tester, a model, on MinIO. The rest of its kind came from checking each line against S3's documentation.

**Showed.** With versioning suspended, and an erased value in an old version, `doctor` said "The bucket keeps no old versions".

**Cause.** A line was `ok` unless something was seen to be wrong, and there was no result for "not checked".

**Fix.** There is a fourth result, `unknown`. It does not change the exit code, since a reader's policy is meant to hide the
bucket's settings. The JSON lists such checks.

| Case | Was | Is |
|---|---|---|
| Versioning is suspended | `ok` | Judged as if it were on |
| A rule with `NewerNoncurrentVersions`, which keeps some for ever | `ok` | `warning` |
| No rule removes delete markers | `ok` | `warning` |
| Versioning or Object Lock cannot be read | `ok` | `unknown` |
| The lifecycle rules cannot be read, or move objects to Intelligent-Tiering | No line | `unknown` |
| Conditional writes, under a reader's keys | No line | `unknown` |
| A folder's probe, the bell's or the look at KMS gets no answer | No line | `unknown` |
| A folder may not be read or listed | No line | `error` |
| A PUT gets 501 | "may write" | `unknown` |
| `head` is damaged, and a URL is given | Exit 0 | `error` |

**Left.** `doctor` does not try to write `head`, since a server that ignores conditions would lose it. Its lines now name the
folders that it tried.

**Tests.** `tests/bucket/test_s3_lifecycle.py`, `tests/bucket/test_s3_diagnosis.py` and `tests/cli/test_cli_doctor.py`.
