"""The renewer's program. It runs the same `Renewal` as a holder's thread does, for as long as the runner is running."""

import asyncio
import gc
import os
import socket
from contextlib import suppress
from typing import Final

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, BucketClient, Retry
from bucketlog.bucket.interface import CREATE, Fetched
from bucketlog.environment import Environment, Moment
from bucketlog.leases.deadline import OutlastingDeadline
from bucketlog.leases.heartbeat import Exclusion, Exclusions
from bucketlog.leases.holding.renewal import Renewal
from bucketlog.leases.holding.side_keeper import TICK_S, Renewals
from bucketlog.leases.holding.side_loop import SideLoop
from bucketlog.protocol import names
from bucketlog.supervisor.renewer.alarms import Countdown, Stall, StandIns
from bucketlog.supervisor.renewer.runner_process import RunnerProcess
from bucketlog.supervisor.renewer.shared_file import Alarm, Command, Order, Place, Report, SharedFile
from bucketlog.supervisor.watchdog.messages import read_exit
from bucketlog.tasks import Flag

_IDLE_LOOK_S: Final = 10.0  # at a runner whose socket a fork may be keeping open
_LONGEST_STEP_S: Final = 2.0  # after which it was probably paused along with the runner


class _Store:
    """One of the runner's places. Its leases are left to the runner until the bucket has answered this process."""

    def __init__(self, place: Place, env: Environment) -> None:
        self._place = place
        self._client = BucketClient(place.bucket(), env, REQUEST_TIMEOUT_S)
        self.side = SideLoop(self._client, place.store_id, needs_thread=False)
        self.renewals = Renewals[_Heartbeat](self.side)
        self.clock = self._client.clock
        self.is_reached = False

    async def update(self, place: Place) -> None:
        if place != self._place:
            await self.side.close_former_buckets()
            self._place, self._client.bucket = place, place.bucket()

    async def reach(self) -> None:
        """The runner may have been given a way to the bucket in code, such as its own trust of certificates."""
        retry = Retry(self.side.env)
        while not isinstance(await self.side.bucket.get(names.HEAD, length=1, timeout_s=REQUEST_TIMEOUT_S), Fetched):
            await retry.pause()
        self.is_reached = True

    async def close(self) -> None:
        self.renewals.close("its checkout was closed")
        self.side.cancel(self.reach)
        await self.side.bucket.close()
        await self.side.close_former_buckets()


class _Heartbeat:
    """A `Renewable`."""

    def __init__(self, order: Order, slot: int, store: _Store, file: SharedFile, runner: RunnerProcess) -> None:
        self.key, self._slot, self._side, self._file, self._runner = order.key, slot, store.side, file, runner
        self.deadline = OutlastingDeadline(order.timing, store.side.env, order.began_at)
        self.generation, self.lineage, self._clock = 0, b"", store.clock
        self._report = Report(self.key, order.renewed_at, order.seen_open_at, has_written=False, ended_by=None)
        with suppress(OSError):
            if (last := file.reports.read(slot)) and last.key == self.key:  # from a renewer that has died
                self._report = last
                self.deadline.adopt(last.renewed_at, last.seen_open_at, last.ended_by)
        self._found = self._report.exclusions
        self._renewal = Renewal(store.side, self, self._may_write)
        self._ordered_etag = CREATE
        self.follow(order)
        self.deadline.listeners.append(self._publish)

    def follow(self, order: Order) -> None:
        self.generation, self.lineage = order.generation, self.lineage or order.lineage
        self._ordered = order.exclusions
        self._found = {token: found for token, found in self._found.items() if token not in order.closed}
        if order.etag != self._ordered_etag:
            self._ordered_etag = order.etag
            self._renewal.etag = order.etag  # which spares a refused try and a read
        self.deadline.adopt(order.renewed_at, order.seen_open_at)
        self._renewal.come_early(order.lead_s)

    def exclusions(self) -> Exclusions:
        return self._ordered | self._found

    def note_exclusions(self, found: Exclusions) -> None:
        self._found = self._found | found
        self._publish()

    def give_up(self, token: str) -> None:
        """As after a break, the runner hears of it before any later renewal, and watchers wait a TTL."""
        if token not in self.exclusions():
            self.note_exclusions({token: Exclusion(self._clock.time())})

    def keep_renewing(self) -> None:
        self._side.start(self._renewal.run)

    def stop(self, reason: str) -> None:
        self.deadline.end(reason)
        self._side.cancel(self._renewal.run)

    def _may_write(self) -> bool:
        with suppress(OSError):
            if self._runner.is_running and self._publish(is_writing=True):
                order = self._file.orders.read(self._slot)
                return isinstance(order, Order) and order.key == self.key
        return False

    def _publish(self, is_writing: bool = False) -> bool:
        deadline, last = self.deadline, self._report
        known = last if deadline.has_lapsed else deadline
        times, has_written = (known.renewed_at, known.seen_open_at), last.has_written or is_writing
        renewed_until = Moment(deadline.at, deadline.wall_at)
        self._report = Report(self.key, *times, has_written, deadline.ended_by, renewed_until, self._found)
        with suppress(OSError):
            self._file.reports.write(self._report, self._slot)
            return True
        return False


class Server:
    def __init__(self, file: SharedFile, runner: RunnerProcess) -> None:
        self._file, self._runner, self._env = file, runner, Environment()
        self._stores: dict[int, _Store] = {}
        self._heartbeats: dict[str, _Heartbeat] = {}  # by key
        self._countdowns: dict[int, Countdown] = {}
        self._stall, self._stand_ins = Stall(), StandIns(file, runner)
        self._stepped_at = self._env.now()
        self._rung = Flag()

    async def run(self, channel: socket.socket) -> None:
        asyncio.get_running_loop().add_reader(channel, self._hear, channel)
        while self._runner.is_alive:
            self._rung.clear()
            is_busy = True
            with suppress(OSError):  # the next step reads it all again
                is_busy = bool(self._file.slots_used.read())
                await self._step()
            step_s = TICK_S if all(store.is_reached for store in self._stores.values()) else TICK_S / 4
            await (asyncio.sleep(step_s) if is_busy else self._rung.wait(_IDLE_LOOK_S))

    def _hear(self, channel: socket.socket) -> None:
        try:
            is_dismissed = not channel.recv(1 << 16)
        except OSError as error:
            is_dismissed = not isinstance(error, BlockingIOError)
        if is_dismissed:
            os._exit(0)
        self._rung.set()

    async def _step(self) -> None:
        records = list(self._file.all_orders())
        orders = {slot: record for slot, record in records if isinstance(record, Order)}
        # Before a slot's next heartbeat is taken up, since the last one would write over its report.
        for key in self._heartbeats.keys() - {order.key for order in orders.values()}:
            self._heartbeats.pop(key).stop("it was withdrawn")
        await self._follow_places({order.place for order in orders.values()})
        for slot, order in orders.items():
            if heartbeat := self._heartbeats.get(order.key):
                heartbeat.follow(order)
            elif (store := self._stores.get(order.place)) and store.is_reached:
                heartbeat = self._heartbeats[order.key] = _Heartbeat(order, slot, store, self._file, self._runner)
                store.renewals.add(heartbeat)
                heartbeat.keep_renewing()
        alarms = {record.id: record for _, record in records if isinstance(record, Alarm)}
        self._count_down(alarms, [record for _, record in records if isinstance(record, Command)])

    async def _follow_places(self, wanted: set[int]) -> None:
        places = self._file.places.read() or {}
        for number in self._stores.keys() - places.keys():
            await self._stores.pop(number).close()
        for number in wanted & places.keys():
            if number not in self._stores:
                store = self._stores[number] = _Store(places[number], self._env)
                store.side.start(store.reach)
            await self._stores[number].update(places[number])
        self._file.reached.write([number for number, store in self._stores.items() if store.is_reached])

    def _count_down(self, alarms: dict[int, Alarm], commands: list[Command]) -> None:
        now, pulse = self._env.now(), self._file.pulse.read()
        seconds, self._stepped_at = min(now - self._stepped_at, _LONGEST_STEP_S), now
        for id in self._countdowns.keys() - alarms.keys():
            del self._countdowns[id]
        self._stand_ins.forget_ended()
        is_running = bool(alarms or commands) and self._runner.is_running
        self._stall.count(seconds if is_running else 0.0, pulse)
        for command in commands:
            if (its := self._heartbeats.get(command.heartbeat)) and self._stall.is_hang(its.deadline.timing.ttl_s):
                ttl_s, has_ended = its.deadline.timing.ttl_s, read_exit(command.exit_file) is not None
                is_renewed = self._env.age_s(its.deadline.renewed_at) < ttl_s
                if has_ended:
                    self._stand_ins.ensure(command.stand_in, ttl_s)
                if not has_ended or self._stand_ins.keeps_failing(command.stand_in, is_renewed):
                    its.give_up(command.token)
        for id, alarm in alarms.items():
            if id not in self._countdowns:
                self._countdowns[id] = Countdown(alarm)
            elif is_running and (heartbeat := self._heartbeats.get(alarm.heartbeat)):
                ttl_s = heartbeat.deadline.timing.ttl_s
                is_renewed = self._env.age_s(heartbeat.deadline.renewed_at) < ttl_s
                if is_renewed and self._countdowns[id].count(alarm, seconds, ttl_s, pulse):
                    self._stand_ins.ensure(alarm.stand_in, ttl_s)


def main(file: str, channel: str, pid: str, started_at: str) -> None:
    async def serve() -> None:
        await Server(SharedFile(int(file)), RunnerProcess(int(pid), int(started_at))).run(runner)
        os._exit(0)

    runner = socket.socket(fileno=int(channel))
    runner.setblocking(False)
    gc.freeze()
    asyncio.run(serve())
