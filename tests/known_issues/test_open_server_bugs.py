"""Open bugs that show with certain servers, policies or resolvers."""

import json
import socket
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from open_bugs import expect, expect_no, open_bug

import bucketlog
from bucketlog_lab.store import Fault


@open_bug("other-09", always_shows=False)
def test_a_lease_outlasts_a_resolver_that_fails(cli, store, monkeypatch):
    def no_answer(*_, **__):
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://localhost:{store.port}")
    with bucketlog.open(cli.folder, max_staleness=0) as db, expect_no(bucketlog.LeaseLost), db.lease("x", ttl=6):
        monkeypatch.setattr(socket, "getaddrinfo", no_answer)
        for _ in range(8):
            time.sleep(1)
            db.get("k")


@open_bug("other-26")
def test_doctor_notices_a_policy_that_denies_shared_output(cli, store, url):
    (cli.folder / "bucketlog.toml").write_text('[jobs.job]\ncommand = ["true"]\nshare_output = true\n')
    store.set_faults([Fault("denied", method="PUT", prefix=f"{url}/output/")])
    report, _ = cli.start("doctor", "--json").communicate(timeout=120)
    findings = json.loads(report)["findings"]
    expect(any("output" in str(it) and it["severity"] != "ok" for it in findings), "doctor found nothing wrong")


@open_bug("other-27")
def test_a_runner_with_a_long_name_answers_on_minio(minio, tmp_path, monkeypatch):
    monkeypatch.setenv("BUCKETLOG_AUTHOR", "x" * 150)
    bucketlog.init(minio.url(uuid.uuid4().hex), tmp_path)
    control = bucketlog.WorkControl()
    with bucketlog.open(tmp_path) as db, ThreadPoolExecutor() as pool:
        pool.submit(db.work, {"job": lambda _: None}, control=control)
        try:
            assert db.jobs.wait(db.jobs.submit("job").id, timeout=120).state == "done"
            [runner] = db.runners.list()
        finally:
            control.drain()
    expect(runner.state == "up", f"a live runner is shown as {runner.state}")
