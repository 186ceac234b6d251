"""Changes that are judged at their place in the order, and the judging ahead of large requests."""

import json
import math
import sys
from decimal import Decimal

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from support.proposals import INDEX, START, Records, proposed

from bucketlog.protocol import conditions
from bucketlog.protocol.budget import Budget, Cost
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.forejudge import Findings, Forejudgement, forejudge, without_terms
from bucketlog.protocol.frames import Verdict, attachment_payload, encode_attachment, inline_writes
from bucketlog.protocol.json_text import merge_patch
from bucketlog.protocol.judge import Judge, RecentRounds, derive, patched
from bucketlog.protocol.proposals import RangeCheck, Request
from bucketlog.protocol.records import END, MAX_VALUE_BYTES, Writes
from bucketlog.tuning import Tuning
from bucketlog.writer.call.verdicts import with_effects

ATTACHMENT = f"lineages/{0:016}/attachments/{0:015}-{0:016}"


def judged(before, *requests, **options):
    """Each one's verdict and the key that refused it, and the values afterwards."""
    state = Records({key.encode(): (json.dumps(value).encode(), 1) for key, value in before.items()})
    proposals = [proposed(build_request(**request), n) for n, request in enumerate(requests)]
    draft, _ = Judge(state, state.position(1), **options).build(proposals, RecentRounds(START), INDEX, {})
    after = state.after(*msgspec.structs.astuple(draft.changes))
    assert draft.digest == after.position(0).digest
    verdicts = [
        (verdict, note.key) if verdict else None for verdict, note in zip(draft.verdicts, draft.notes, strict=True)
    ]
    return verdicts, {key.decode(): json.loads(value) for key, (value, _) in after.items()}


@pytest.mark.parametrize(
    ("target", "patch", "result"),
    [
        ('{"a":"b"}', '{"a":"c"}', '{"a":"c"}'),
        ('{"a":"b","b":"c"}', '{"a":null}', '{"b":"c"}'),
        ('{"a":["b"]}', '{"a":"c"}', '{"a":"c"}'),
        ('{"a":{"b":"c"}}', '{"a":{"b":"d","c":null}}', '{"a":{"b":"d"}}'),
        ('{"a":[{"b":"c"}]}', '{"a":[1]}', '{"a":[1]}'),
        ('{"a":"b"}', '["c"]', '["c"]'),
        ('{"a":"foo"}', "null", "null"),
        ('{"e":null}', '{"a":1}', '{"e":null,"a":1}'),
        ("[1,2]", '{"a":"b","c":null}', '{"a":"b"}'),
        ("{}", '{"a":{"bb":{"ccc":null}}}', '{"a":{"bb":{}}}'),
        (
            '{"n":12345678901234567890.12}',
            '{"m":0.10000000000000000001}',
            '{"n":12345678901234567890.12,"m":0.10000000000000000001}',
        ),
    ],
)
def test_a_patch_follows_rfc_7386_and_keeps_every_digit(target, patch, result):
    assert merge_patch(target.encode(), patch.encode()).decode() == result


def test_patches_in_one_round_build_on_one_another():
    patches = {"patch": {"k": {"b": 2}, "new": {"x": 1}}}, {"patch": {"k": {"a": None, "c": 3}}}
    assert judged({"k": {"a": 1}}, *patches) == ([None, None], {"k": {"b": 2, "c": 3}, "new": {"x": 1}})


def test_a_patch_may_not_grow_a_value_past_the_limit():
    half = "x" * (MAX_VALUE_BYTES // 2)
    assert judged({"k": {"a": half}}, {"patch": {"k": {"b": half}}})[0] == [(Verdict.CONFLICT, b"k")]


def test_an_account_is_never_overdrawn_within_one_round():
    transfer = {"add": {"a": -4, "b": 4}, "at_least": {"a": 0}}
    assert judged({"a": 8}, transfer, transfer, transfer) == ([None, None, (Verdict.CONFLICT, b"a")], {"a": 0, "b": 8})


@pytest.mark.parametrize(
    ("request_", "refusal"),
    [
        ({"at_most": {"n": 5}, "put": {"x": 1}}, None),
        ({"at_most": {"n": Decimal("4.99999999999999999999")}, "put": {"x": 1}}, (Verdict.CONFLICT, b"n")),
        ({"at_most": {"n": 5}, "put": {"n": 6}}, (Verdict.CONFLICT, b"n")),
        ({"at_least": {"n": 1}, "delete": ["n"]}, (Verdict.CONFLICT, b"n")),
        ({"at_least": {"n": 1}, "delete_prefix": ["n"]}, (Verdict.CONFLICT, b"n")),
        ({"at_least": {"absent": 0}, "at_most": {"absent": 0}}, None),
        ({"at_least": {"text": 0}}, (Verdict.NOT_A_NUMBER, b"text")),
        ({"at_least": {"flag": 0}}, (Verdict.NOT_A_NUMBER, b"flag")),
    ],
)
def test_a_bound_is_on_the_value_after_the_changes(request_, refusal):
    assert judged({"n": 5, "text": "5", "flag": True}, request_)[0] == [refusal]


def test_a_prefix_is_deleted_as_it_stands_at_that_place_and_before_the_commits_own_writes():
    requests = (
        {"put": {"p/new": 1}},
        {"delete_prefix": ["p/", "p/n"], "put": {"p/kept": 2}, "add": {"p/n": 1}},
        {"put": {"p/later": 3}},
    )
    assert judged({"p/old": 1, "p/n": 9, "p": 0}, *requests)[1] == {"p": 0, "p/kept": 2, "p/n": 1, "p/later": 3}


def test_of_two_claims_in_one_round_the_first_wins():
    claims = ({"patch": {"k": {"by": name}}, "where": {"k": [("by", "missing")]}} for name in "ab")
    assert judged({"k": {"by": None}}, *claims) == ([None, (Verdict.UNMET, b"k")], {"k": {"by": "a"}})


@pytest.mark.parametrize(
    ("request_", "is_met"),
    [
        ({"exists": ["null"]}, True),
        ({"exists": ["absent"], "put": {"absent": 1}}, False),
        ({"where": {"absent": [("a", "missing"), (".", "missing")]}}, True),
        ({"where": {"absent": [("a", "!=", 1)]}}, False),
        ({"where": {"k": [("a.b", "has", 1.0), ("t", "~", "STRASSE")]}, "delete_prefix": ["k"]}, True),
        ({"where": {"k": [("a.b", "has", True)]}}, False),
        ({"where": {"k": [("t", "in", [])]}}, False),
    ],
)
def test_a_condition_is_on_the_value_before_the_changes(request_, is_met):
    (verdict,), _ = judged({"null": None, "k": {"a": {"b": [1]}, "t": "die Straße"}}, request_)
    assert (verdict and verdict[0]) == (None if is_met else Verdict.UNMET)


@pytest.mark.parametrize(
    ("target", "edits", "result"),
    [
        ('{"l":["a"]}', {"append": {"l": ["b", "a", "b"]}}, '{"l":["a","b"]}'),
        ('{"l":[1.0,true,1,2]}', {"remove": {"l": 1}}, '{"l":[true,2]}'),
        ('{"l":[1,2]}', {"remove": {"l": 1}, "append": {"l": 1}}, '{"l":[2,1]}'),
        (
            '{"l":[{"a":1,"b":2},[1]]}',
            {"append": {"l": [{"b": 2, "a": 1}]}, "remove": {"l": [[1]]}},
            '{"l":[{"a":1,"b":2}]}',
        ),
        ('{"n":1.10,"l":[1e400]}', {"append": {"l": None}}, '{"n":1.10,"l":[1e400,null]}'),
        ('{"l":5}', {"patch": {"l": None, "x": 1}, "append": {"l": 1}}, '{"x":1,"l":[1]}'),
        ("null", {"append": {"a.b": 1, "a.c": 2}}, '{"a":{"b":[1],"c":[2]}}'),
        ('{"a.b":[],"a":{"b":[]}}', {"append": {"a.b": 1}}, '{"a.b":[1],"a":{"b":[]}}'),
        ('{"l":null}', {"remove": {"l": 1, "a.b": 1}}, '{"l":null}'),
        ("[1]", {"append": {".": 2}}, "[1,2]"),
        ("null", {"remove": {".": 2}}, "[]"),
        ("null", {"remove": {"l": 2}}, "{}"),
        ('{"l":"bug"}', {"append": {"l": 1}}, None),
        ('{"l":{}}', {"remove": {"l": 1}}, None),
        ("5", {"append": {"l": 1}}, None),
        ("{}", {"append": {"a.b": 1, "a": 1}}, None),
        ("{}", {"append": {"a": 1, "a.b": 1}}, None),
    ],
)
def test_edits_of_lists(target, edits, result):
    ((_, patch),) = build_request(**{name: {"k": it} for name, it in edits.items()}).patches
    assert patched(target.encode(), patch) == (result and result.encode())


@pytest.mark.parametrize("term", [{"append": {"k": {"l": 1}}}, {"where": {"k": [("l", "has", "x")]}}])
def test_a_term_that_would_decode_a_long_list_is_sent_back_before_it_does(term, monkeypatch):
    monkeypatch.setattr(conditions, "_spelling", None)
    assert judged({"k": {"l": [[]] * 100_000}}, term, budget=Budget.of(Tuning()))[0] == [(Verdict.TOO_COSTLY, None)]


def test_numbers_whose_hashes_collide_have_labels_whose_hashes_do_not():
    colliding = [number * sys.hash_info.modulus for number in range(1000)]
    assert len(set(map(hash, conditions.labels_of([*colliding, *([it] for it in colliding)])))) == 2000


@pytest.mark.parametrize("operand", [b"[", b"[]", b'["a","no",1]', b"[1,2,3]", b'[{},{"l":1},[]]', b"[" * 5000, b"7"])
def test_a_malformed_term_is_refused(operand):
    assert built(None, (b"", Request(conditions=[(b"k", operand)]))) == ([Verdict.MALFORMED], [])
    assert operand == b"7" or built(None, (b"", Request(patches=[(b"k", operand)]))) == ([Verdict.MALFORMED], [])


def reads(most):
    return Budget(write=Cost(most, math.inf))


def test_a_prefix_with_many_records_is_sent_back_to_be_judged_ahead():
    before = {"p1": 1, "p2": 2, "p3": 3}
    assert judged(before, {"delete_prefix": ["p"]}, budget=reads(9)) == ([(Verdict.TOO_COSTLY, None)], before)
    assert judged(before, {"delete_prefix": ["p"]}, budget=reads(10)) == ([None], {})


KEYS = st.sampled_from([b"a", b"b", b"c", b"d", b"p/1", b"p/2", b"p/3", b"p/4"])
VALUES = st.sampled_from([b"1", b"2", b"-3", b'{"x":1}', b'{"l":[1,2]}', None])
CONDITIONS = st.lists(st.sampled_from([("x", "==", 1), ("x", "missing"), ("l", "has", 2), (".", ">", 0)]), max_size=2)
CHANGES = st.dictionaries(KEYS, VALUES, max_size=6)
ROUTES = ["attached", "inline", "plain"]
BOUNDS = st.dictionaries(KEYS, st.sampled_from([b"-5", b"0", b"2", b"9"]), max_size=1)


@st.composite
def requests(draw):
    operations = draw(st.dictionaries(KEYS.map(bytes.decode), st.sampled_from(["put", "delete", "add", "patch"])))
    keys = {name: [key for key in operations if operations[key] == name] for name in ("put", "delete", "add", "patch")}
    request = build_request(
        dict.fromkeys(keys["put"], 7),
        keys["delete"],
        draw(st.dictionaries(KEYS.map(bytes.decode), st.sampled_from([0, 1, 2, 3]), max_size=1)),
        dict.fromkeys(keys["add"], 1),
        patch={key: {"y": 2} for key in keys["patch"]},
        delete_prefix=draw(st.sampled_from([[], ["p/"]])),
        append={key: {draw(st.sampled_from("lllx")): 3} for key in keys["patch"] if draw(st.booleans())},
        remove={key: {"l": 2} for key in keys["patch"] if draw(st.booleans())},
        where=draw(st.dictionaries(KEYS.map(bytes.decode), CONDITIONS, max_size=1)),
        exists=draw(st.sampled_from([[], [], [], ["a"], ["p/1"]])),
    )
    return replace(request, at_least=list(draw(BOUNDS).items()), at_most=list(draw(BOUNDS).items()))


def posted(request, state, attachment=""):
    """As a combiner has it: the request, its attachment's writes in another order, and its judgement."""
    named = {*request.writes.keys, *dict(request.adds + request.patches)}
    doomed = [key for key in state if key.startswith(tuple(request.prefixes)) and key not in named]
    attached = Writes()
    if attachment:
        attached, request = request.writes, replace(request, writes=Writes(), attachment=attachment)
    findings = forejudge(request, attached, doomed, state, lambda keys: list(map(state.get, keys)), state.position(1))
    uploaded = Writes(doomed + attached.keys, [None] * len(doomed) + attached.values)
    request = without_terms(request)
    return request, uploaded, Forejudgement(request, uploaded, Findings.decode(findings.encode()))


@settings(max_examples=3000, deadline=None, derandomize=True)
@given(CHANGES, CHANGES, st.lists(st.tuples(requests(), st.sampled_from(ROUTES)), min_size=1, max_size=3))
def test_judging_ahead_gives_what_judging_in_the_round_would(first, meanwhile, sharing_a_round):
    early = Records().after(first, first.values(), [1] * len(first))
    late = early.after(meanwhile, meanwhile.values(), [2] * len(meanwhile))
    at, proposals = late.position(2), [proposed(request, n) for n, (request, _) in enumerate(sharing_a_round)]
    plain, _ = Judge(late, at).build(proposals, RecentRounds(START), INDEX, {})

    remainders, payloads = {}, {}
    for n, (request, route) in enumerate(sharing_a_round):
        if route != "plain":
            key = f"{ATTACHMENT[:-1]}{n}" if route == "attached" or request.prefixes else ""
            sent, uploaded, judgement = posted(request, early, key)
            judgement.note_changes(meanwhile)
            proposals[n] = proposed(sent, n)
            remainders[proposals[n].id] = judgement.remainder
            payloads[key] = attachment_payload(at.store_id, encode_attachment(uploaded, at))
    ahead, _ = Judge(late, at, forejudged=remainders).build(proposals, RecentRounds(START), INDEX, {})

    def effects(draft):
        frame = draft.frame(at, 0.0)
        changes = frame.changes(payloads)
        decisions = [
            (frame.decision_on(id), request) for id, (request, _) in zip(draft.ids, sharing_a_round, strict=True)
        ]
        told = [
            not each.verdict and with_effects(each, it, inline_writes(frame, each.commit)) for each, it in decisions
        ]
        assert len(set(zip(changes.keys, changes.versions, strict=True))) == len(changes.keys) == frame.change_count
        return draft.digest, late.after(*msgspec.structs.astuple(changes)), told

    def unmet(draft):
        return [note.key if it is Verdict.UNMET else None for it, note in zip(draft.verdicts, draft.notes, strict=True)]

    assert effects(ahead) == effects(plain) and unmet(ahead) == unmet(plain)


@pytest.mark.parametrize(("count", "changed", "verdict"), [(2, b"q", 0), (2, b"p/3", 2), (2, b"p/1", 2), (3, b"q", 2)])
def test_a_scanned_range_that_was_judged_ahead_conflicts_with_any_later_change_in_it(count, changed, verdict):
    early = Records({b"p/1": (b"1", 1), b"p/2": (b"1", 1)})
    late = early.after([changed], [b"2"], [2])
    request = replace(build_request({"k": 1}), ranges=[RangeCheck(b"p/", b"p0", count, 1)])
    request, _, judgement = posted(request, early)
    judgement.note_changes([changed])
    judge = Judge(late, late.position(2), forejudged={proposed(request).id: judgement.remainder})
    draft, _ = judge.build([proposed(request)], RecentRounds(START), INDEX, {})
    assert (draft.verdicts, draft.notes[0].key) == ([verdict], b"p/" if verdict else None)


def test_a_prefix_takes_no_other_key_of_its_round():
    earlier = {"put": {"q": 1, "p/both": 2}, "delete": ["p/gone"]}
    outcome = judged({"p/both": 1, "p/gone": 1}, earlier, {"delete_prefix": ["p/"]})
    assert outcome == ([None, None], {"q": 1})


def test_a_commit_adds_to_nothing_under_any_of_its_prefixes_and_to_the_old_value_elsewhere():
    before = dict.fromkeys(["a/1", "a/b/1", "a/c", "m", "z/1"], 10)
    request = Request(adds=[(key.encode(), b"1") for key in before], prefixes=[b"z/", b"a/b/", b"a/"])
    derived, failures = derive(request, lambda key: b"10", {})
    assert (derived, failures) == ({key.encode(): b"1" for key in before} | {b"m": b"11"}, [])


def test_a_put_outlives_its_own_commits_deletion_of_the_prefix_over_it():
    assert judged({"p/1": 1, "p/2": 1}, {"put": {"p/1": 2}, "delete_prefix": ["p/"]}) == ([None], {"p/1": 2})


def built(budget, *writes):
    """The verdicts on these writers' writes, and the places of those that were put off."""
    proposals = [replace(proposed(request, n), writer=writer) for n, (writer, request) in enumerate(writes)]
    judge = Judge(state := Records(), state.position(0), budget)
    draft, _ = judge.build(proposals, RecentRounds(START), INDEX, {})
    assert draft.digest == state.after(*msgspec.structs.astuple(draft.changes)).position(0).digest
    return list(draft.verdicts), [proposals.index(proposal) for proposal in judge.put_off]


@pytest.mark.parametrize("writes", [Writes([b"k"], [b""]), Writes([b"k", END], [b"1", b"1"])])
def test_a_record_that_no_copy_could_hold_is_refused(writes):
    assert built(None, (b"", Request(writes))) == ([Verdict.MALFORMED], [])


def test_a_key_that_a_commit_writes_twice_counts_once_in_the_digest():
    assert built(None, (b"", Request(Writes([b"k", b"k"], [b"1", b"2"])))) == ([Verdict.COMMITTED], [])


@pytest.mark.parametrize(
    ("cost", "put_off"),
    [
        (lambda keys: Cost(math.inf, 3 * keys), [1, 2, 6]),
        (lambda keys: Cost(keys, math.inf), [1, 2, 4, 5, 6]),  # reads count even if they come to nothing
    ],
)
def test_the_second_half_of_a_round_is_for_cheap_writes_and_keeps_each_writers_order(cost, put_off):
    sizes = (b"a", 5), (b"a", 3), (b"a", 1), (b"b", 2), (b"c", 2), (b"d", 1), (b"e", 1)
    writes = [
        (writer, Request(Writes([b"%d%d" % (n, key) for key in range(keys)], [b"1"] * keys)))
        for n, (writer, keys) in enumerate(sizes)
    ]
    assert built(Budget(cost(10), cost(8), cost(2)), *writes) == ([Verdict.COMMITTED] * (7 - len(put_off)), put_off)


def test_a_commit_counts_the_records_under_its_prefix_that_it_also_names():
    state = Records({b"t/%d" % number: (b"1", 1) for number in range(10)})
    request = build_request({"t/0": 2, "t/new": 2}, ["t/1", "t/absent"], add={"t/2": 1}, delete_prefix=["t/", "t/0"])
    draft, _ = Judge(state, state.position(1)).build([proposed(request)], RecentRounds(START), INDEX, {})
    frame = draft.frame(state.position(1), 0.0)
    assert with_effects(frame.decision_on(draft.ids[0]), request, inline_writes(frame, 2)).deleted == 10


def test_each_of_two_expectations_of_one_key_holds_when_judged_ahead():
    state = Records({b"k": (b"1", 1)})
    request, _, judgement = posted(replace(build_request({"k": 2}), expect=[(b"k", 7), (b"k", 1)]), state)
    judge = Judge(state, state.position(1), forejudged={proposed(request).id: judgement.remainder})
    assert judge.build([proposed(request)], RecentRounds(START), INDEX, {})[0].verdicts == [Verdict.CONFLICT]
