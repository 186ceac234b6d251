"""What every workload stands on: the harness, with a seeded store, the fleet's layout and the record of the run."""

import argparse
import contextlib
import importlib.util
import shutil
import sysconfig
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec

import bucketlog
from bucketlog import aio
from bucketlog.environment import Environment
from bucketlog.tuning import Tuning
from bucketlog_lab.bench import cpu
from bucketlog_lab.bench.dataset import Checksum, Seed, append_records
from bucketlog_lab.bench.layout import Layout, links_of
from bucketlog_lab.bench.records import HostRecord, Mark
from bucketlog_lab.fleet import FleetError, Link, harness
from bucketlog_lab.fleet.harness import CORES, SET_UP_TIMEOUT_S, Harness, client_of, count
from bucketlog_lab.store import SiteLink
from bucketlog_lab.store.settings import PROFILES

RECORDS_A_TASK = 100_000
DELETES_AT_ONCE = 32
MARK_EVERY_S, MARKING_S = 0.1, 5.0


def add_arguments(parser: argparse.ArgumentParser, *, many_hosts: bool = True) -> None:
    harness.add_arguments(parser, "s3://bucketlog/bench", many_hosts=many_hosts)
    group = parser.add_argument_group("the setting")
    group.add_argument("--records", type=count, default=100_000, help="to seed a new store with (%(default)s)")
    group.add_argument("--large-records", action="store_true", help="of which 40 million make 3 GB, and not 0.8")
    group.add_argument(
        "--profile", choices=[*PROFILES, "none"], default="s3", help="none has no latency, limit or link"
    )
    links = group.add_mutually_exclusive_group()
    links.add_argument("--all-near", action="store_true", help="put every site next to the store")
    links.add_argument("--real-links", action="store_true", help="leave the links to the network; a host has one site")
    links.add_argument("--link-share", type=float, default=1, help="of the links' bandwidth, for a smaller fleet (1)")
    group.add_argument("--no-sharing", action="store_true", help="give every checkout a machine of its own")
    group.add_argument("--mirror", action="store_true", help="give the store a mirror, whose latency is assumed")
    group.add_argument("--warm-up-s", type=float, default=0, help="at least this long open before the start")
    group.add_argument("--timeline", action="store_true", help="also print tables of where the commits' time went")
    group.add_argument("--json", action="store_true", help="print the figures as one line of JSON")
    if many_hosts:
        group.add_argument("--out", help="write this host's records here, for `bench report`")


class BenchHarness(Harness):
    command: Path  # the `bucketlog` of the product that is measured

    def __init__(self, workload: str, args: argparse.Namespace) -> None:
        super().__init__(args)
        self.record = HostRecord(workload, self.options, self.run, args.host_index, CORES)
        self.struck: dict[int, str] = {}  # members that the harness hit with "kill" or "pause"
        self.members: list[int] = []  # this host's
        self.more_links: dict[str, SiteLink] = {}  # of sites that a workload adds
        self.seeding_sizes: dict[str, int] = {}  # of `Tuning`

    def find_product(self) -> None:
        self.record.product, scripts = self.call(_find_product, None)
        self.command = Path(scripts, "bucketlog")

    def members_have(self, package: str) -> bool:
        return bool(self.call(_is_installed, package))

    def place(self, layout: Layout) -> None:
        self.record.layout = layout = Layout(layout.sizes, shares_machines=not self.args.no_sharing)
        self.members = layout.among(self.hosts.count, by_site=self.args.real_links)[self.hosts.index]
        if self.args.real_links and self.members:
            self.say(f"this host is at the site {layout.site_of(self.members[0])}")

    def client(self, member: int) -> str:
        """The access key id, from which the store knows a member's site."""
        return f"{self.record.layout.site_of(member)}.{client_of(member)}"

    def member_environ(self, member: int) -> dict[str, str]:
        return self.environ(self.client(member), self.folder / "machines" / self.record.layout.machine_of(member))

    def keeping_bytecode(self) -> dict[str, str]:
        """Variables for commands whose start is timed, since an installed package is compiled."""
        return {"PYTHONDONTWRITEBYTECODE": "", "PYTHONPYCACHEPREFIX": str(self.scratch / "bytecode")}

    def set_profile(self, *, timed: bool) -> None:
        """Setting up and auditing run at the store's full speed, with no faults."""
        if self.hosts.leads:
            is_slow = timed and self.args.profile in PROFILES
            self.store.clear_faults()
            self.store.set_profile(self.args.profile if is_slow else None)
            self.store.set_links(links_of(self.options) | self.more_links if is_slow and not self.args.all_near else {})

    def seed(self) -> Seed:
        """Create and fill the store, unless an earlier run has."""
        key = f"{self.url}-lab/seed"
        self.set_profile(timed=False)
        if self.hosts.leads and self.store.read(key) is None:
            self.store.write(key, msgspec.json.encode(self._fill()))
        if self.hosts.leads:
            self.set_or_remove_mirror()
        self.hosts.exchange()
        self.record.seed = msgspec.json.decode(self.store.read(key) or b"", type=Seed)
        if self.record.seed.large_records != self.args.large_records:
            how = "with" if self.record.seed.large_records else "without"
            raise FleetError(f"This store was seeded {how} --large-records. Run {how} it, or give another --url.")
        return self.record.seed

    def mark(self, name: str, moment: float | None = None) -> None:
        """Note the store's counts, after waiting for `moment`. Reports take the difference of two marks."""
        if moment is not None:
            self.hosts.sleep_until(moment)
        if self.hosts.leads:
            self.record.marks[name] = Mark(
                self.hosts.now(), self.store.stats().rows, self.store.lag_s(), self._pace_ms()
            )

    def mark_again_before(self, name: str, moment: float) -> None:
        """Wait for `moment`, and keep moving a mark towards it. Counts that come after it are too late to use."""
        if self.hosts.leads:
            self.hosts.sleep_until(moment - MARKING_S)
            pace_ms, lag_s = self._pace_ms(), self.store.lag_s()
            while (asked := self.hosts.now()) < moment:
                mark = Mark(asked, self.store.stats().rows, lag_s, pace_ms)
                if self.hosts.now() < moment:
                    self.record.marks[name] = mark
                self.hosts.sleep_until(min(moment, asked + MARK_EVERY_S))
        self.hosts.sleep_until(moment)

    def sampling_cpu(self) -> contextlib.AbstractContextManager[None]:
        store_pids = self.store.pids() if urlsplit(self.store.endpoint).hostname in ("127.0.0.1", "localhost") else []
        return cpu.sampling(self.record.cpu, self.hosts.now, store_pids)

    def forget_earlier_fleets(self) -> None:
        """Their machines would be counted for ten minutes more. Call it while no checkout is open."""
        for news in self.folder.glob("machines/*/bucketlog-log"):
            shutil.rmtree(news)
        if self.hosts.leads:
            with ThreadPoolExecutor(DELETES_AT_ONCE) as pool:
                list(pool.map(self.store.delete, self.store.list(f"{self.url}/census/")))

    def _pace_ms(self) -> int:
        from bucketlog.protocol.head import HeadBytes  # members import this module too, perhaps beside an older product

        with contextlib.suppress(bucketlog.Error):
            return HeadBytes(self.store.read(f"{self.url}/head") or b"").header.pace_ms
        return 0

    def _fill(self) -> Seed:
        records, large = self.args.records, self.args.large_records
        self.say(f"seeding {records:,} records")
        seed = Seed(0, Checksum(), Checksum(), large)
        with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
            path = f"{scratch}/records.jsonl"
            tasks = [(path, n, min(records, n + RECORDS_A_TASK), large) for n in range(0, records, RECORDS_A_TASK)]
            launches = [(task, self.environ("harness")) for task in tasks]
            for everything, busy_area in self.fleet.map(append_records, launches, CORES, SET_UP_TIMEOUT_S):
                seed.everything.merge(Checksum(*everything))
                seed.busy_area.merge(Checksum(*busy_area))
            seed.commit = self.call(_import, (self.url, f"{scratch}/checkout", path, self.seeding_sizes))
        return seed


async def _find_product(_link: Link, _argument: None) -> tuple[str, str]:
    return str(Path(bucketlog.__file__).resolve().parent), sysconfig.get_path("scripts")


async def _is_installed(_: Link, package: str) -> bool:
    return importlib.util.find_spec(package) is not None


async def _import(_: Link, task: tuple[str, str, str, dict[str, Any]]) -> int:
    url, checkout, path, sizes = task
    await aio.init(url, checkout)
    async with aio.open(checkout, environment=Environment(Tuning(**sizes))) as db:
        await db.import_file(path)
        await db.snapshot()
        return (await db.sync()).commit
