"""A join is not failed by another that overtakes it in the same folder."""

import threading

import pytest

import bucketlog
from bucketlog.local.copy import LocalCopy
from bucketlog.local.owed import OwedRound


@pytest.mark.parametrize("step", ["has_files", "status"])
def test_one_that_finishes_while_this_looks_at_the_folder(url, tmp_path, monkeypatch, step):
    bucketlog.init(url, tmp_path / "first")
    look = getattr(LocalCopy, step)

    def overtaken(copy):
        found = look(copy)
        monkeypatch.setattr(LocalCopy, step, look)
        (other := threading.Thread(target=bucketlog.join, args=(url, tmp_path / "a"))).start()
        other.join()
        return found

    monkeypatch.setattr(LocalCopy, step, overtaken)
    assert bucketlog.join(url, tmp_path / "a").commit == 0


def test_one_that_clears_the_owed_round_first(tmp_path, monkeypatch):
    this, other = OwedRound(tmp_path), OwedRound(tmp_path)
    other.restart()

    def overtaken():
        monkeypatch.delattr(this, "_noted")
        noted = this._noted()
        other.restart()
        return noted

    this._noted = overtaken
    this.restart()
    assert this.highest().round == 0
