"""The harness keeps a whole record, and does not pass a run whose faults came too late."""

import threading
import zlib
from unittest.mock import MagicMock

from bucketlog_lab.chaos.files import EventFile
from bucketlog_lab.chaos.scenarios import throttle


def test_two_threads_entries_reach_the_file_in_order(tmp_path):
    events = EventFile(tmp_path / "events.gz")
    file, other = events._file, threading.Thread(target=events.write, args=["second"])

    def let_the_other_try_first(data):
        events._file = file
        other.start()
        other.join(1)
        file.write(data)

    events._file = MagicMock(write=let_the_other_try_first)
    events.write("first")
    other.join()
    file.close()
    assert zlib.decompressobj(31).decompress((tmp_path / "events.gz").read_bytes()) == b'"first"\n"second"\n'


def test_a_throttle_run_fails_if_starting_its_members_took_all_of_it():
    host = MagicMock(options={name: full for name, (_, full) in throttle.SIZES.items()})
    host.elapsed_s.return_value = 239
    throttle.play(host)
    assert host.fail.call_args[0][0] == "scenario not reached"
