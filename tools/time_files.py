"""Times `file put` and `file get` against boto3's own transfers, on a MinIO of its own, with each one's peak memory.

Usage: python tools/time_files.py MEGABYTES...    `minio` must be on the PATH, and TMPDIR needs four times the largest.
Each run is a whole process, and they alternate.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from support.minio_server import running_minio

REPEATS = 3
BUCKETLOG = [sys.executable, "-m", "bucketlog", "--quiet"]


def boto3(call: str) -> list[str]:
    return [sys.executable, "-c", f"import boto3; boto3.client('s3').{call}"]


def run(command: list[str]) -> str:
    began, process = (
        time.monotonic(),
        subprocess.Popen(["/usr/bin/time", "-f", "%M %U %S", *command], stderr=subprocess.PIPE),
    )
    kilobytes, user_s, system_s = process.communicate()[1].split()[-3:]
    if process.returncode:
        raise SystemExit(f"{command} failed")
    return f"{time.monotonic() - began:.2f} s ({float(user_s) + float(system_s):.1f} CPU, {int(kilobytes) // 1000} MB)"


def compare(megabytes: float, bucket: str) -> None:
    with open("in", "wb") as file:
        for start in range(0, size := int(megabytes * 1e6), 1 << 20):
            file.write(os.urandom(min(1 << 20, size - start)))
    commands = {
        "file put": [*BUCKETLOG, "file", "put", "f", "in"],
        "file get": [*BUCKETLOG, "file", "get", "f", "-o", "out"],
        "boto3 put": boto3(f"upload_file('in', {bucket!r}, 'f')"),
        "boto3 get": boto3(f"download_file({bucket!r}, 'f', 'out')"),
    }
    clearing = {
        "file get": [[*BUCKETLOG, *words.split()] for words in ("del f", "snapshot", "gc --keep-history 0 --yes")],
        "boto3 get": [boto3(f"delete_object(Bucket={bucket!r}, Key='f')")],
    }
    results: dict[str, list[str]] = {name: [] for name in commands}
    for _ in range(REPEATS):
        for name, command in commands.items():
            results[name].append(run(command))
            Path("out").unlink(missing_ok=True)
            for each in clearing.get(name, ()):
                subprocess.run(each, check=True)
    for name, runs in results.items():
        print(f"{megabytes:g} MB, {name}:", ", ".join(runs), flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, running_minio(Path(folder)) as minio:
        os.environ |= minio.environ()
        (checkout := Path(folder, "checkout")).mkdir()
        os.chdir(checkout)
        subprocess.run([*BUCKETLOG, "init", minio.url("store")], check=True)
        for megabytes in sys.argv[1:]:
            compare(float(megabytes), minio.bucket)


if __name__ == "__main__":
    main()
