# A client for directory buckets

A mirror lives in S3 Express One Zone. The S3 client could not make one request there: a directory bucket has its own
host name and signing service, wants the keys of a five-minute session, refuses `Content-MD5`, and lists in no order.

`ExpressBucket` is a subclass of `S3Bucket`. It overrides where the keys come from, the checksum, and what a refusal
means. Connections, signing, the clock and the judging of replies are shared. `Bucket.capabilities` tells callers about
listings and ETags, so none of them tests for a class.

## Choices

These were weighed on paper. Only the chosen ones were built.

| Question | Options | Chosen, and why |
|---|---|---|
| Who makes sessions | botocore, in the child that finds keys; our own request | Our own. The child takes a third of a second to start, which every process would pay every few minutes. |
| What prompts a renewal | A timer; a request | A request that comes after a half to three quarters of the session's life starts one in the background. A handle that is never used sends nothing, so a short command pays nothing. One that has been silent since before then waits a round trip. An idle checkout's poll every 15 s is often enough. |
| The session's mode | Ask for read-write and fall back; name none | Name none, which botocore's reference says gives the most that the keys allow, so a reader needs one request. After a denial it asks once for `ReadOnly`, in case the default is read-write. |
| Whose keys ask for it | A resolver of its own; a copy of the store's; the store's itself | The store's. The others could run a `credential_process` or ask for an MFA code a second time. |
| What a refusal tells that resolver | The same as the store's refusals; nothing | Nothing. A lasting denial makes it look the keys up every 15 s, so a laptop with no rights to the mirror would run its login program for ever. The store's own requests find out about bad keys. |
| The region | From the zone's id; the store's | The store's, as its bucket has named it. Turning `apne1` into `ap-northeast-1` takes a table that new regions outdate. So both buckets must be in one region. |

## What had to be kept apart

- On a general purpose bucket `AccessDenied` may stand for a missing key, and callers read 404 and 412 as hints. A
  failed `CreateSession` is about no object, so it loses its status and its code. A denial under a session loses its code
  too, since every session may list.
- `look_up` listed with the key as prefix and read one page. Here it lists the key's folder to its end.
- A command notes the last TLS server that it reached, and the next one connects there while it is still importing. A
  directory bucket is not noted, or it would take that head start from the store's bucket.

## How it was checked

`tests/bucket/test_express.py` sends the same calls through this client and boto3, and compares each request's method,
path, query, conditions and `x-amz-` headers. botocore's signers recompute each signature. The host names are compared
with botocore's, for zones, local zones and custom endpoints. Sessions run against the
[test store](express-in-the-test-store.md).

**Not checked:** anything against AWS. In particular its code for an ended session is assumed. Any other 400, 401 or 403
brings the renewal forward, so a wrong guess costs a few failed requests.
