"""An index spares work, and no state of its files changes an answer."""

import asyncio

import pytest
from support.upkeep import ON_REQUEST, bulk_import

from bucketlog.queries import search
from bucketlog.queries.filters import Filter
from bucketlog.queries.indexes import lookup, sidecars
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

INDEX = '[indexes.owners]\nprefix = "k/"\nfields = ["owner", "n"]\n'
RECORDS = {f"k/{n:03}": {"owner": f"team{n % 10}", "n": n} for n in range(100)}
WHERE = [("owner", "==", "team7"), ("n", ">", 60)]
FOUND = ["k/067", "k/077", "k/087", "k/097"]


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


@pytest.fixture
def cache(world):
    """Where a hard link can reach it."""
    return world.machine("cache").path


@pytest.fixture
def built(monkeypatch):
    names, build = [], lookup.build_sidecar
    monkeypatch.setattr(lookup, "build_sidecar", lambda *args: names.append(args[0].path.name) or build(*args))
    return names


async def start(world, cache=None, name="a"):
    node = await world.start(name)
    node.env.cache = cache
    (node.machine.path / "bucketlog.toml").write_text(INDEX)
    if name == "a":
        await bulk_import(node.db, RECORDS)
    return node


async def ask(node, where=WHERE):
    return [record.key async for record in node.db.scan("k/", where=where)]


def files_in(*folders):
    return sorted(path for folder in folders for path in folder.rglob("*.index"))


@virtual
async def test_only_a_question_builds_it_and_then_only_candidates_are_read(world, built, monkeypatch):
    node, tested, matches = await start(world), [], Filter.matches
    await node.db.commit(patch={"k/001": {"owner": "team7", "n": 99}, "k/067": {"n": 0}, "k/002": {"n": 5}})
    assert await ask(node, [("n", "==", 3)]) == ["k/003"] and not built
    assert await ask(node) == ["k/001", *FOUND[1:]]
    monkeypatch.setattr(
        Filter, "matches", lambda self, batch: tested.extend(map(bytes.decode, batch[0])) or matches(self, batch)
    )
    assert await ask(node) == ["k/001", *FOUND[1:]]
    assert tested == ["k/001", *FOUND] and len(built) == len(set(built)) == len(files_in(node.machine.path))


@pytest.mark.parametrize("is_open", [False, True])
@virtual
async def test_a_damaged_missing_or_misplaced_file_is_never_believed(world, built, cache, is_open):
    node = await start(world, cache)
    await ask(node)
    view = await node.db.view()
    [index] = sidecars._opened[view._view.tables.parts[1]]
    other, path = (sidecars._path_of(view._view.tables.parts[at], index) for at in (0, -2))
    good, rebuilt = path.read_bytes(), 0
    flipped = [good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :] for at in range(0, len(good), 7)]
    for bad in [b"", good[:-1], good[:20], other.read_bytes(), *flipped, None]:
        path.write_bytes(bad) if bad is not None else path.unlink()
        built.clear()
        if not is_open:
            sidecars._opened.clear()
        assert await ask(node) == FOUND
        if built:
            rebuilt += 1
            assert path.read_bytes() == (cache / "bucketlog-parts" / path.name).read_bytes() == good
    assert rebuilt > 20


@virtual
async def test_a_neighbour_links_the_same_files(world, built, cache):
    first = await start(world, cache)
    second = await start(world, cache, "b")
    assert await ask(first) == FOUND and built
    built.clear()
    assert await ask(second) == FOUND and not built
    assert {path.stat().st_nlink for path in files_in(second.machine.path)} == {3}


@virtual
async def test_an_erasure_takes_the_files_that_held_the_value(world, cache):
    node, secret = await start(world, cache), "q8Zr4Lx0Vb"

    def holders():
        return [path for path in files_in(node.machine.path, cache) if secret.encode() in path.read_bytes()]

    await bulk_import(node.db, {"k/050": {"owner": f"z{secret}"}})  # last in the index, so it is not compressed
    assert await ask(node) == FOUND and len(holders()) == 2
    await node.db.delete("k/050")
    await node.db.snapshot()
    await node.db.gc(keep_history=0)
    assert not holders()
    assert await ask(node) == FOUND and not holders()


@virtual
async def test_it_hides_no_warning_by_the_types_of_other_records(world, monkeypatch):
    node, tested, matches = await start(world), [], Filter.matches
    monkeypatch.setattr(search, "_MOST_RECORDS_WITHOUT_A_FIELD", 20)
    monkeypatch.setattr(Filter, "matches", lambda self, batch: tested.extend(batch[0]) or matches(self, batch))

    async def warned(prefix, *where):
        tested.clear()
        scan = await node.db.scan(prefix, where=[("owner", "==", "nobody"), *where])
        assert not list(scan)
        return " ".join(scan.warnings)

    await node.db.patch("k/099", {"rare": 2})
    await bulk_import(node.db, {"k/098": {"n": None}})
    for condition in ("n", ">", 1), ("n", "==", None), ("rare", "==", 1):
        assert not await warned("k/", condition) and len(tested) < len(RECORDS) / 2
    assert "has the field 'typo'" in await warned("k/01", ("typo", "==", 1))
    await bulk_import(node.db, {f"k/csv/{n}": {"owner": "ann", "n": str(n)} for n in range(100)})
    assert "always text" in await warned("k/csv/", ("n", ">", 1))
    await node.db.commit(patch={key: {"n": "1"} for key in RECORDS})
    assert "always text" in await warned("k/", ("n", ">", 1))


@pytest.mark.parametrize("trouble", ["full disk", "not TOML", "no fields", "too many candidates"])
@virtual
async def test_the_answer_is_the_same_when_it_cannot_be_used(world, monkeypatch, caplog, trouble):
    node = await start(world)
    if trouble == "full disk":
        node.env.free_bytes = 0
    elif trouble == "too many candidates":
        monkeypatch.setattr(lookup, "_FEW_CANDIDATES", 2)
    else:
        (node.machine.path / "bucketlog.toml").write_text("[" if trouble == "not TOML" else "[indexes.a]")
    assert await ask(node) == await ask(node) == FOUND
    assert caplog.text.count("No index is used") == (trouble in ("not TOML", "no fields"))


@virtual
async def test_it_finds_the_members_of_a_list_and_reads_only_those_records(world, monkeypatch):
    node, tested, matches = await start(world), [], Filter.matches
    await bulk_import(node.db, {"k/a": {"owner": ["x", "y"], "n": 1}, "k/b": {"owner": [*range(999)], "n": 1}})
    assert await ask(node, [("owner", "has", 998)]) == ["k/b"]
    monkeypatch.setattr(Filter, "matches", lambda self, batch: tested.extend(batch[0]) or matches(self, batch))
    assert await ask(node, [("owner", "has", "y"), ("n", "==", 1)]) == ["k/a"]
    assert tested == [b"k/a", b"k/b"]  # a list that long may have any member


@virtual
async def test_a_laptop_indexes_the_prefix_that_it_keeps_and_fetches_nothing_for_that(world, built):
    full = await start(world)
    await full.db.commit(put={f"k/{n}": {"owner": "team7", "n": n} for n in range(100, 900)})
    await full.db.snapshot()
    await (node := world.machine("laptop").new_node()).run(node.join(on_demand=True, keep=["k/0"]))
    await node.run(node.open())
    (node.machine.path / "bucketlog.toml").write_text(INDEX)
    await node.db.commit(patch={"k/001": {"owner": "team7", "n": 99}, "k/067": {"n": 0}})
    outage = world.bucket.inject("outage", "GET", "lineages/")
    assert [record.key async for record in node.db.scan("k/0", where=WHERE)] == ["k/001", *FOUND[1:]] and built
    world.bucket.heal(outage)
    before = files_in(node.machine.path)
    assert (await node.db.scan("k/", where=WHERE)).count() == 804
    await full.db.delete("k/077")
    await full.db.snapshot(full=True)
    await full.db.gc(keep_history=0)
    await asyncio.sleep(300)
    assert [record.key async for record in node.db.scan("k/0", where=WHERE)] == ["k/001", *FOUND[2:]]
    assert before and not set(before) & set(files_in(node.machine.path))
