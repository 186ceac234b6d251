"""The tables of where the time goes. A small real run shows that the probes still fit the product."""

from bench_runs import lab

from bucketlog_lab.bench.events import Kind
from bucketlog_lab.bench.records import load_runs
from bucketlog_lab.bench.timeline.paths import Paths, Step, Use


def test_every_saved_commit_has_a_path_that_accounts_for_its_whole_wait(tmp_path):
    done = lab("bench", "burst", "--checkouts=12", "--commits=36", "--records=500", "--timeline", f"--out={tmp_path}")
    assert done.returncode == 0, done.stdout + done.stderr
    assert all(f"| {step} |" in done.stdout for step in Step)
    (results,) = load_runs([tmp_path])
    paths = Paths(results)

    assert len(paths.saved) == 36 and paths.shown
    for path in paths.saved + paths.shown:
        assert sum(paths.uses(leg).total() for leg in path.legs) == path.took
    for path in paths.saved:
        assert abs(path.took - 1e6 * path.write.wait_s) < 2
    with_spares = [path for path in paths.saved if path.spare_stored]  # another may store one before its maker
    assert with_spares and all(path.until(Step.SWAP) < path.spare_stored - path.legs[0].began for path in with_spares)

    posted = [path for path in paths.saved if path.until(Step.TO_POST) < path.until(Step.POST)]
    assert any(path.until(Step.POST) < path.until(Step.TO_HEAR) for path in posted)
    assert all(any(paths.uses(leg)[use] for path in posted for leg in path.legs) for use in set(Use) - {Use.QUEUED})
    kinds = {request.kind for timeline in paths.timelines.values() for request in timeline.requests}
    assert kinds >= {Kind.READ_OF_HEAD, Kind.POST, Kind.RING, Kind.READ_OF_THE_BELL, Kind.LISTING_OF_THE_INBOX}
