"""Transactions' scans and large values cost what they give, counted in records read and bytes held."""

import random
import subprocess
import sys
import tracemalloc

import pytest

import bucketlog
from bucketlog.api.transactions import Transaction
from bucketlog.local.view import LocalView


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        yield db


@pytest.fixture
def rows_read(monkeypatch):
    """By transactions, and by the judging of their scans."""
    count, rows, scan = [0], Transaction._rows, LocalView.scan

    def counted(rows):
        for row in rows:
            count[0] += 1
            yield row

    monkeypatch.setattr(Transaction, "_rows", lambda *args: counted(rows(*args)))
    monkeypatch.setattr(LocalView, "scan", lambda *args: counted(scan(*args)))
    return count


@pytest.mark.parametrize("seed", range(6))
def test_scans_see_the_transactions_own_writes_as_they_were_when_each_began(db, seed):
    chance, keys = random.Random(seed), [f"{group}/{n:02}" for group in "ab" for n in range(30)]
    model = {key: 0 for key in keys if chance.random() < 0.7}
    db.commit(put=model)

    def work(tx):
        unread = []
        for step in range(1, 1500):
            key, reverse, limit = chance.choice(keys), chance.random() < 0.5, chance.choice([None, 0, 1, 1, 2, 7])
            prefix, start = chance.choice(["", "a/", "b/"]), chance.choice([None, None, None, key])
            wanted = sorted((k, v) for k, v in model.items() if k.startswith(prefix) and k >= (start or ""))
            wanted = (wanted[::-1] if reverse else wanted)[:limit]
            unread.append((tx.scan(prefix, start=start, reverse=reverse, limit=limit), wanted))
            if wanted and chance.random() < 0.2:
                tx.delete(wanted[0][0])
                del model[wanted[0][0]]
            if chance.random() < 0.1 + step / 5000:
                tx.put(key, step)
                model[key] = step
        for scan, wanted in unread:
            assert [(record.key, record.value) for record in scan] == wanted
        runs.append(tx)

    runs = []
    db.transact(work)
    assert len(runs) == 1 and {record.key: record.value for record in db.scan()} == model


@pytest.mark.parametrize("reverse", [False, True])
@pytest.mark.parametrize(("rival", "conflicts"), [(1, True), (2, True), (4, True), (5, False), (6, False)])
def test_a_loop_that_pops_conflicts_with_changes_as_far_as_it_got(db, reverse, rival, conflicts):
    key = lambda n: f"q/{9 - n if reverse else n}"  # noqa: E731
    db.commit(put={key(n): 0 for n in (0, 2, 4, 6)})
    runs = []

    def pop_three(tx):
        for _ in range(3):
            tx.delete(next(tx.scan("q/", reverse=reverse, limit=1)).key)
        if not runs:
            db.put(key(rival), 1)
        runs.append(tx)

    db.transact(pop_three)
    assert len(runs) == 1 + conflicts


@pytest.mark.parametrize("reverse", [False, True])
def test_scans_in_a_loop_read_a_few_records_each(db, rows_read, reverse):
    count = 20_000
    db.commit(put={f"q/{n:05}": n for n in range(count)})

    def move_all(tx):
        for _ in range(count):
            [record] = tx.scan("q/", reverse=reverse, limit=1)
            tx.delete(record.key)
            tx.put(f"done/{record.value:05}", True)
            assert len(list(tx.scan(f"done/{record.value:05}"))) == 1

    db.transact(move_all)
    assert rows_read[0] < 6 * count
    assert (db.scan("q/").count(), db.scan("done/").count()) == (0, count)


def test_a_transaction_holds_few_of_the_records_that_it_scans(db, tmp_path):
    count = 100_000
    db.commit(put={f"r/{n:06}": {"n": n} for n in range(count)})

    def total(tx):
        tracemalloc.start()
        try:
            return sum(record.value["n"] for record in tx.scan("r/")), tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    db.close()
    with bucketlog.open(tmp_path, follow=False) as quiet:  # since every thread is traced
        assert quiet.scan().count() == count
        found, peak_bytes = quiet.transact(total).value
    assert found == sum(range(count)) and peak_bytes < 30 * count


WRITER = """import os, bucketlog
with bucketlog.open(".") as db:
    for n in range(200):
        db.put(f"blobs/{n % 50}", os.urandom(2_000_000).hex())
        print(open("/proc/self/status").read().partition("RssAnon:")[2].split()[0])"""


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
def test_a_writer_gives_back_the_memory_of_large_values(url, tmp_path):
    bucketlog.init(url, tmp_path)
    kilobytes = subprocess.check_output([sys.executable, "-c", WRITER], cwd=tmp_path).split()
    assert min(map(int, kilobytes[-40:])) < 400_000
