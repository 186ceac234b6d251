"""The known issues, the journal's open bugs and the tests in this folder name the same bugs."""

import re
from collections import Counter
from pathlib import Path

from support.manual import ROOT, text_of

ID = r"[a-z]+-\d+"
ENTRIES = [path.read_text() for path in ROOT.glob("journal/bugs/*-*.md")]


def id_of(entry):
    return re.match(rf"# ({ID})", entry)[1]


def open_entries():
    return [entry for entry in ENTRIES if re.search(r"^State: (open|partly fixed)", entry, re.MULTILINE)]


def test_each_bug_has_one_entry_in_the_journal():
    assert [id for id, count in Counter(map(id_of, ENTRIES)).items() if count > 1] == []


def test_the_journals_index_links_to_each_entry_once():
    linked = re.findall(rf"^\| \[{ID}\]\((.*?)\)", text_of("journal/bugs/README.md"), re.MULTILINE)
    assert sorted(linked) == sorted(path.name for path in ROOT.glob("journal/bugs/*-*.md"))


def test_the_manual_lists_the_open_bugs():
    rows = re.findall(rf"^\| ({ID}(?:, {ID})*) \|", text_of("docs/known-issues.md"), re.MULTILINE)
    listed = [id for row in rows for id in row.split(", ")]
    assert sorted(listed) == sorted(map(id_of, open_entries()))


def test_each_open_bug_has_a_marked_test_or_says_why_not():
    tests = "".join(path.read_text() for path in Path(__file__).parent.glob("*.py"))
    marked = set(re.findall(rf'@open_bug\("({ID})"', tests))
    assert marked == {id_of(entry) for entry in open_entries() if "Test: none" not in entry}
