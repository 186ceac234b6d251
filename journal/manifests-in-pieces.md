# A manifest in pieces

## The problem

A store of 30 GB has 1,600 parts, so its manifest takes 350 to 400 kB, and a new one comes every 30 s. A laptop that reads a key it does not keep
fetched each one whole: about 3 kB a second in [the large fleet](large-fleet.md). Nearly all of those bytes list the base, which changes every 2.3 days.

## The options

Only the last was built. The others' requests are counted on paper.

| Option | A large store's cold start | What else changes |
|---|---|---|
| Each long list and `live_file` is an object, which the manifest names | One more serial trip, and up to 8 more requests | Collection, backups, moves, recovery and `verify` follow a second level of references |
| The same, and `head` names the newest lists too | No more trips, and still up to 8 more requests | Also, every swap uploads those names |
| **Each is a checksummed range of the one object, and the index points to its root** | The same one request | The index has 20 more bytes for each snapshot |

The first was the plan. But 600 cold starts already need 27,000 reads, and the bucket's read limit is what binds them. Ranges give a laptop the same saving.
They cost what was already paid: each layer's maker uploads the whole manifest, in the cloud, and a join downloads it once.

## Measured

In virtual time, with 1,600 parts whose keys are short, and six layers. Bytes are of bodies.

| | Before | After |
|---|---|---|
| A read of an unkept key after each of 20 layers | 180,212 bytes, 1 request for the manifest | 1,504 bytes, 1 request |
| A cold start, a read and a commit | 199.8 kB, 17 requests, 1 for the manifest | 200.1 kB, 17 requests, 1 for the manifest |
| The same in a store of 4 parts | 21.6 kB, 17 requests | 21.6 kB, 17 requests |

A list that the machine has not seen, after a new base or a large merge, costs that read a second trip. So lists of up to 1 KiB stay in the root, and a manifest with no longer one is stored as it always was.

## Why it is safe

**The floor rule needs no new argument.** No manifest refers to another's list: one that reuses a list holds its own copy. So a collection that deletes the older manifest,
at any moment, takes nothing from the newer. Only the tables are shared, and `AddSnapshot` still lands only while the manifest that lent them is listed.
With lists as objects, the same check would have had to cover each reused list, and losing one would have spoilt every snapshot since the base.

**A list that cannot be read is unknown.** Collection asks `live_objects`, which reads each manifest whole and raises if it cannot. Backups, moves, recovery and `verify`
also read whole manifests, and take their references from `Manifest.objects`. A reader by range gets no manifest until every list has passed the checksum in the root,
the root has passed the one in `head`, and the tables add up to the log's digest. After repeated failures it reads the whole object, which alone can prove damage.

**Erasure.** A list has each table's first and last keys, so it is cached among the fetched pieces, and goes with them.

The simulation's witness looked only for a snapshot's parts and layers. It now requires the tables of its live records too.
