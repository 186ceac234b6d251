"""Open bugs in which a sound request is refused, or is answered a little wrongly."""

import asyncio

import pyarrow
from bucket.conftest import front, serve  # noqa: F401
from on_demand.on_demand_stores import TUNING, on_demand, rows, varied_store
from on_demand.test_kept_runs import SHORT_TAILS, make_layer
from open_bugs import expect, expect_no, open_bug

import bucketlog
from bucketlog import DiskError, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import virtual


@open_bug("other-49")
def test_a_source_of_replication_on_s3_can_be_joined_through_a_proxy(cli, url, front, tmp_path, monkeypatch):  # noqa: F811
    for name, endpoint in front({}, Server="envoy", x_amz_replication_status="COMPLETED").items():
        monkeypatch.setenv(name, endpoint)
    with expect_no(Unavailable, "is replicated"):
        bucketlog.join(url, tmp_path / "laptop", timeout=5)


@open_bug("stalls-06")
def test_an_open_database_on_demand_outlasts_a_change_of_its_caches_variable(cli, url, tmp_path, monkeypatch):
    records = rows("k/", range(9000))
    with bucketlog.open(cli.folder) as db:
        db.commit(put=records)
        db.snapshot()
    bucketlog.join(url, tmp_path / "runner", on_demand=True)
    with bucketlog.open(tmp_path / "runner", timeout=5) as db:
        assert db.get("k/0000").value == records["k/0000"]
        monkeypatch.setenv("BUCKETLOG_CACHE", str(tmp_path / "other"))
        with expect_no(Unavailable, "more records at once"):
            assert db.get("k/5000").value == records["k/5000"]


@open_bug("stalls-09")
def test_show_names_the_commit_that_it_was_asked_for(cli):
    expect("9999" in (said := cli("show", "9999", code=2).err), said)


@open_bug("stalls-10")
def test_the_table_of_an_empty_scan_can_be_joined_to_others(cli):
    with bucketlog.open(cli.folder) as db:
        db.put("a/1", {"ms": 1})
        tables = [pyarrow.table(db.scan(prefix, fields=["ms"])) for prefix in ("a/", "b/")]
    with expect_no(pyarrow.ArrowTypeError, "string"):
        pyarrow.concat_tables(tables, promote_options="default")


@open_bug("stalls-11")
@virtual
async def test_a_sound_checkout_on_demand_can_be_verified_on_a_full_disk(world):
    world.tuning = TUNING
    await varied_store(world)
    node = await on_demand(world, keep=["flags/"])
    await node.run(node.db.sync())
    node.machine.set_free_bytes(0)
    with expect_no(DiskError):
        await node.run(node.db.verify())


@open_bug("stalls-12")
@virtual
async def test_kept_runs_of_ascending_keys_are_merged(world):
    world.tuning = SHORT_TAILS
    full = await varied_store(world)
    node = await on_demand(world, keep=["new/"], follow=False)
    for number in range(40):
        for key in rows("new/", range(3 * number, 3 * number + 3)):
            await full.db.put(key, 1)
        await node.db.sync()
        await make_layer(full)
        await node.db.sync()
        await checkout_of(node.db).fetching.move_on()
    runs = checkout_of(node.db).local.view().tables.runs
    expect(len(runs) < 20, f"120 records lie in {len(runs)} files")


@open_bug("stalls-13")
@virtual
async def test_an_object_that_has_gone_is_overwritten_on_a_server_that_answers_412(world):
    world.bucket.refuses_missing_swap_as_raced = True
    a = await world.start("a")
    client = checkout_of(a.db).client
    await asyncio.wait([a.spawn(client.overwrite("output/gone", b"new", '"its last ETag"'))], timeout=120)
    expect(world.bucket.read("output/gone") == b"new", "it was never created")
