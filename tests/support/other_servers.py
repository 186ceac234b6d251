"""Real Ceph RGW and SeaweedFS on loopback, as `minio_server.py` has MinIO."""

import os
import secrets
import socket
import subprocess
import uuid
from contextlib import ExitStack, contextmanager, suppress

from support.minio_server import Minio, create_bucket_when_up

CEPH_CONFIG = """
[global]
fsid = {fsid}
mon host = v2:127.0.0.1:{monitor_port}
public addr = 127.0.0.1
cluster addr = 127.0.0.1
ms bind msgr1 = false
ms mon client mode = crc
auth cluster required = none
auth service required = none
auth client required = none
osd pool default size = 1
osd pool default pg num = 1
osd pool default pgp num = 1
osd crush chooseleaf type = 0
mon allow pool size one = true
mon data avail crit = 0
osd objectstore = memstore
osd class load list = *
osd class default list = *
run dir = {folder}
admin socket =
crash dir = {folder}
log file = {folder}/$name.log
mon cluster log file = /dev/null
mon data = {folder}/mon
osd data = {folder}/osd
rgw data = {folder}
rgw frontends = beast endpoint=127.0.0.1:{port}
"""


def free_ports(count):
    """From below the kernel's own range: these servers bind seconds later, when a client might have been given one."""
    ports = []
    while len(ports) < count:
        with suppress(OSError), socket.socket() as trial:
            trial.bind(("127.0.0.1", port := 15_000 + secrets.randbelow(15_000)))
            ports += [] if port in ports else [port]
    return ports


@contextmanager
def daemon(command, log, environ):
    with log.open("a") as output:
        process = subprocess.Popen(command, env=environ, cwd=log.parent, stdout=output, stderr=output)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


@contextmanager
def running_ceph(folder):
    """One monitor, one OSD in memory, and the gateway."""
    port, monitor_port = free_ports(2)
    server, log, fsid = Minio(f"http://127.0.0.1:{port}", secrets.token_hex(16)), folder / "ceph.log", uuid.uuid4()
    (folder / "ceph.conf").write_text(CEPH_CONFIG.format(**locals()))
    (folder / "osd").mkdir()
    environ = {"PATH": os.environ["PATH"], "HOME": str(folder), "CEPH_CONF": str(folder / "ceph.conf")}

    def run(command):
        subprocess.run(command.split(), env=environ, cwd=folder, check=True, capture_output=True, timeout=180)

    with ExitStack() as stack:
        run(f"monmaptool --create --fsid {fsid} --addv a [v2:127.0.0.1:{monitor_port}] monmap")
        run("ceph-mon --mkfs -i a --monmap monmap")
        stack.enter_context(daemon(["ceph-mon", "-f", "-i", "a"], log, environ))
        run("ceph osd create")
        run("ceph-osd --mkfs -i 0")
        stack.enter_context(daemon(["ceph-osd", "-f", "-i", "0"], log, environ))
        keys = f"--access-key {server.environ()['AWS_ACCESS_KEY_ID']} --secret-key {server.secret_key}"
        run(f"radosgw-admin user create --uid test --display-name test {keys}")
        create_bucket_when_up(server, stack.enter_context(daemon(["radosgw", "-f"], log, environ)), log)
        yield server


@contextmanager
def running_seaweedfs(folder):
    options = [f"-{part}.port{kind}" for part in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]
    ports = free_ports(len(options))
    server, log = Minio(f"http://127.0.0.1:{ports[0]}", secrets.token_hex(16)), folder / "weed.log"
    keys = {name: server.environ()[name] for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")}
    command = ["weed", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3"]
    command += ["-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0", "-s3.port.iceberg=0"]
    command += [f"{option}={port}" for option, port in zip(options, ports, strict=True)]
    with daemon(command, log, {"PATH": os.environ["PATH"], "HOME": str(folder), **keys}) as process:
        create_bucket_when_up(server, process, log)
        yield server
