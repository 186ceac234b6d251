"""Recovers the store as the manual says, from checkouts that are chosen with no care, and checks what each run kept."""

import asyncio
from contextlib import suppress
from random import Random
from typing import Any

from bucketlog import aio
from bucketlog.api.database import checkout_of
from bucketlog.errors import Conflict, Diverged, Error, NotLive
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, kind_of
from bucketlog.protocol.places import forward_in
from bucketlog.protocol.records import SYSTEM
from bucketlog_lab.simulation.chains.team import Team, url_of
from bucketlog_lab.simulation.request_faults import Fault
from bucketlog_lab.simulation.world import Machine

_TRIES = 8
_TRIES_BEFORE_DISCARDING = 3
_SETTLED_S = 8.0  # a recovery shows after 3 s, and every write has been answered after 5


class Lost(Exception):
    """The one rule is broken."""


class Operator:
    def __init__(self, team: Team) -> None:
        self._team, self._bucket = team, team.world.bucket
        self._rng = Random(f"operator {team.world.seed}")
        self.former: list[str] = []  # places that the store has closed, and would look at again
        self._own: set[str] = set()  # the processes that have run `recover`
        self.held_swaps: list[Fault] = []
        self.backup_of: dict[str, str] = {}  # by the home at which it was made

    def new_prefix(self) -> str:
        return self._bucket.place(f"s3://virtual/place{len(self._bucket.places)}").url

    async def repair(self) -> bool:
        """False if every try was refused, so that the chain cannot go on."""
        team, rng = self._team, self._rng
        for tries in range(_TRIES):
            machine = await self._choose_checkout()
            ways = [None, None, team.home] if url_of(machine) == team.home else [team.home]
            to = rng.choice([*ways, self.new_prefix()])
            discard = tries >= _TRIES_BEFORE_DISCARDING
            force = bool(to) and rng.random() < (0.7 if discard else 0.25)
            if await self._recover(machine, to, force, discard):
                return True
            self.follow_addresses()
        return False

    async def _choose_checkout(self) -> Machine:
        """Of the store's last place, or of its backup. One of an earlier place may have no way to find the store."""
        team, rng = self._team, self._rng
        if team.home in self.backup_of and rng.random() < 0.2:
            with suppress(Error):
                return await team.join(self.backup_of[team.home])
        return rng.choice([each for each in team.machines if self._leads_home(url_of(each))])

    def _leads_home(self, url: str) -> bool:
        return self._end_of_addresses(url) == self._team.home

    def _end_of_addresses(self, url: str) -> str:
        round = -1
        while (forward := forward_in(self._bucket.place(url).read(names.HEAD) or b"")) and forward.round > round:
            url, round = forward.url, forward.round
        return url

    def follow_addresses(self) -> None:
        if (url := self._end_of_addresses(self._team.home)) != self._team.home:
            self.former = [each for each in [*self.former, self._team.home] if each != url]
            self._team.home = url

    def is_open(self, url: str) -> bool:
        return kind_of(self._bucket.place(url).read(names.HEAD) or b"") == Kind.FRONT

    async def _recover(self, machine: Machine, to: str | None, force: bool, discard: bool) -> bool:
        """Whether the store takes writes afterwards."""
        team, rng = self._team, self._rng
        machine = machine.clone(f"{machine.name}-{len(team.world.machines)}")
        held = await self._keys_in(machine) & team.saved
        kept_away = {team.home, *team.reopened} - {to} if force else set()
        self._keep_writers_away(kept_away)  # as `--force` demands
        await asyncio.sleep(_SETTLED_S if kept_away else 0)
        if force and isinstance(await self.run(machine, to=to, dry_run=True), Conflict):
            force = False  # a writer has brought `head` back, so this would be a rehearsal
            self._let_writers_in(kept_away)
        options: dict[str, Any] = {"to": to, "force": force, "failover": force, "discard": discard}
        if rng.random() < 0.3:
            await self.run(machine, killed_after_s=rng.uniform(0, 4), **options)
        elif not (force or discard) and rng.random() < 0.2:
            await self._die_with_a_swap_under_way(machine, to)
        runs = [self.run(machine, **options)]
        if (
            not (force or discard)
            and rng.random() < 0.2
            and self._leads_home(url_of(rival := rng.choice(team.machines)))
        ):
            rival_to = rng.choice([None, self.new_prefix()])
            runs.append(
                self.run(rival.clone(f"rival{len(team.world.machines)}"), after_s=rng.uniform(0, 2), to=rival_to)
            )
        error, *_ = await asyncio.gather(*runs)
        if force and to and self.is_open(to) and (error is None or to != team.home):
            team.give_up(set(team.strays))
            team.home, self.former, team.reopened = to, [], set()
        else:
            self._let_writers_in(kept_away)
            self.follow_addresses()
        await asyncio.sleep(_SETTLED_S)
        if error is None:
            team.start_writing(machine)
        return await self.audit(held if error is None else set(), is_recovered=error is None, may_discard=discard)

    def _keep_writers_away(self, urls: set[str]) -> None:
        for url in urls:
            self._bucket.place(url).may_write = lambda client, key: key != names.HEAD or client in self._own

    def _let_writers_in(self, urls: set[str]) -> None:
        for url in urls:
            self._bucket.place(url).may_write = None

    async def _die_with_a_swap_under_way(self, machine: Machine, to: str | None) -> None:
        """It lands after the next disaster."""
        machine = machine.clone(f"doomed{len(self._team.world.machines)}")
        swap = self._bucket.inject(
            "hold", "PUT", names.HEAD, client=machine.name, skip=self._rng.randint(0, 2), count=1
        )
        await self.run(machine, killed_after_s=6, to=to)
        self.held_swaps.append(swap)

    async def run(
        self, machine: Machine, after_s: float = 0, killed_after_s: float | None = None, **options: Any
    ) -> Error | None:
        """Gives its error, if it had one."""
        await asyncio.sleep(after_s)
        team, node = self._team, self._team.process_on(machine)
        team.note(f"{node.name}, of {url_of(machine)}, runs recover with {options}")
        self._own.add(node.name)
        work = node.spawn(aio.recover(machine.path, environment=node.env, bucket=node.bucket, timeout=10, **options))
        await asyncio.wait([work], timeout=killed_after_s)
        if not work.done():
            node.crash()
            error: BaseException | None = Error("it was killed")
        elif (error := work.exception()) and not isinstance(error, Error):
            raise error
        how = (
            "dry run of a " * options.get("dry_run", False)
            + "forced " * options.get("force", False)
            + "discarding " * options.get("discard", False)
        )
        ending = "killed" if node.crashed else type(error).__name__ if error else "done"
        team.reached[f"{how}recovery: {ending}"] += 1
        team.note(f"{node.name} ends with: {error or work.result().finding}")
        return error if isinstance(error, Error) else None

    async def audit(self, held: set[str], *, is_recovered: bool = False, may_discard: bool = False) -> bool:
        """False if the store takes no write. `held` are the saved writes that the recovering checkout had."""
        team = self._team
        owed, strays = set(team.owed), set(team.strays)
        try:
            node = team.process_on(await team.join(team.home))
            async with await node.open(follow=False, timeout=5) as db:
                await team.put(db)  # a `head` that was put back is noticed only by a write
                keys = {record.key async for record in db.scan()}
        except Error as error:
            team.note(f"{team.home} takes no write: {error}")
            return False
        if may_discard:
            team.give_up((owed | strays if is_recovered else owed) - keys)
        if lost := (held | (set() if may_discard else owed | (strays if is_recovered else set()))) - keys:
            raise Lost(f"{team.home} lacks {len(lost)} saved writes, such as {min(lost)}")
        if is_recovered and (live := [url for url in sorted(team.reopened) if self.is_open(url)]):
            raise Lost(f"{live[0]} still takes writes, beside {team.home}")
        team.owed |= keys & team.saved
        team.machines.append(node.machine)
        self._keep_writers_away(set(filter(self.is_open, team.reopened)))  # no recovery was needed, so none closed it
        await asyncio.sleep(_SETTLED_S if team.reopened else 0)
        self.former = [url for url in self.former if not self.is_open(url)]
        team.give_up(set(team.strays))
        team.reopened = set()
        return True

    async def _keys_in(self, machine: Machine) -> set[str]:
        with suppress(Conflict, Diverged, NotLive):
            async with await self._team.process_on(machine).open(max_staleness=None, follow=False) as db:
                return {key.decode() for key, _, _ in checkout_of(db).local.view().scan(b"", SYSTEM)}
        return set()
