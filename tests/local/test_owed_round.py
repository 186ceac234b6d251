"""The note of a checkout's newest saved round, with one process stopped at each line in turn."""

from itertools import count

import pytest
from local_model import run_stopping_at

from bucketlog.local import owed
from bucketlog.local.owed import OwedRound


@pytest.mark.parametrize("earlier", [[], ["2"], ["1", "2", ".DS_Store"]])
@pytest.mark.parametrize(("own", "others"), [(5, 7), (7, 5), (5, 5)])
def test_the_round_only_grows_and_every_process_sees_it(tmp_path, own, others, earlier):
    for line in count():
        (folder := tmp_path / str(line)).mkdir()
        for name in earlier:
            (folder / "owed").mkdir(exist_ok=True)
            (folder / "owed" / name).touch()
        stopped, other, reader = (OwedRound(folder) for _ in range(3))

        def meanwhile():
            other.prepare()  # noqa: B023
            reader.highest()  # noqa: B023
            other.add(others)  # noqa: B023
            assert reader.highest().round >= others  # noqa: B023

        if not run_stopping_at(owed, line, lambda: (stopped.prepare(), stopped.add(own)), meanwhile):  # noqa: B023
            break
        assert [each.highest().round for each in (stopped, other, reader)] == [max(own, others)] * 3
        stopped.add(9)
        assert [each.highest().round for each in (other, reader, OwedRound(folder))] == [9] * 3
    assert line > 15
