"""Whether an import that failed can have done any of a job's work.

Imports, definitions and the standard library's plain set-up do none. Any other statement that has run may have, unless
it is an installed library's. A doubt counts as work, since that costs only an attempt.
"""

import ast
import importlib.util
import sys
import traceback
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path, PurePath
from typing import Final

_STANDARD_LIBRARY, _LIBRARIES = Path(ast.__file__).parent, {"site-packages", "dist-packages"}
# Modules and names, with all that is in them or comes of them.
_SET_UP: Final = frozenset(
    """
    abc collections contextlib dataclasses datetime decimal enum functools math pathlib re string typing warnings
    logging os.environ os.getcwd os.getenv os.pardir os.path sys.path sys.platform sys.version_info __file__ __name__
    bool classmethod dict float frozenset int len list object property range set sorted staticmethod str tuple
    ImportError ModuleNotFoundError
    """.split()  # noqa: SIM905
)
_LOOKS_AT_FILES: Final = {"absolute", "cwd", "exists", "expanduser", "home", "is_dir", "is_file", "resolve"}
_ACTING: Final = {"pathlib": set(dir(Path)) - set(dir(PurePath)) - _LOOKS_AT_FILES, "logging": {"config", "handlers"}}
_RUNS_CODE: Final = ast.Call, ast.comprehension, ast.Starred, ast.NamedExpr


class Imports:
    """A finder that finds nothing, and notes what was sought: a module that fails leaves no other trace."""

    def __init__(self, module: str) -> None:
        self._package = module.partition(".")[0]
        self._sought: dict[str, list[str] | None] = {}

    def find_spec(self, name: str, path: Sequence[str] | None, target: object = None) -> ModuleSpec | None:
        self._sought[name] = None if path is None else list(path)
        return None

    @contextmanager
    def noting(self) -> Iterator[None]:
        sys.meta_path.insert(0, self)
        try:
            yield
        finally:
            sys.meta_path[:] = [finder for finder in sys.meta_path if finder is not self]

    def may_have_worked(self, error: BaseException) -> bool:
        frames = traceback.walk_tb(error.__traceback__)
        failed_at = {frame.f_code.co_filename: line for frame, line in frames if frame.f_code.co_name == "<module>"}
        try:
            files = dict.fromkeys(failed_at, "") | {self._file_of(name): name for name in self._sought}
            own = [file for file, name in files.items() if file and self._is_own(name, file)]
            return any(_may_work(file, failed_at.get(file, sys.maxsize)) for file in own)
        except Exception:  # as from a module in an archive
            return True

    def _file_of(self, name: str) -> str | None:
        if name in sys.modules:
            return getattr(sys.modules[name], "__file__", None)
        path = self._sought[name]
        spec = importlib.util.find_spec(name) if path is None else PathFinder.find_spec(name.rpartition(".")[2], path)
        return spec.origin if spec and spec.has_location else None

    def _is_own(self, name: str, file: str) -> bool:
        is_installed = Path(file).is_relative_to(_STANDARD_LIBRARY) or _LIBRARIES.intersection(Path(file).parts)
        return name.partition(".")[0] == self._package or not is_installed


def _may_work(file: str, last_line: int) -> bool:
    if not file.endswith(".py"):
        return True
    try:
        module = ast.parse(Path(file).read_bytes())
    except SyntaxError:  # so none of it has run
        return False
    return not _SetUp().covers([statement for statement in module.body if _first_line(statement) <= last_line])


def _first_line(statement: ast.stmt) -> int:
    return min(node.lineno for node in (statement, *getattr(statement, "decorator_list", ())))


class _SetUp:
    """Reads one module's statements in order."""

    def __init__(self) -> None:
        self._sources: dict[str, str] = {}  # of each name that is bound: the dotted name that it came of, if known

    def covers(self, statements: Sequence[ast.AST]) -> bool:
        return all(map(self._covers, statements))

    def _covers(self, statement: ast.AST) -> bool:
        match statement:
            case ast.Import(names):
                for alias in names:
                    top = alias.name.partition(".")[0]
                    self._bind(alias.asname or top, alias.name if alias.asname else top)
            case ast.ImportFrom(module, names, level):
                for alias in names:
                    self._bind(alias.asname or alias.name, "" if level else f"{module}.{alias.name}")
            case ast.FunctionDef() | ast.AsyncFunctionDef():
                return self._defines(statement, [statement.args, statement.returns])
            case ast.ClassDef():
                return self.covers(statement.body) and self._defines(statement, [*statement.bases, *statement.keywords])
            case ast.Assign(targets, value):
                return self._is_idle(value) and all(self._assigns(target, value) for target in targets)
            case ast.AnnAssign(target, annotation, value):
                return self._is_idle(annotation) and self._is_idle(value) and self._assigns(target, value)
            case ast.If(test, body, otherwise):
                is_for_scripts = ast.unparse(test) == "__name__ == '__main__'"
                return self._is_idle(test) and self.covers(otherwise if is_for_scripts else body + otherwise)
            case ast.Try():
                return self.covers(list(ast.iter_child_nodes(statement)))
            case ast.ExceptHandler(kind, name, body):
                self._bind(name or "", "ImportError")
                return self._is_idle(kind) and self.covers(body)
            case _:
                return isinstance(statement, ast.Expr | ast.Raise | ast.Pass) and self._is_set_up(statement)
        return True

    def _defines(
        self, definition: ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef, parts: Sequence[ast.AST | None]
    ) -> bool:
        is_plain = all(map(self._is_set_up, definition.decorator_list)) and all(map(self._is_idle, parts))
        self._bind(definition.name, "")
        return is_plain

    def _assigns(self, target: ast.expr, value: ast.expr | None) -> bool:
        if not isinstance(target, ast.Name):
            return self._is_set_up(target) and (value is None or self._is_set_up(value))
        self._bind(target.id, self._source_of(value) if value and self._is_set_up(value) else "")
        return True

    def _bind(self, name: str, source: str) -> None:
        """A name that is bound in two ways may have either meaning, since both arms of an `if` are read."""
        self._sources[name] = source if self._sources.get(name, source) == source else ""

    def _is_idle(self, node: ast.AST | None) -> bool:
        return node is None or self._is_set_up(node) or not any(isinstance(it, _RUNS_CODE) for it in ast.walk(node))

    def _is_set_up(self, node: ast.AST) -> bool:
        """Whether all that it names is harmless to call, or to hand to a call."""
        if isinstance(node, ast.Name | ast.Attribute):
            top, *rest = self._source_of(node).split(".")
            if _SET_UP.isdisjoint([top, ".".join([top, *rest[:1]])]) or _ACTING.get(top, set()).intersection(rest):
                return False
            while isinstance(node, ast.Attribute):
                node = node.value
        return all(map(self._is_set_up, ast.iter_child_nodes(node)))

    def _source_of(self, node: ast.AST) -> str:
        match node:
            case ast.Name(name):
                return self._sources.get(name, name)
            case ast.Attribute(value, name):
                return f"{self._source_of(value)}.{name}"
        tops = {self._source_of(part).partition(".")[0] for part in ast.iter_child_nodes(node)}
        return next((top for top in _ACTING if top in tops), "object")
