"""A move of the copy races a claim from another history, with one process stopped at each line in turn."""

import os
import shutil
from contextlib import suppress
from itertools import count

import pytest
from local_model import START, Log, Machine, empty_copy, run_stopping_at
from msgspec.structs import replace

from bucketlog import DiskError, Diverged
from bucketlog.local import claims, copy, owed, state_file, switching, thin
from bucketlog.local.copy import Confirmation, LocalCopy
from bucketlog.local.tail import Rounds
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.index import Index, SnapshotRef
from bucketlog.protocol.records import Changes
from bucketlog.protocol.sections import MARK_BYTES


def history(seed, rounds):
    log = Log(seed)
    for _ in range(rounds):
        log.commit({b"k": b"%d" % seed})
    return log


KEPT, LOST = history(1, 2), history(2, 2)


@pytest.fixture
def once_narrow(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    state = (local := empty_copy(tmp_path / "once narrow")).files.state()
    local.files.database.swap(state, replace(state, keep=(b"k",), has_thin=True))
    local.files.thin.writable()
    return local.folder


def append(local, log=KEPT):
    with suppress(Diverged):
        local.append(log.frames, {}, None)


def switch(local):
    built = replace(local.files.state(), position=KEPT.position, base=KEPT.position)
    with suppress(claims.Unproved, Diverged):
        switching.switch_to(local, built, Rounds(), None, [START], repair=False)


def owe(local):
    return local.owe(LOST.position.round, LOST.position.chain)


def show_thin(local):
    at = LOST.position
    marks = b"".join(each.chain[:MARK_BYTES] for each in (START, *LOST.frames))
    header = Head(at, CombinerInfo(), [], Index([], [SnapshotRef("", START, 0)], [], 0, 0)).header()
    with suppress(Diverged):
        local.append_thin(thin.Stretch(at, marks, thin.Reach(()), Changes()), header, Confirmation(at, "", 0.0), [])
    return local.files.thin.after(local.files.thin.contents(), START.store_id, 0, START.chain) is not None


def show_whole(local):
    """Short of the mover's goal, since two rounds of one number are compared in any case."""
    append(local, lost := history(2, 1))
    return local.has_reached(lost.position)


@pytest.mark.parametrize("claim", [owe, show_thin, show_whole])
@pytest.mark.parametrize("move", [append, switch])
@pytest.mark.parametrize("stopped", ["the mover", "the claimant"])
def test_of_a_move_and_a_claim_of_another_history_only_one_counts(tmp_path, once_narrow, stopped, move, claim):
    def race(folder, module, line):
        shutil.copytree(once_narrow, folder, ignore=shutil.ignore_patterns("shelves"))
        mover, claimant, counted = LocalCopy(folder, Machine()), LocalCopy(folder, Machine()), []
        steps = [lambda: move(mover), lambda: counted.append(claim(claimant))]
        if run_stopping_at(module, line, *(steps if stopped == "the mover" else reversed(steps))):
            return counted[0], mover.files.state().position == KEPT.position

    outcomes = set()
    for module in claims, copy, owed, state_file, switching, thin:
        for line in count():
            if not (outcome := race(tmp_path / f"{module.__name__}-{line}", module, line)):
                break
            assert outcome != (True, True), f"stopped after {line} lines of {module.__name__}"
            outcomes.add(outcome)
    assert outcomes >= {(True, False), (False, True)}


def test_an_append_that_finds_the_disk_full_holds_back_no_claim(tmp_path):
    (local := empty_copy(tmp_path)).env.writes_left = 0
    with pytest.raises(DiskError):
        local.append(KEPT.frames, {}, None)
    assert local.owe(1, KEPT.frames[0].chain)


def test_a_round_is_not_owed_while_moves_in_two_histories_are_bound_for_it(tmp_path):
    state = (local := empty_copy(tmp_path)).files.state()
    local.claims.set_out(state, LOST.position)
    assert not local.claims.may_be_passed(LOST.position.round, LOST.position.chain)
    LocalCopy(tmp_path, Machine()).claims.set_out(state, KEPT.position)
    assert not owe(local)
