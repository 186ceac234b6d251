"""Writes a small bucket and checkout that use every stored format: python write_fixture.py FORMAT_VERSION[-COMMIT]

Run it with the release that begins a format version, or adds to one. Never rewrite a fixture: later releases must
open it.
"""

import json
import os
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import msgspec

import bucketlog
from bucketlog.environment import Environment
from bucketlog.tuning import Tuning
from bucketlog_lab.store import LocalStore

SMALL = Tuning(
    attachment_bytes=2000,
    seal_bytes=1500,
    inline_min_bytes=500,
    inline_recent_s=0,
    part_records=100,
    tail_changes=40,
    import_commit_bytes=1000,
)


def write_history(db, folder):
    lines = folder / "records.jsonl"
    lines.write_text("".join(json.dumps({"key": f"imported/{n:03}", "value": {"n": n}}) + "\n" for n in range(300)))
    db.import_file(lines, message="import")
    db.commit(put={"odd/é😀": "\0\u2028", "odd/big": 10**30, "odd/float": 0.1, "odd/null": None}, message="odd")
    db.commit(put={f"large/{n:03}": "x" * n for n in range(100)}, message="attachment")
    db.jobs.submit("square", id="finished", args=12)
    db.work({"square": lambda job: {"put": {"square": job.args**2}}}, until_idle=True)
    kept = db.delete("imported/007")
    db.put("rewound", True)
    db.rewind(kept.commit)
    db.snapshot()
    db.jobs.submit("square", id="waiting", args=5)
    for n in range(30):
        db.commit(put={f"recent/{n:02}": n}, delete=[f"imported/{100 + n}"], add={"count": 1})


def describe(db):
    return {
        "position": msgspec.to_builtins(db.position),
        "records": [[record.key, record.value, record.version] for record in db.scan()],
        "jobs": {job.id: job.state for job in db.jobs.list()},
    }


def main(version):
    with tempfile.TemporaryDirectory() as scratch, LocalStore(Path(scratch, "store")) as store:
        os.environ.update(store.environ(), BUCKETLOG_AUTHOR="fixture", BUCKETLOG_CACHE="off")
        url, root = store.url(f"format-{version}"), Path(scratch, "fixture")
        checkout, options = root / "checkout", {"environment": Environment(SMALL)}
        bucketlog.init(url, checkout, **options)
        with bucketlog.open(checkout, **options) as db:
            write_history(db, Path(scratch))
            expected = {"url": url, "checkout": describe(db)}
        bucketlog.join(url, Path(scratch, "other"), **options)
        with bucketlog.open(Path(scratch, "other"), follow=False, **options) as db, db.lease("deploy") as lease:
            lease.put("after/the/checkout", True)
            expected |= {"bucket": describe(db), "generation": lease.generation}
            time.sleep(1)  # for that write's spare
            for key in store.list(url + "/"):
                (path := root / "bucket" / key.removeprefix(url + "/")).parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(store.read(key))
        (root / "expected.json").write_text(json.dumps(expected))
        with tarfile.open(Path(__file__).with_name(f"format-{version}.tar.gz"), "x:gz") as archive:
            archive.add(root, ".", filter=lambda member: member.replace(uid=0, gid=0, uname="", gname="", deep=False))


if __name__ == "__main__":
    main(sys.argv[1])
