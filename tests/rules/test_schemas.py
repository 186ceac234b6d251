"""A prefix's schema holds at the commit's place in the order, whichever way the commit takes."""

import asyncio
import json
import subprocess
import sys
from itertools import product
from random import Random
from unittest import mock

import msgspec
import pytest
from rule_helpers import BAD, ISSUE, OPEN, SMALL, WAYS, contents, others, overtaken, set_schemas
from support.narrow_stores import OWN, busy_store, is_on

from bucketlog import Forbidden, Frozen, InvalidInput
from bucketlog.api.database import checkout_of
from bucketlog.protocol import admission, forejudge
from bucketlog.protocol.admission import Admissions
from bucketlog.protocol.frames import Verdict
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import WRITE_RULES_KEY, prefix_end
from bucketlog.protocol.schemas import Schema
from bucketlog.protocol.write_rules import SchemaRef, WriteRules
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("on_demand", [False, True])
@pytest.mark.parametrize("way", WAYS)
@virtual
async def test_a_refusal_names_the_key_the_rule_and_the_field_and_writes_nothing(way, on_demand):
    with World(tuning=SMALL) as world:
        admin = await world.start("admin")
        await admin.db.put("issues/7", OPEN)
        await set_schemas(admin, {"issues/": ISSUE})
        await admin.db.snapshot()
        if on_demand and way != "large import":
            await world.machine("writer").new_node().join(on_demand=True)
        db = (await world.start("writer")).db
        with pytest.raises(Forbidden, match=r"'issues/7' would break the schema of 'issues/' \(0.json\)") as refusal:
            await WAYS[way](db, BAD)
        assert (refusal.value.key, refusal.value.rule, refusal.value.field) == ("issues/7", "schema", "status")
        assert "hunter2" not in str(refusal.value)
        assert await contents(admin.db) == {"issues/7": OPEN}
        await WAYS[way](db, {"status": "closed"})
        assert (await contents(admin.db))["issues/7"]["status"] == "closed"


@pytest.mark.parametrize("way", WAYS)
@virtual
async def test_it_holds_against_a_write_that_was_sent_before_it_landed(way):
    with World(tuning=SMALL) as world:
        admin, writer = await world.start("admin"), await world.start("writer")
        with pytest.raises(Forbidden):
            await overtaken(world, writer, WAYS[way](writer.db, BAD), set_schemas(admin, {"issues/": ISSUE}))
        assert await contents(admin.db) == {}


@pytest.mark.parametrize("way", WAYS)
@virtual
async def test_a_sound_write_that_a_new_rule_overtakes_lands_once(way):
    with World(tuning=SMALL) as world:
        admin, writer = await world.start("admin"), await world.start("writer")
        await overtaken(world, writer, WAYS[way](writer.db, OPEN), set_schemas(admin, {"issues/": ISSUE}))
        assert (await admin.db.sync()).commit == (await admin.db.get("issues/7")).version == 2


@pytest.mark.parametrize("count", [0, 12], ids=["in the round", "judged ahead"])
@pytest.mark.parametrize("labels", [[], ["ci"]], ids=["mended meanwhile", "broken meanwhile"])
@virtual
async def test_it_is_the_value_at_its_place_that_counts(count, labels):
    with World(tuning=SMALL) as world:
        admin, writer = await world.start("admin"), await world.start("writer")
        await set_schemas(admin, {"issues/": ISSUE})
        await admin.db.put("issues/7", OPEN | {"labels": [] if labels else ["ci"]})
        labelling = writer.db.commit(patch=others(count), append={"issues/7": {"labels": "bug"}})
        landing = overtaken(world, writer, labelling, admin.db.patch("issues/7", {"labels": labels}))
        [outcome] = await asyncio.gather(landing, return_exceptions=True)
        assert isinstance(outcome, Forbidden) == bool(labels)
        assert (await contents(admin.db))["issues/7"]["labels"] == (labels or ["bug"])


@virtual
async def test_a_large_commit_is_refused_if_only_its_writer_cannot_use_the_schema(monkeypatch):
    def unusable(*_):
        raise ValueError("an older validator")

    def with_another_validator(*args, admitting=forejudge._admitting):
        with mock.patch.object(admission._Schemas, "compile", unusable):
            admission._decoded.cache_clear()
            return admitting(*args)

    with World(tuning=SMALL) as world:
        node = await world.start("writer")
        await set_schemas(node, {"issues/": ISSUE})
        monkeypatch.setattr(forejudge, "_admitting", with_another_validator)
        with pytest.raises(Forbidden, match="cannot be used here"):
            await node.db.commit(put=others(12) | {"issues/z": BAD})
        assert await contents(node.db) == {}


@virtual
async def test_in_a_crowd_each_write_is_refused_alone_and_its_line_goes_on():
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        nodes = [await world.start(f"writer{n}") for n in range(8)]
        await set_schemas(nodes[0], {"n": {"maximum": 20}, "n/free/": True})
        adds = [node.spawn(node.db.add(key, 1)) for node in nodes for _ in range(5) for key in ("n", "n/free/all")]
        outcomes = await asyncio.gather(*adds, return_exceptions=True)
        assert sum(isinstance(it, Forbidden) for it in outcomes) == 20
        assert await contents(nodes[0].db) == {"n": 20, "n/free/all": 40}


@virtual
async def test_a_narrow_writer_hears_why_and_stays_narrow():
    async with busy_store() as store:
        node = await store.laptop(max_staleness=None)
        await store.call(set_schemas(store.full, {f"{OWN}issues/": ISSUE}))
        await store.call(store.full.db.freeze("flags/", message="incident 42"))
        with pytest.raises(Forbidden, match="at 'status'"):
            await node.run(node.db.put(f"{OWN}issues/7", BAD))
        with pytest.raises(Frozen, match="incident 42"):
            await node.run(node.db.put("flags/a", 1))
        await asyncio.sleep(3)
        assert is_on(node)
        assert "freeze" in [it.kind for it in (await node.run(node.db.status(offline=True))).problems]


@virtual
async def test_apply_counts_the_records_that_break_it_which_may_be_mended_or_deleted():
    with World() as world:
        db = (node := await world.start("admin")).db
        await db.commit(put={"issues/1": BAD, "issues/2": 7, "issues/3": OPEN, "issues/count": 3, "else": BAD})
        schemas = {"issues/": ISSUE, "issues/count": {"type": "integer"}}
        assert [it.misfits for it in await set_schemas(node, schemas, dry_run=True)] == [2, 0]
        await db.put("issues/4", BAD)
        assert [it.misfits for it in await set_schemas(node, schemas)] == [3, 0]
        assert [(it.action, it.misfits) for it in await set_schemas(node, schemas)] == [("unchanged", None)] * 2
        with pytest.raises(Forbidden):
            await db.patch("issues/1", {"title": "still bad"})
        await db.commit(patch={"issues/1": OPEN}, delete=["issues/2"], add={"issues/count": 1})


@virtual
async def test_removing_it_needs_agreement_and_leaves_nothing_behind():
    with World() as world:
        await set_schemas(node := await world.start("admin"), {"issues/": ISSUE})
        await set_schemas(node, {"issues/": ISSUE | {"title": "another text"}})
        assert [it.action for it in await set_schemas(node, {})] == ["kept"]
        with pytest.raises(InvalidInput, match="remove the schema of 'issues/'"):
            await set_schemas(node, {}, prune=True)
        await set_schemas(node, {}, prune=True, allow_removal=True)
        await node.db.put("issues/7", BAD)
        assert not list(checkout_of(node.db).local.view().scan(WRITE_RULES_KEY, prefix_end(WRITE_RULES_KEY)))


@pytest.mark.parametrize(
    "schema",
    [
        [],
        {"type": "objekt"},
        {"pattern": "(?=a)"},
        {"pattern": r"(a)\1"},
        {"pattern": "a.{5000}"},
        {"$ref": "#/no"},
        "beside it",
    ],
)
@virtual
async def test_a_schema_that_cannot_be_used_is_not_applied(schema):
    with World() as world:
        (beside := (node := await world.start("admin")).machine.path / "beside.json").write_text("{}")
        with pytest.raises(InvalidInput, match=r"0\.json is not a JSON Schema"):
            await set_schemas(node, {"a/": {"$ref": beside.as_uri()} if schema == "beside it" else schema})
        assert (await node.db.sync()).commit == 0


@virtual
async def test_values_that_would_stall_or_break_a_validator_are_refused():
    deep = []
    for _ in range(190):
        deep = [deep]
    with World() as world:
        await set_schemas(
            node := await world.start("admin"), {"": {"pattern": "^(a+)+$|a[ab]{100}c", "items": {"$ref": "#"}}}
        )
        for value in "a" * 100 + "!", "a" * 3_000_000 + "!", deep:
            with pytest.raises(Forbidden):
                await node.db.put("a", value)
        await node.db.put("a", "a" * 3_000_000)
        verdicts = [verdict for frame in (await checkout_of(node.db).head()).frames for verdict in frame.verdicts()]
        assert verdicts[-2:] == [Verdict.TOO_COSTLY, Verdict.COMMITTED]  # so its writer checked it, and no round did


@pytest.mark.parametrize("undo", ["rewind", "revert"])
@virtual
async def test_old_values_that_break_it_come_back_only_by_force_and_it_outlasts_them(undo):
    with World() as world:
        db = (node := await world.start("admin")).db
        await db.put("issues/7", BAD)
        await db.put("issues/7", OPEN)
        await set_schemas(node, {"issues/": ISSUE})
        undoing = getattr(db, undo)
        with pytest.raises(Forbidden, match="issues/7"):
            await undoing(1 + (undo == "revert"))
        assert await contents(db) == {"issues/7": OPEN}
        await undoing(1 + (undo == "revert"), force=True)
        assert await contents(db) == {"issues/7": BAD}
        with pytest.raises(Forbidden):
            await db.put("issues/8", BAD)


def _expression(depth, last_op):
    return {"op": "or", "args": [_expression(depth - 1, last_op)]} if depth else {"op": last_op}


_OPS = [{"properties": {"args": {"items": {"$ref": "#/$defs/e"}}, "op": {"const": op}}} for op in ("and", "or", "not")]


@pytest.mark.parametrize(
    ("choices", "good", "bad"),
    [
        ({"oneOf": _OPS}, _expression(30, "not"), _expression(30, "nto")),
        ({"anyOf": [{"items": {"type": "string"}}, {"type": "null"}]}, ["a"] * 900_000, [1] * 2_000_000),
    ],
    ids=["a tree", "an optional list"],
)
def test_saying_why_a_value_fits_no_choice_does_not_exhaust_the_judge(choices, good, bad):
    program = """if True:
        import json, resource, sys
        from bucketlog.protocol.schemas import Schema
        text, *values = (json.dumps(it).encode() for it in json.load(sys.stdin))
        schema = Schema(text)
        resource.setrlimit(resource.RLIMIT_CPU, (10, 10))
        if sys.platform == "linux":
            resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30))
        print(json.dumps([schema.fault(value) for value in values]))
    """
    schema = {"properties": {"rule": {"$ref": "#/$defs/e"}}, "$defs": {"e": choices}}
    given = json.dumps([schema, {"rule": good}, {"rule": bad}])
    ran = subprocess.run([sys.executable, "-c", program], input=given, text=True, capture_output=True, check=True)
    fits, (field, why) = json.loads(ran.stdout)
    assert (fits, field) == (None, "rule") and next(iter(choices)) in why


@pytest.mark.parametrize(
    ("schema", "value", "field"),
    [
        ({"anyOf": [{"properties": {"a": {}}}], "unevaluatedProperties": False}, {"a": 1, "b": 1}, "b"),
        ({"properties": {"a": {"oneOf": [{}, {}], "allOf": [{}]}}}, {"a": 1}, "a"),
        ({"anyOf": [{"type": "object"}], "properties": {"a": {"$ref": "#/anyOf/0"}}}, {"a": 1}, ""),
        ({"$schema": "http://json-schema.org/draft-04/schema#", "anyOf": [{"type": "string"}]}, 1, ""),
    ],
)
def test_a_value_is_refused_whether_or_not_its_field_can_be_named(schema, value, field):
    assert Schema(json.dumps(schema).encode()).fault(json.dumps(value).encode())[0] == field


@pytest.mark.parametrize("seed", range(20))
def test_the_longest_prefix_decides(seed):
    keys = ["".join(letters) for length in range(5) for letters in product("ab/", repeat=length)]
    refs = {prefix: SchemaRef("f", "h") for prefix in Random(seed).sample(keys[:40], 12)}
    admission = Admissions(msgspec.json.encode(WriteRules(refs)), lambda _: (b"false", 1)).of("", Request())
    for key in keys:
        longest, breach = max(filter(key.startswith, refs), key=len, default=None), admission.admit(key.encode(), b"1")
        assert breach is None if longest is None else f"the schema of {longest!r}" in breach.reason


@virtual
async def test_a_files_record_is_held_to_the_rules_like_any_other():
    with World() as world:
        db, path = (node := await world.start("admin")).db, node.machine.path / "file"
        path.write_text("12345")
        await set_schemas(node, {"small/": {"properties": {"$file": {"properties": {"size": {"maximum": 4}}}}}})
        await db.freeze("frozen/")
        for key, rule in ("small/a", "schema"), ("frozen/a", "freeze"):
            with pytest.raises(Forbidden) as refusal:
                await db.put_file(key, path)
            assert refusal.value.rule == rule
        await db.put_file("other", path)
        assert [*await contents(db)] == ["other"]
