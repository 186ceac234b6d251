"""`pip install -U` installs nothing unless the version has risen."""

import re
import tomllib
from pathlib import Path

from packaging.version import Version

ROOT = Path(__file__).parents[2]


def test_the_version_is_the_changelogs_newest_and_above_every_earlier_release():
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    newest, *earlier = re.findall(r"^## ([\d.]+)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert version == newest and Version(version) > max(map(Version, earlier))
