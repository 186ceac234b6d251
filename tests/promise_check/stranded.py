"""A writer that a failover leaves at the old place. Each write has a key of its own, and half are files."""

import io
import sys
import time
import uuid

from promise_check.client import Client
from promise_check.drivers import TIMEOUT_S, place
from promise_check.team_drivers import fingerprint

import bucketlog


class Stranded(Client):
    def write(self, db):
        key, content = uuid.uuid4().hex, self.random.randbytes(self.random.choice([0, 0, 900, 200_000]))
        with self.calling("write", key, file=fingerprint(content) if content else None) as answer:
            answer.update(place(db.put_file(key, io.BytesIO(content)) if content else db.put(key, key)))


def main(folder, path, url, on_demand):
    client = Stranded(folder, path, is_harmed=False, keep=[] if on_demand else None)
    while not client.join(url):
        pass
    with bucketlog.open(path, timeout=TIMEOUT_S) as db:
        while not (client.folder / "calm").exists():
            client.write(db)
            time.sleep(0.2)


if __name__ == "__main__":
    main(*sys.argv[1:])
