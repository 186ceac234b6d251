"""A user's program on an empty disk: `python cold_client.py CASE URL FOLDER KEY VALUE`. It prints its answer as JSON.

It is timed from start to exit, so it imports nothing of the lab.
"""

import json
import sys

import bucketlog


def join(url: str, folder: str) -> None:
    """It will read only a few records. Change this when there is a better way."""
    bucketlog.join(url, folder)


def main(case: str, url: str, folder: str, key: str, value: str) -> object:
    join(url, folder)
    with bucketlog.open(folder) as db:
        if case == "read":
            return db.get(key).value
        if case == "write":
            return db.put(key, value).commit
        return db.work({key: lambda job: {"put": {key: job.args}}}, max_jobs=1).done


if __name__ == "__main__":
    print(json.dumps(main(*sys.argv[1:])))
