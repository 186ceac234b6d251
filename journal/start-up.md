# How quickly a command starts

The target: `bucketlog get` on a current 40M-record checkout takes at most three times as long as
`python -c "import asyncio, json, sqlite3"`, plus its one request. Scripts call it in loops, so this is its whole cost.

## Method

hyperfine without a shell, against the test store on loopback with no latency profile, on Python 3.11.7, with keys in
the environment. Bytecode caching must be on: with `PYTHONDONTWRITEBYTECODE` set, an editable install compiles the
package on every run. The 32-core machine was busy with other work (load 30 to 290), so the yardstick itself moved
between 104 and 127 ms. Trust the ratios and not the last digits.

```sh
hyperfine -N -w 3 -r 40 'python -c "import asyncio, json, sqlite3"' 'bucketlog get KEY'
python -X importtime -m bucketlog get KEY
```

| Store | Yardstick | `get`, its request included | Ratio |
|---|---|---|---|
| A few records, first version, mean of 20 | 119 ms | 173 ms | 1.45 |
| A few records, median of 5 | 104 ms | 197 ms | 1.9 |
| 40M records, median of 5 | 104 ms | 191 ms | 1.8 |
| 40M records, mean of 40 | 127 ms | 164 ms | 1.3 |

The size of the store does not show. Of 141 ms of imports in one trace, asyncio had about 50, msgspec's core 14 and
`typing` 11. No module of our own reached 1 ms by itself.

## What was decided

I expected to need a separate path for `get`, or a resident process. The first version met the target, because the
layers below already load jobs, upkeep and botocore on first use. So `get` goes through the same API as everything else.

- **One table of commands, and one parser built.** Commands are data in `cli/grammar.py`. A run builds the argparse parser
  of its own command only, and imports only that handler's module. Help, completion and the manual's test read the same table.
- **Completion never runs Python.** A script that asked the program would cost a start-up for each Tab.
- **`gc.freeze()` after the imports**, so that the collector does not walk every module at exit. The same 40 runs took
  245 ± 50 ms without it and 164 ± 35 ms with it. The load was shifting, so the true gain is probably smaller.
- **The core of `bucketlog` is imported eagerly.** Making all of it lazy would speed only `--help` and usage errors, which
  now cost as much as a read (140 to 170 ms). A program that imports the package and then forks would pay for the imports
  in every child. The lazy form was not built.
- **The result is written before the checkout closes**, unbuffered. Closing may linger to finish combining or overdue
  upkeep, and Ctrl-C there leaves the exit code alone.
- **Plain keys in `~/.aws/credentials` are read directly.** All the figures above had keys in the environment, which
  hid the cost that most people would pay: through botocore `get` took 456 ms against a yardstick of 125, and directly
  it takes 192 (means of 15). A profile with any sign of another source of keys is still left to botocore.
- **A test, not a timer, guards it**: `get` must not load botocore, Prometheus, multiprocessing, TOML or the jobs layer.

## Every command

Medians of 5, on both stores: `put`, `del`, `scan -n 10`, `sync`, `status`, `log`, `get --at`, `watch --to`, `leases`,
`lock -- true`, `job list`, `top`, `doctor` and `gc --dry-run` each took 110 to 250 ms. `job submit` took 195 ms on the
small store and 523 ms on the large one, with a fastest run of 180. Fifteen later runs there averaged 188 ms.

Single runs on 40M records, start-up included, with output to a pipe:

| Command | Time | Rate |
|---|---|---|
| `scan PREFIX`, 2.5M records | 1.7 s | 1.5M a second |
| `scan PREFIX --json` | 1.8 s | 1.4M a second |
| `scan PREFIX --keys` | 1.2 s | 2.2M a second |
| `export PREFIX` | 1.2 s | 2.0M a second |
| `scan --count`, all | 9.6 s | 4.2M a second |
| `del --prefix`, 124,101 records | 1.0 s | |
| `snapshot`, after a few writes | 0.5 s | |
| `rewind`, past that deletion | 1.9 s | |
| `verify`, `verify --bucket` | 20 s, 22 s | one core |

`scan` never decodes a value. It asks once for each batch whether any key needs escaping, and otherwise fills a byte template.

One real fault turned up while I prepared these runs: `del --prefix` listed the whole prefix before it compared the count
with the commit limit, so a short prefix would have decoded millions of records only to refuse. It now reads one more than the limit.

## Left as it is

- `scan --count` reads every block. The parts' own counts, corrected by a look-up for each later change, would be quick on
  a fresh snapshot. But changes may reach 8% of the parts before a fold, and then nearly every block is read anyway.
- `verify` hashes every record on one core.
- Roles, SSO and credential programs started botocore for each command, at 3.7 times the yardstick, since a cache would
  put secrets on disk. The next section changes that.
- A wrong bucket, endpoint or missing credentials are retried for the whole timeout, and 30 silent seconds looked like a
  hang. A terminal is now told the reason after five failures. Scripts still wait.

## Roles, TLS and distance

All of the above had keys in variables, plain HTTP and no distance. `bucketlog-lab bench shell` has a role, real TLS and
delayed links. The roofline is 15 ms for Python, two round trips to connect, and one request for `get`, two for `put` and three for
`lock`: 40, 100 and 160 ms, and 640, 900 and 1,160 at 200 ms. A command that imports asyncio, ssl and msgspec cannot
reach it. Those and the other libraries took 132 ms of CPU where a whole `get` took 251, and our own 130 modules have no
large one among them. That is why commands are [handed off](hand-off.md) where they can be.

Each change ran at the same time as its parent, three times, on a host with a load of 20 to 55. Cells are each run's median, in ms.

| Change | Measured on | Before | After |
|---|---|---|---|
| A role's keys are kept | Near `get` | 671, 741, 797 | 315, 287, 408 |
| | Far `put` | 1,777, 1,902, 1,655 | 1,343, 1,419, 1,329 |
| No collection during imports | CPU of `get`, in turn, 30 times | 250, 243, 215 | 235, 218, 209 |
| Dialling before the imports | Far `get` | 939, 900, 1,025 | 758, 710, 769 |
| | Near `get`: no gain | 385, 271, 365 | 468, 287, 428 |
| A writer dials four connections at once | Far `lock` | 1,908, 1,743, 1,993 | 1,668, 1,586, 1,736 |
| | Far `put`: no gain | 1,339, 1,206, 1,297 | 1,325, 1,231, 1,263 |
| Exiting without finalization | CPU of `get`, in turn, 30 times | 228, 223, 209 | 211, 209, 210 |
| Start-up left out of a writer's distance: **taken out** | Office `put` | 796, 607, 628 | 788, 564, 615 |

- **Keep what botocore found, or read roles by hand?** By hand leaves nothing stored, but would copy the container's, the
  instance's and STS's protocols, and botocore's order among them. A cache covers all, and unusual endpoints too. It is in
  `/dev/shm` because `~/.cache` gets uploaded by CI and baked into images. [Its key](#whose-keys) covers all that decides
  the answer. A `credential_process` is chosen to keep keys off the machine, so it is run directly, each time.
  Nothing on the machine shows that an instance's role was swapped or its sessions revoked, and S3 calls both `AccessDenied`. So a
  denial of kept keys asks the source once. They stay in use meanwhile, since a read-only checkout is rightly denied.
- **Dial a name, not an address.** I first meant to note the last address and connect with no thread. But after a failover by DNS
  the old server may still answer, and checking the address against a new look-up would seldom match on S3. So a thread looks the name up.
- **The four connections came from a trace,** and not from the plan. A far `lock` dialled seven times: its post, ring and looks
  overlap, each waited two round trips, and it posted again before the first had left.
- **`lock` and `submit` read `head` twice,** once to plan and once to swap. They now read it once, with the bell
  beside it. At 200 ms, with no latency profile, medians of five went from 1,344 to 1,149 ms and from 1,128 to 906. The worst were 2,810
  and 2,539, and 4,067 and 4,128, when both sides stalled together. Beside a combiner they post, so it gains nothing. Those were in a quiet log,
  without the bell. With it, and run back to back, they went from 1,318 to 1,113 ms and from 1,096 to 889.
- **The distance had gained 136 ms in an earlier trial.** What had inflated it then was probably botocore. With that gone, the gain was within the noise.
  It came back for another reason, below.

## What a trace of each request showed

I logged every import, connection and request of a command against the clock. The table gives each run's median in ms, in turn with its parent.

| Change | Measured on | Before | After |
|---|---|---|---|
| TLS handshakes on a thread, during the imports | `get` at 40 ms, on an idle host | 283, 263, 281 | 258, 240, 218 |
| | `lock` at 40 ms | 787, 719, 705 | 770, 617, 615 |
| | Near `get`: within the noise | 199, 196, 234 | 191, 186, 209 |
| | Far `lock`: worse, with four connections where there had been five | 1,577, 1,440, 1,451 | 1,609, 1,525, 1,583 |
| | Near `scan` with the system's whole CA bundle, on a busy host | 318, 321, 312 | 278, 272, 248 |
| A writer's first read of `head` does not count as a large poll | Far `put`, on a busy host | 1,300, 1,328, 1,281 | 1,211, 1,193, 1,212 |
| Five connections | The same | 1,211, 1,193, 1,212 | 1,154, 1,217, 1,184 |
| The first connection is left out of the distance | The same, later | 1,057, 1,170, 1,151 | 1,066, 1,136, 1,047 |
| | Far `lock` | 1,542, 1,537, 1,502 | 1,465, 1,516, 1,505 |
| No `shutil` | Millions of instructions to import the command | 436 | 431 |
| No annotations on functions: **not kept** | The same | 432 | 425 |
| The first GET during the imports: **not kept** | Near `get`, on a busy host | 290, 273, 294 | 252, 252, 292 |
| | `put` at 40 ms | 543, 554, 556 | 518, 527, 482 |

The idle host's runs also had the next change to `lock`, and lacked `shutil` and the IDNA tables, which are worth about 4 ms.

- **The command's own event loop shakes hands.** asyncio cannot adopt a TLS session that another library began. But a loop can run on
  one thread and later on another, and a transport can be given a new protocol. The checkout's note names the CA bundle, and a
  connection is used only if the settings turn out to name the same. The pool lost its code for spare connections.
- **An early socket could become standard output,** if that was closed. Closed streams are now filled first.
- **`lock` sometimes still read `head` twice,** when its first poll fell due during its imports. That poll is now put off.
- **A far write took either 1.0 or 1.3 s,** by whether its first look found the verdict. Polls overlap only while replies are small, and the last
  reply had been all of `head`. The gap between looks is also a quarter of the distance, which the handshake had doubled.
- **The early GET gains about 30 ms, and reaches no near target.** It cannot know the copy's offset, so a `get` would fetch up to 100 kB in
  place of one. It would also be older than the command's standard input, and every reader of the time of a confirmation would have to allow for that.

What is left is flat. A `get` runs about 500 million instructions: 40 for Python, 25 for the `re` that an older pip's script imports,
210 for asyncio and the libraries, 155 for our 135 modules, and the rest for the work. So with no code of ours, it would take 80 to 125 ms
and a request. Going much lower needs a second client without asyncio, which I did not build.

A near write also waits for the combiner: 120 to 240 ms from post to verdict, where a swap takes 60. [That is chosen](two-machines.md), for the sake of
far writers. With `--quiet-store`, where only the three sites contend, the best of three runs gave 291 and 340 ms for `put` at 0 and 40 ms, and 390
and 542 for `lock`. The worst gave 522 and 445, and 983 and 787.

Two costs remain that the benchmark hides. A new writer reads all of `head`, 65 to 93 kB in a log that has been busy for minutes, only to post
200 bytes; the gateway has no slow start, which on a real far link would add round trips. And a look that was already due may leave just after the verdict.

## Whose keys

A test logged in as one person, ran a command, logged in as another, and ran it again. With a web identity, SSO, or a role assumed
from other keys, the second command signed with the first one's keys. There were three holes:

- The cache's key had the names of SSO's files but not their contents, and missed a token file that a profile names.
- Below it lay the AWS CLI's cache, which names a file for the role alone. c3467f6 had that fault too, and so a sound key above would have changed nothing.
- An [open process](hand-off.md#no-new-rights) kept its keys.

One digest now serves all three: the AWS variables and files, the network namespace, and each token or login with its date. The
date is there for a token that is swapped during a look-up and later put back. A token in a pipe cannot be read without taking it, so
it gives no digest, and nothing is shared. Nor is anything that rests on a `credential_process`.

I could have left the CLI's cache to MFA alone. But a Mac has no other, and would ask SSO for every command. Putting the digest in the file's name
would leave a file of secrets behind at each renewal. So it goes inside the file, and an entry with another is ignored. With
MFA any entry will do, since the device is in its name.
