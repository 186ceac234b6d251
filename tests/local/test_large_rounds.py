"""Reads of rounds that have a filter, of which only one change is decoded at first."""

from random import Random

import pytest

from bucketlog.local.tail import Rounds, with_rounds
from bucketlog.protocol import frames
from bucketlog.protocol.position import genesis

START = genesis(b"s" * 16, b"l" * 8, 100.0)


def large_rounds(random, count, keys):
    at = START
    for number in range(count):
        draft = frames.Draft(START.lineage, number + 1, bytes(16))
        changed = [b"k%05d" % random.randrange(keys) for _ in range(random.choice([3, 129, 400]))]
        values = [random.choice([None, b"%d" % random.getrandbits(30)]) for _ in changed]
        draft.changes.extend(changed, values, [draft.commit] * len(changed))
        yield (frame := draft.frame(at, 101.0)), draft.changes
        at = frame.position(START.store_id)


@pytest.mark.parametrize("is_ever_indexed", [False, True])
def test_each_view_finds_the_last_change_up_to_its_own_round(is_ever_indexed):
    random, layers, records, views = Random(0), [], {}, []
    for frame, changes in large_rounds(random, 30, keys=1500):
        layers = with_rounds(layers, Rounds([frame]))
        layers[-1].spent -= 0 if is_ever_indexed else 10**9
        records = records | {key: changes.last_of(key) for key in changes.keys}
        views.append((layers, records))
        for stack, expected in random.choices(views, k=3):
            for key in (b"k%05d" % random.randrange(1600) for _ in range(20)):
                assert next(filter(None, (layer.find(key) for layer in reversed(stack))), None) == expected.get(key)


def test_an_absent_key_expands_few_rounds(monkeypatch):
    [layer] = with_rounds([], Rounds([frame for frame, _ in large_rounds(Random(0), 150, keys=99_999)]))
    expanded, expand = [], frames.expand
    monkeypatch.setattr(frames, "expand", lambda data, **how: expanded.append(data) or expand(data, **how))
    assert layer.find(b"absent") is None and len(expanded) < 25
