"""A failed import costs an attempt only if it may have done some of the job's work."""

import importlib
import sys

import pytest

from bucketlog.jobs.runner.loading import Imports

SEND = "def send(*_):\n    open('sent', 'a').close()\n"


@pytest.fixture
def may_have_worked(tmp_path, monkeypatch):
    def load(text, **others):
        (tmp_path / "mailing").mkdir()
        for name, source in {"main": f"{text}\nimport nowhere\nopen('sent', 'a').close()", **others}.items():
            (tmp_path / "mailing" / f"{name}.py").write_text(source)
        monkeypatch.syspath_prepend(tmp_path)
        with pytest.raises(ImportError) as failure, (imports := Imports("mailing.main")).noting():
            importlib.import_module("mailing.main")
        return imports.may_have_worked(failure.value)

    monkeypatch.chdir(tmp_path)
    yield load
    for name in [name for name in sys.modules if name.startswith("mailing")]:
        del sys.modules[name]


@pytest.mark.parametrize(
    "text",
    [
        "'Sends mail.'\nfrom __future__ import annotations\nimport json, os.path, msgspec.toml",
        SEND + "if __name__ == '__main__':\n    send()",
        "import logging\nlog = logging.getLogger(__name__)\nlog.setLevel(logging.INFO)",
        "import sys\nfrom pathlib import Path\nTOP = Path(__file__).resolve().parent\nsys.path.append(str(TOP / 'x'))",
        "import os, re\nLIMIT: int = int(os.environ.get('LIMIT', 3))\nWORD = re.compile('a')",
        "from dataclasses import dataclass\n@dataclass(frozen=True)\nclass Mail:\n    to: list[str] | None = None",
        "from . import helper",
    ],
)
def test_imports_definitions_and_set_up_are_no_work(may_have_worked, tmp_path, text):
    assert not may_have_worked(text, helper=SEND) and not (tmp_path / "sent").exists()


@pytest.mark.parametrize(
    "text",
    [
        SEND + "send()",
        SEND + "sent = send()",
        SEND + "@send\ndef main(): pass",
        SEND + "def main(sent=send()): pass",
        SEND + "class Mail:\n    sent = send()",
        SEND + "if not send():\n    pass",
        SEND + "for _ in 1, 2:\n    send()",
        SEND + "sorted([1], key=send)",
        SEND + "str = send\nstr()",
        SEND + "ways = [send]\nways[0]()",
        SEND + "ways = {}\nways[0] = send\nways[0]()",
        SEND + "if True:\n    way = send\nelse:\n    way = str\nway()",
        "from pathlib import Path\nPath('sent').touch()",
        "import pathlib\nfiles = [pathlib.Path() / 'sent']\nfiles[0].write_text('')",
        "import pathlib, logging\n[logging.INFO, pathlib.Path('sent')][1].touch()",
        "import os\nos.mkdir('sent')",
        "from . import helper",
        "try:\n    from . import failing\nexcept ImportError:\n    pass",
    ],
)
def test_any_other_statement_may_be(may_have_worked, tmp_path, text):
    assert may_have_worked(text, helper=SEND + "send()", failing=SEND + "send()\nimport nowhere")
    assert (tmp_path / "sent").exists()
