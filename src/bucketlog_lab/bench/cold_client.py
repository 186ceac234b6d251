"""A user's program on an empty disk: `python cold_client.py CASE URL KEY VALUE FOLDER [--on-demand]`.

It prints its answer as JSON. It is timed from start to exit, so it imports nothing of the lab.
"""

import json
import sys

import bucketlog


def main(case: str, url: str, key: str, value: str, folder: str, *options: str) -> object:
    if "--on-demand" in options:
        bucketlog.join(url, folder, on_demand=True)
    else:  # as in a release that has no such option
        bucketlog.join(url, folder)
    with bucketlog.open(folder) as db:
        if case == "read":
            return db.get(key).value
        if case == "write":
            return db.put(key, value).commit
        return db.work({key: lambda job: {"put": {key: job.args}}}, max_jobs=1).done


if __name__ == "__main__":
    print(json.dumps(main(*sys.argv[1:])))
