import http.client
import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lab_members
import pytest
from support.waiting import readable

from bucketlog_lab.fleet import Fleet, FleetError, Hosts
from bucketlog_lab.store import StoreControl
from bucketlog_lab.store.control import Clock

HARNESS = """
import time, lab_members
from bucketlog_lab.fleet import Fleet
with Fleet() as fleet:
    members = [fleet.spawn(lab_members.linger, None, {}) for _ in range(3)]
    fleet.hear(members, 60)
    members[0].pause()
    print(*(member.pid for member in members), flush=True)
    time.sleep(600)
"""


@pytest.fixture(autouse=True)
def members_are_importable(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)


@pytest.fixture
def fleet():
    with Fleet() as fleet:
        yield fleet


def test_each_member_is_a_process_with_only_its_own_credentials(fleet):
    launches = [(n, {"AWS_ACCESS_KEY_ID": f"key-{n}"}) for n in range(5)] + [(5, {})]
    answers = fleet.map(lab_members.describe, launches, at_once=2, timeout_s=60)
    assert {answer["argument"]: answer["key"] for answer in answers} == {n: f"key-{n}" for n in range(5)} | {5: None}
    assert len({answer["pid"] for answer in answers}) == 6


def test_a_member_runs_as_a_users_program_does(fleet):
    program = "import asyncio, json, bucketlog, lab_members as m; print(json.dumps(asyncio.run(m.surroundings(0, 0))))"
    users = json.loads(subprocess.check_output([sys.executable, "-c", program]))
    assert fleet.map(lab_members.surroundings, [(None, {})], 1, 60) == [users]


def test_a_members_exception_reaches_the_harness(fleet):
    with pytest.raises(FleetError, match="a member's own words"):
        fleet.map(lab_members.fail, [(None, {})], 1, 60)


def test_a_paused_member_answers_only_once_resumed(fleet):
    member = fleet.spawn(lab_members.echo, None, {})
    fleet.hear([member], 60)
    member.pause()
    while not member.paused:
        time.sleep(0.01)
    fleet.tell([member], "x")
    with pytest.raises(FleetError, match="did not answer"):
        fleet.hear([member], 0.2)
    member.resume()
    assert fleet.hear([member], 60) == {member: "x"}


def test_a_message_may_be_larger_than_the_sockets_buffer(fleet):
    member = fleet.spawn(lab_members.echo, None, {})
    fleet.hear([member], 60)
    fleet.tell([member], "x" * 5_000_000)
    assert fleet.hear([member], 60) == {member: "x" * 5_000_000}


def test_a_death_is_an_error_unless_expected(fleet):
    victim, survivor = members = [fleet.spawn(lab_members.echo, None, {}) for _ in range(2)]
    fleet.hear(members, 60)
    victim.kill()
    fleet.tell([survivor], 7)
    assert fleet.hear(members, 60, may_die=True) == {survivor: 7}
    with pytest.raises(FleetError, match="died"):
        fleet.hear([victim], 60)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_members_end_with_their_harness_even_if_paused(ending):
    with subprocess.Popen(
        [sys.executable, "-c", HARNESS], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    ) as harness:
        members = [os.pidfd_open(int(pid)) for pid in harness.stdout.readline().split()]
        harness.send_signal(ending)
    assert len(members) == 3
    for member in members:
        assert readable([member], 60)
        os.close(member)


def test_hosts_meet_in_the_store_without_being_counted(store, url):
    def host(index):
        hosts = Hosts(store.endpoint, url, index, 3)
        hosts.measure_clock()
        assert abs(hosts.clock.offset_s) <= hosts.clock.error_s  # one machine, so the true offset is 0
        return hosts.exchange(index), hosts.exchange(-index)

    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(host, range(3))) == [([0, 1, 2], [0, -1, -2])] * 3
    assert store.stats().requests() == 0
    with pytest.raises(FleetError, match="new --run"):
        Hosts(store.endpoint, url, 0, 3)


def test_the_start_allows_for_the_furthest_host_which_reads_only_the_decision(store, url, monkeypatch):
    hosts = [Hosts(store.endpoint, url, index, 8) for index in range(8)]
    far, keys_read = hosts[-1]._store, set()
    monkeypatch.setattr(far, "clock", lambda: Clock(0, 1.5, 0))
    monkeypatch.setattr(far, "read", lambda key: keys_read.add(key) or StoreControl.read(far, key))
    began = time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        starts = list(pool.map(lambda host: host.agree_on_start(commit=host.index, delay_s=5), hosts))
    assert starts == [starts[0]] * 8 and starts[0].commit == 7
    assert starts[0].at > began + 5 + 4 * 3.0  # hearing takes it up to four round trips
    assert keys_read <= {f"{url}/start-decided", f"{url}/abandoned"}


def test_a_slow_handshake_does_not_skew_the_clock(store, monkeypatch):
    connect = http.client.HTTPConnection.connect
    monkeypatch.setattr(http.client.HTTPConnection, "connect", lambda self: time.sleep(2) or connect(self))
    clock = store.clock()
    assert abs(clock.offset_s) <= clock.error_s < 1


def test_a_host_that_gives_up_releases_the_others(store, url):
    Hosts(store.endpoint, url, 1, 2).abandon("out of memory")
    with pytest.raises(FleetError, match="Host 1 gave up: out of memory"):
        Hosts(store.endpoint, url, 0, 2).exchange()
