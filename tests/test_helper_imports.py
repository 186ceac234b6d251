"""Tests import helpers, and never each other. Helpers that several folders use are in `support/`."""

import ast
from pathlib import Path

TESTS = Path(__file__).parent
# Old releases run this script to make their fixtures, so it stays beside those.
USED_FROM_ANYWHERE = {TESTS / "compatibility/write_places.py"}
# It shows that other tests fail once a bug is planted, so those are its subject.
TESTS_OF_TESTS = {TESTS / "mirror/test_mirror_plants.py"}


def imported_names(file):
    for node in ast.walk(ast.parse(file.read_text(encoding="utf-8"))):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield from (node.module, *(f"{node.module}.{alias.name}" for alias in node.names))


def misplaced_imports(file):
    for name in imported_names(file):
        for folder in {TESTS, file.parent}:
            imported = folder / f"{name.replace('.', '/')}.py"
            is_helper = not imported.name.startswith(("test_", "conftest"))
            is_in_reach = imported.parent in (file.parent, TESTS / "support") or imported in USED_FROM_ANYWHERE
            if imported.exists() and not (is_helper and is_in_reach):
                yield f"{file.relative_to(TESTS)} imports {name}"


def test_a_test_imports_only_helpers_from_its_own_folder_or_from_support():
    files = sorted(set(TESTS.rglob("*.py")) - TESTS_OF_TESTS)
    assert [found for file in files for found in misplaced_imports(file)] == []
