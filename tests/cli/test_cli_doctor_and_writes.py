"""`doctor` passes no store that takes no write."""

from support.minio_server import s3_client


def test_it_notices_that_all_but_head_is_gone(cli, store, url):
    cli("put", "k", "1")
    cli("snapshot")
    client, (bucket, _, prefix) = s3_client(store.environ()), url.removeprefix("s3://").partition("/")
    for entry in client.list_objects_v2(Bucket=bucket, Prefix=f"{prefix}/lineages/")["Contents"]:
        client.delete_object(Bucket=bucket, Key=entry["Key"])
    assert "bucketlog recover" in cli("doctor", code=1).out


async def test_it_notices_an_older_format(cli, url, monkeypatch):
    from bucketlog.cli.commands.doctor import _examine_place

    monkeypatch.setattr("bucketlog.places.residence.FORMAT_VERSION", 99)
    [found] = await _examine_place(url, None, 60)
    assert "only reads" in found.summary
