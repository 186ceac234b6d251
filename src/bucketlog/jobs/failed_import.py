"""Tells a module that only lacks a library from a script that had begun its work when an import failed.

It reads the source of what ran. Only the job's own code counts: its module, and the workspace's other modules.
"""

import ast
import re
import sys
import traceback
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Final

# Calls that set a module up, and leave nothing behind when its process ends.
_SETTING_UP: Final = re.compile(
    r"(sys\.path|os\.path|os\.environ|logging|warnings|re)\.\w+|os\.(getenv|getcwd)|matplotlib\.use"
    r"|(\w+\.)?(Path|TypeVar|getLogger|import_module|load_dotenv)|.*\.(resolve|absolute|joinpath)|str|int|float|print"
)
_DOES_NOTHING: Final = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda, ast.Raise
_DEFINES: Final = ast.Assign, ast.AnnAssign, ast.ClassDef


def may_have_acted(module: str, error: BaseException, workspace: Path, loaded: Iterable[str]) -> bool:
    """`loaded` names the modules whose imports succeeded on the way."""

    def is_own(names: dict[str, Any]) -> bool:
        path = Path(names.get("__file__") or "/")
        is_library = "site-packages" in path.parts or path.is_relative_to(Path(ast.__file__).parent)
        is_in_workspace = path.is_relative_to(workspace) and not is_library
        return names.get("__name__") == module or (is_in_workspace and path.suffix == ".py")

    try:
        for frame, line in list(traceback.walk_tb(error.__traceback__))[1:]:
            if is_own(frame.f_globals):
                ran = [statement for statement in _statements(frame.f_code.co_filename) if statement.lineno <= line]
                if frame.f_code.co_name != "<module>" or any(_actions(ran, _DOES_NOTHING)):
                    return True
        # Nearly every module calls something to define its names, so of these only other statements count.
        others = (getattr(sys.modules[name], "__dict__", {}) for name in loaded)
        return any(any(_actions(_statements(it["__file__"]), _DOES_NOTHING + _DEFINES)) for it in others if is_own(it))
    except (OSError, SyntaxError, ValueError):  # there is no source to go by
        return True


def _statements(path: str) -> list[ast.stmt]:
    return ast.parse(Path(path).read_bytes()).body


def _actions(nodes: Iterable[ast.AST], ignored: tuple[type[ast.AST], ...]) -> Iterator[ast.Call]:
    for node in nodes:
        if isinstance(node, ast.If) and ast.unparse(node.test) == "__name__ == '__main__'":
            yield from _actions(node.orelse, ignored)
        elif not isinstance(node, ignored):
            if isinstance(node, ast.Call) and not _SETTING_UP.fullmatch(ast.unparse(node.func)):
                yield node
            yield from _actions(ast.iter_child_nodes(node), ignored)
