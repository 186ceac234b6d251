"""What the manual names exists, and what is public is in the manual."""

import inspect
import re

import pytest
from support.manual import LAB_PAGES, PAGES, ROOT, prose_of, text_of

import bucketlog
from bucketlog import aio
from bucketlog.api.jobs import AsyncJobLedger
from bucketlog.api.runners import AsyncQueues, AsyncRunners
from bucketlog.api.schedules import AsyncScheduleBook

REFERENCE = text_of("docs/python.md")
EXPORTS = {name: getattr(bucketlog, name) for name in bucketlog.__all__ if name != "aio"}
ERRORS = {name: kind for name, kind in EXPORTS.items() if inspect.isclass(kind) and issubclass(kind, bucketlog.Error)}
TYPES = [name for name, kind in EXPORTS.items() if inspect.isclass(kind) and name not in (*ERRORS, "Database")]
FOR_SIMULATIONS = {"environment", "bucket"}


def public(owner):
    return [name for name in dir(owner) if not name.startswith("_")]


def anchors_of(page):
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def parameters_of(function):
    parameters = inspect.signature(function).parameters
    unlisted = {"timeout", *FOR_SIMULATIONS} if parameters.keys() >= FOR_SIMULATIONS else {"self"}
    return {name: parameter.default for name, parameter in parameters.items() if name not in unlisted}


@pytest.mark.parametrize("page", PAGES + LAB_PAGES)
def test_links_lead_somewhere(page):
    broken = []
    for link in re.findall(r"\]\((?!https?://)([^)]+)\)", prose_of(page)):
        path, _, anchor = link.partition("#")
        target = (ROOT / page).parent / path if path else ROOT / page
        if not target.exists() or (anchor and anchor not in anchors_of(target)):
            broken.append(link)
    assert broken == []


def test_the_readme_lists_every_page():
    assert [page for page in PAGES if page != "README.md" and f"]({page})" not in text_of("README.md")] == []


def test_cited_tests_exist():
    defined = {name for path in ROOT.glob("tests/**/*.py") for name in re.findall(r"def (test_\w+)", path.read_text())}
    pages = [*PAGES, "journal/promises-and-tests.md"]
    cited = {name for page in pages for name in re.findall(r"`(test_\w+)`", text_of(page))}
    assert cited and cited - defined == set()


def test_every_public_name_is_in_the_reference():
    assert [name for name in [*EXPORTS, *aio.__all__] if not re.search(rf"`{name}[`(]", REFERENCE)] == []
    members = {*public(bucketlog.Database), *public(aio.Database)}
    assert [name for name in members if not re.search(rf"`db\.{name}\b", REFERENCE)] == []


@pytest.mark.parametrize("name", TYPES)
def test_every_member_of_a_public_type_is_in_its_row(name):
    (row,) = re.findall(rf"^\| `{name}` \|.*", REFERENCE, re.MULTILINE)
    members = [member for member in public(EXPORTS[name]) if member != "of"]  # the product's own constructor
    for builtin in float, list:
        if issubclass(EXPORTS[name], builtin):
            members = [member for member in members if not hasattr(builtin, member)]  # Python's own manual has those
    assert [member for member in members if not re.search(rf"`{member}[`(]", row)] == []


def test_signatures_match_the_code():
    owners = {"": aio, "db.": aio.Database, "db.jobs.": AsyncJobLedger, "db.schedules.": AsyncScheduleBook}
    owners |= {"db.runners.": AsyncRunners, "db.queues.": AsyncQueues}
    for prefix, owner in owners.items():
        for name in public(owner):
            if inspect.isfunction(function := getattr(owner, name)):
                shown = re.search(rf"`{re.escape(prefix + name)}\((.*?)\)`", REFERENCE)
                assert shown, f"{prefix}{name} has no signature in the reference"
                actual, documented = parameters_of(function), parameters_of(eval(f"lambda {shown[1]}: 0"))
                assert documented == actual, prefix + name


@pytest.mark.parametrize("name", ERRORS)
def test_operators_are_told_of_each_error_under_its_exit_code(name):
    assert f"| {ERRORS[name].exit_code} | `{name}` |" in text_of("docs/operations.md")
