"""What a keeper is told while its runner's table cannot be written."""

import errno
from unittest import mock

from bucketlog.job_clock import JobClockState
from bucketlog.leases.holding.tenure import Tenure
from bucketlog.leases.notes import Stamp
from bucketlog.supervisor import deadline_relay
from bucketlog.supervisor.watchdog.messages import Times, listed_times


def test_a_full_disk_leaves_a_command_the_time_that_it_had(tmp_path, caplog):
    """Or one that filled the disk could not clean up, and would stay frozen."""
    env, command, on_thawed = mock.Mock(moment=lambda: (0.0, 0.0)), mock.Mock(has_expired=False), mock.Mock()
    job = mock.Mock(Tenure, lease=mock.MagicMock(), has_ended=False, clock_state=JobClockState())
    relay = deadline_relay.DeadlineRelay(env, job, [], command, tmp_path / "deadline-1", on_thawed, is_job=True)

    def runs_until(deadline):
        job.stamp.return_value = Stamp("boot", 1, deadline, deadline, 0.0, can_resume=True)
        relay._table._pass_on([relay]) if command.order.called else relay.start()
        ordered = Times(*command.order.call_args.args[1:])
        listed = listed_times(mock.Mock(table=relay.table, notes=[b"deadline-1"]))
        freeze_at = round((listed if listed and listed.order == ordered.order else ordered).freeze_at)
        assert on_thawed.call_args.args[1] == freeze_at
        return freeze_at

    assert [runs_until(30), runs_until(100)] == [30, 100]
    with mock.patch.object(deadline_relay, "write_note", side_effect=OSError(errno.ENOSPC, "No space left")):
        assert [runs_until(110), runs_until(120)] == [100, 100]
    assert runs_until(120) == 120
    assert caplog.text.count("No space left") == 1
