"""Disables one guard at a time in a scratch copy of the project, and reports those that no test misses.

python tools/mutate.py src/bucketlog/protocol [PATH...] [--tests PATH...] [--jobs N]
"""

import argparse
import ast
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from queue import SimpleQueue

from coverage import CoverageData

ROOT = Path(__file__).resolve().parent.parent

# Seeds are left out on purpose: what one reaches shifts with the code, so it pins no guard.
_GUARD_TESTS = """api checkout compatibility history jobs leases local maintenance promises protocol replica resets
supervisor writer lab/simulation/test_found_bugs.py lab/simulation/test_guards.py"""
_CHECK_CALL = re.compile(r"_?(require|check|verify)")
_PASSED = re.compile(r"^PASSED (.+)$", re.MULTILINE)
_DURATION = re.compile(r"^([0-9.]+)s call +(.+)$", re.MULTILINE)
_FAILED = re.compile(r"^(?:FAILED|ERROR) (.+?)(?: - .*)?$", re.MULTILINE)
_START_UP_S = 20.0
_SLOWDOWN = 3.0  # a mutant whose tests take this many times longer has hung


@dataclass(frozen=True)
class Mutant:
    path: Path  # from the project's root
    node: ast.expr | ast.stmt
    replacement: str
    telling: ast.expr | ast.stmt  # only a test that runs this can notice the change

    def apply(self, source: bytes) -> bytes:
        lines, node = source.splitlines(keepends=True), self.node
        start = sum(map(len, lines[: node.lineno - 1])) + node.col_offset
        end = sum(map(len, lines[: (node.end_lineno or 0) - 1])) + (node.end_col_offset or 0)
        return source[:start] + self.replacement.encode() + source[end:]

    def __str__(self) -> str:
        return f"{self.path}:{self.node.lineno}: {ast.unparse(self.node):.100} -> {self.replacement}"


def mutants_of(path: Path, source: bytes) -> Iterator[Mutant]:
    def forced(test: ast.expr, value: bool, telling: ast.expr | ast.stmt) -> Iterator[Mutant]:
        # Where each operand is forced to this value by itself, forcing them all tells nothing more.
        if not (isinstance(test, ast.BoolOp) and isinstance(test.op, ast.And) == value):
            has_name = any(isinstance(part, ast.NamedExpr) for part in ast.walk(test))
            yield Mutant(path, test, f"(({ast.unparse(test)}), {value})[1]" if has_name else str(value), telling)

    tree = ast.parse(source)
    sole_raises = {node.body[0] for node in ast.walk(tree) if isinstance(node, ast.If)}  # as good as a false test
    for node in ast.walk(tree):
        match node:
            case ast.If(test, body) if ast.unparse(test) != "TYPE_CHECKING":
                yield from forced(test, False, body[0])
                if not isinstance(body[0], ast.Raise):
                    yield from forced(test, True, test)
            case ast.IfExp(test):
                yield from forced(test, False, test)
                yield from forced(test, True, test)
            case ast.comprehension(ifs=tests):
                for test in tests:
                    yield from forced(test, True, test)
            case ast.BoolOp(operator, operands):
                for operand in operands:
                    yield from forced(operand, isinstance(operator, ast.And), operand)
            case ast.Raise() if node not in sole_raises:
                yield Mutant(path, node, "pass", node)
            case ast.Expr(ast.Call(function) | ast.Await(ast.Call(function))):
                if _CHECK_CALL.match(ast.unparse(function).rpartition(".")[2]):
                    yield Mutant(path, node, "pass", node)


def copy_project(source: Path, target: Path) -> Path:
    return shutil.copytree(source, target, ignore=shutil.ignore_patterns(".*"))


def run_pytest(project: Path, arguments: list[str], timeout_s: float | None = None) -> tuple[int | None, str]:
    """The exit status and output, or None if it ran out of time. Whatever the tests started ends with them."""
    search_path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    with tempfile.TemporaryFile("w+") as output:
        process = subprocess.Popen(
            [sys.executable, "-m", "pytest", "-q", "--tb=no", f"--basetemp={project}.tmp", *arguments],
            cwd=project,
            env={**os.environ, "PYTHONPATH": str(project / "src"), "PATH": search_path, "COLUMNS": "1000"},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        try:
            status = process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            status = None
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        output.seek(0)
        return status, output.read()


class Baseline:
    """Which of the tests that pass run each line, and how long each takes."""

    def __init__(self, project: Path, paths: list[Path], tests: list[str], jobs: int) -> None:
        folders = {f"--cov={path.parent}" for path in paths}
        reporting = ["--cov-context=test", "--cov-report=", "-rp", "--durations=0", "--durations-min=0"]
        _, output = run_pytest(project, [*tests, f"-n{jobs}", *folders, *reporting])
        passed = set(_PASSED.findall(output))
        if not passed:
            sys.exit(f"No test passed:\n{output}")
        print(f"Unchanged: {output.splitlines()[-1]}", flush=True)
        self.seconds = {test: float(seconds) for seconds, test in _DURATION.findall(output) if test in passed}
        data = CoverageData(str(project / ".coverage"))
        data.read()
        self._contexts = {path: data.contexts_by_lineno(str(project / path)) for path in paths}
        self._lines_run = Counter(
            (path, context.rpartition("|")[0])
            for path, lines in self._contexts.items()
            for contexts in lines.values()
            for context in contexts
        )

    def tests_for(self, mutant: Mutant, budget_s: float) -> tuple[list[str], int]:
        """Those that fit the budget, likeliest first, and how many do not fit."""
        lines = range(mutant.telling.lineno, (mutant.telling.end_lineno or 0) + 1)
        contexts = {context for line in lines for context in self._contexts[mutant.path].get(line, ())}
        tests = {context.rpartition("|")[0] for context in contexts} & self.seconds.keys()

        def cost(test: str) -> tuple[float, str]:
            """Quick tests come first, above all those that run much of the file or lie in a folder of its name."""
            is_near = Path(test.partition("::")[0]).parent.name in mutant.path.parts
            return (self.seconds[test] + 0.05) / self._lines_run[mutant.path, test] / (10 if is_near else 1), test

        chosen: list[str] = []
        for test in sorted(tests, key=cost):
            if budget_s > 0:
                chosen.append(test)
                budget_s -= self.seconds[test] + 0.02
        return chosen, len(tests) - len(chosen)


def try_mutant(mutant: Mutant, project: Path, baseline: Baseline, budget_s: float) -> tuple[str, str]:
    """Its fate, and a detail."""
    tests, left_out = baseline.tests_for(mutant, budget_s)
    if not tests:
        return "UNREACHED", "no test runs it"
    file = project / mutant.path
    source = file.read_bytes()
    try:
        _rewrite(file, mutant.apply(source))
        # Most mutants fall to the first few tests, and collecting every file would take longer than those do.
        for batch in filter(None, (tests[:8], tests[8:])):
            timeout_s = _START_UP_S + _SLOWDOWN * sum(map(baseline.seconds.__getitem__, batch))
            status, output = run_pytest(project, ["-x", "-rfE", *batch], timeout_s)
            if status is None:
                return "hung", f"stopped after {timeout_s:.0f} s"
            if failure := _FAILED.search(output):
                return "caught", failure[1]
            if status:
                return "UNTRIED", output.strip().rpartition("\n")[2]
    finally:
        _rewrite(file, source)
    return "SURVIVED", f"{len(tests)} tests passed, and {left_out} more did not fit the budget"


def _rewrite(file: Path, source: bytes) -> None:
    """Python tells stale bytecode by whole seconds and size, which two mutants may share."""
    file.write_bytes(source)
    for cached in file.parent.glob(f"__pycache__/{file.stem}.*"):
        cached.unlink()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("paths", nargs="+", type=Path, help="source files or packages")
    parser.add_argument("--tests", nargs="+", default=[f"tests/{name}" for name in _GUARD_TESTS.split()])
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="default: one a core")
    parser.add_argument("--budget", type=float, default=20.0, help="seconds of tests for each mutant (20)")
    parser.add_argument("--again", type=Path, metavar="REPORT", help="try only those that an earlier output lists")
    parser.add_argument("--verbose", action="store_true", help="also name the test that caught each of the rest")
    return parser.parse_args()


def main() -> int:
    args = parse_arguments()
    files = [file for path in args.paths for file in (sorted(path.rglob("*.py")) if path.is_dir() else [path])]
    paths = [file.resolve().relative_to(ROOT) for file in files]
    fates: Counter[str] = Counter()
    with tempfile.TemporaryDirectory(prefix="mutate-") as scratch:
        original = copy_project(ROOT, Path(scratch, "original").resolve())
        mutants = [mutant for path in paths for mutant in mutants_of(path, (original / path).read_bytes())]
        if args.again:
            listed = _without_line_numbers(args.again.read_text())
            mutants = [mutant for mutant in mutants if _without_line_numbers(str(mutant)) in listed]
        mutants.sort(key=lambda mutant: (mutant.path, mutant.node.lineno))
        baseline = Baseline(original, paths, args.tests, args.jobs)
        idle: SimpleQueue[Path] = SimpleQueue()
        for number in range(args.jobs):
            idle.put(copy_project(original, Path(scratch, str(number))))

        def in_idle_copy(mutant: Mutant) -> tuple[str, str]:
            project = idle.get()
            try:
                return try_mutant(mutant, project, baseline, args.budget)
            finally:
                idle.put(project)

        with ThreadPoolExecutor(args.jobs) as pool:
            for mutant, (fate, detail) in zip(mutants, pool.map(in_idle_copy, mutants), strict=True):
                fates[fate] += 1
                if fate != "caught" or args.verbose:
                    print(f"{fate} {mutant}  ({detail})", flush=True)
    print(f"{len(mutants)} mutants: {', '.join(f'{count} {fate.lower()}' for fate, count in fates.most_common())}")
    return int(fates["caught"] + fates["hung"] < len(mutants))


def _without_line_numbers(text: str) -> str:
    return re.sub(r"\.py:[0-9]+:", ".py:", text)


if __name__ == "__main__":
    sys.exit(main())
