"""Reads the README and the pages under docs/."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
PAGES = sorted(path.relative_to(ROOT).as_posix() for path in [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])
LAB_PAGES = sorted(path.relative_to(ROOT).as_posix() for path in ROOT.glob("src/bucketlog_lab/**/README.md"))

_FENCE = re.compile(r"^```(\w*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)


def text_of(page):
    return (ROOT / page).read_text()


def prose_of(page):
    return _FENCE.sub("", text_of(page))


def blocks_of(page):
    """Each fenced block's language and text."""
    return _FENCE.findall(text_of(page))
