"""Draws the plots in docs/performance.md. It needs matplotlib.

python tools/plot.py burst OUT.svg LABEL=DIR...    # each DIR holds one run's --out records
python tools/plot.py faults OUT.svg REPORT         # the output of `chaos report --without ...`
"""

import sys
from pathlib import Path

import matplotlib.pyplot as plt

from bucketlog_lab.bench.records import Outcome, load_runs


def burst(axes, *runs: str) -> None:
    for label, folder in (run.split("=", 1) for run in runs):
        (results,) = load_runs([Path(folder)])
        saved = sorted(w.returned - results.lead.start for w in results.writes if w.outcome is Outcome.SAVED)
        axes.plot(saved[::20], range(1, len(saved) + 1, 20), label=label)
    axes.set(xlabel="seconds from the start", ylabel="commits saved", xlim=0, ylim=0)


def faults(axes, report: str) -> None:
    tables = Path(report).read_text().split("\n\n")
    for label, table in zip(["all machines", "machines that kept their link, power and CPU"], tables, strict=False):
        rows = [line.split() for line in table.splitlines()[2:]]
        axes.step([float(row[0]) for row in rows], [float(row[-1]) for row in rows], where="post", label=label)
    axes.set(xlabel="seconds from the start", ylabel="call to visible, p99, seconds", yscale="log", ylim=(1, 100))


if __name__ == "__main__":
    kind, out, *arguments = sys.argv[1:]
    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(7, 3.2), layout="constrained")
    {"burst": burst, "faults": faults}[kind](axes, *arguments)
    axes.legend(frameon=False)
    axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(out, metadata={"Creator": None, "Date": None})
