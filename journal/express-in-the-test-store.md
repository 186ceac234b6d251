# Directory buckets and versions in the test store

A mirror of `head` in S3 Express One Zone needs a server to be tested against. None of the servers at hand (MinIO, Ceph,
SeaweedFS) is known to have its sessions, random ETags or unsorted listings, and there is no AWS account. So the test
store learnt them. Recovery from old versions of `head` needed versions there too.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where a session lives | A table in the catalog; a call to the coordinator; inside its token | In its token, with the keys derived from it by HMAC. The others add a synced write or a hop for each of 10,000 sessions, and their delay would be the lab's and not S3's. |
| The order of a listing | Reversed; shuffled within a page; by the names' hashes | By hash. A client could come to rely on reversed keys, or on pages that are sorted against each other, and then fail on AWS. The cost is that each page reads the whole prefix. |
| Requests with no session | AWS's clients have a switch to sign with ordinary keys, so AWS probably accepts them | Refused. A client that passes here then works either way. |
| `Content-MD5` on a PUT | Ignore it; refuse it | Refused, since the reference says that it is not supported, and the product sends it today. |
| A fault's `s3://` prefix | It struck that key in every bucket | It strikes its own bucket. The mirror will have a `head` too. For the same reason, overlapping PUTs are now matched by bucket and key. |
| Old versions | In `objects`, with a flag; in a table of their own | Their own table, so that a read or a listing of an unversioned bucket runs the same query as before. |

## How it was checked

Unmodified boto3 makes its own sessions against the store, and reads, writes, lists and deletes with them. The store's
check of signatures shares no code with it. The tests of versions run against MinIO too, with the same results.

One wrong guess: boto3 cannot create a directory bucket at a custom endpoint. It asks for a session first, since it uses
the regional control endpoint only on AWS. Its switch for ordinary keys works.

**Not checked:** anything against AWS. The latencies are assumed. So are a token's size, the price of `CreateSession`, and
every error code but that for a prefix with no delimiter.
