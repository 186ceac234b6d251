"""Open bugs in which something is stored or shown without its protection."""

import base64

import pytest
from minio_server import s3_client
from open_bugs import expect, open_bug

import bucketlog
from bucketlog import JobDefinition

PASSWORD = "hunter2-7f3a9c51"


@open_bug("leak-02")
@pytest.mark.parametrize("script", ["cat password", 'printf %s "$DB_PASSWORD" | base64'])
def test_a_secret_from_a_file_or_in_base64_is_masked(cli, monkeypatch, script):
    (cli.folder / "password").write_text(in_file := PASSWORD[::-1])
    monkeypatch.setenv("DB_PASSWORD", PASSWORD)
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("job", "one")
        db.work({"job": JobDefinition(command=["sh", "-c", script], share_output=True)}, until_idle=True)
        assert db.jobs.show("one").state == "done"
        text = "".join(part.text for part in db.jobs.logs("one"))
    expect(text.strip() not in (in_file, base64.b64encode(PASSWORD.encode()).decode()), "the secret was shared")


@open_bug("wrong-27")
def test_a_piped_export_passes_no_control_to_a_terminal(cli):
    cli("put", "k", "\x9b2J", "--string")
    expect("\x9b" not in cli("export").out, "the pipe got a C1 control")


@open_bug("leak-03")
def test_a_backup_encrypts_its_old_objects_once_its_store_is_encrypted(store, url, tmp_path):
    bucketlog.init(f"{url}/first", tmp_path)
    with bucketlog.open(tmp_path, follow=False) as db:
        db.put("k", PASSWORD)
        db.snapshot()
        db.backup(f"{url}/copy")
        store.write(f"{url}/first/traits", b'{"sse":"AES256"}')
        db.put("later", 1)
        db.backup(f"{url}/copy")
    client, (bucket, _, prefix) = s3_client(store.environ()), f"{url}/copy/".removeprefix("s3://").partition("/")
    keys = [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket, Prefix=prefix)["Contents"]]
    plain = [key for key in keys if "ServerSideEncryption" not in client.head_object(Bucket=bucket, Key=key)]
    assert f"{prefix}head" not in plain
    expect(not any("/parts/" in key for key in plain), "its records are not encrypted")
