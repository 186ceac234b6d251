"""The reference fleet: which site and machine each checkout is on, and which test host runs it."""

import math
from collections import defaultdict
from itertools import takewhile
from typing import Any, Self

from msgspec import Struct

from bucketlog_lab.fleet import FleetError
from bucketlog_lab.store import SiteLink

CLOUD, OFFICE, FAR = "cloud", "office", "far"
LINKS = {OFFICE: SiteLink(0.040, 1e9 / 8), FAR: SiteLink(0.200, 300e6 / 8)}
THROWAWAY = "throwaway"  # runners in the cloud that come and go
CHECKOUTS_A_CLOUD_MACHINE = 20
CHECKOUTS_A_MACHINE = {CLOUD: CHECKOUTS_A_CLOUD_MACHINE, THROWAWAY: 3}  # and one at any other site
MONTH_S = 30 * 86_400
TRANSFER_DOLLARS_A_GB = 0.09  # for what the store sends over the links


class Layout(Struct):
    """Members are numbered through the sites in order, so the first seven in ten, the runners, are in the cloud."""

    sizes: dict[str, int]
    shares_machines: bool = True

    @classmethod
    def reference(cls, checkouts: int) -> Self:
        cloud, far = math.ceil(checkouts * 7 / 10), checkouts // 10
        return cls({CLOUD: cloud, OFFICE: checkouts - cloud - far, FAR: far})

    @property
    def sites(self) -> list[str]:
        return [site for site, size in self.sizes.items() if size]

    @property
    def machine_count(self) -> int:
        return sum(len(self.machines(site)) for site in self.sites)

    def members(self, site: str) -> range:
        first = sum(self.sizes[earlier] for earlier in takewhile(lambda name: name != site, self.sizes))
        return range(first, first + self.sizes.get(site, 0))

    def site_of(self, member: int) -> str:
        for site, size in self.sizes.items():
            if (member := member - size) < 0:
                return site
        raise IndexError("the fleet has no such member")

    def machine_of(self, member: int) -> str:
        site = self.site_of(member)
        together = CHECKOUTS_A_MACHINE.get(site, 1) if self.shares_machines else 1
        return f"{site}-{member - self.members(site).index(member) % together}"

    def machines(self, site: str) -> list[list[int]]:
        """The members of each."""
        machines = defaultdict(list)
        for member in self.members(site):
            machines[self.machine_of(member)].append(member)
        return list(machines.values())

    def among(self, hosts: int, *, by_site: bool) -> list[list[int]]:
        """Each host's members. A machine is never split, and with `by_site` a host has only one site's."""
        shares: list[list[int]] = [[] for _ in range(hosts)]
        host_sites = self._host_sites(hosts) if by_site else None
        for site in self.sites:
            eligible = [share for host, share in enumerate(shares) if not host_sites or host_sites[host] == site]
            for machine in self.machines(site):
                min(eligible, key=len).extend(machine)
        return shares

    def _host_sites(self, hosts: int) -> list[str]:
        """In proportion and in order: of 20 hosts, 14 in the cloud, then 4 in the office and 2 far."""
        counts = dict.fromkeys(self.sites, 1)
        if hosts < len(counts):
            raise FleetError(f"--real-links needs a host for each of the {len(counts)} sites.")
        for _ in range(hosts - len(counts)):
            counts[max(counts, key=lambda site: self.sizes[site] / counts[site])] += 1
        return [site for site, count in counts.items() for _ in range(count)]


def links_of(options: dict[str, Any]) -> dict[str, SiteLink]:
    share, is_real = options["link_share"], options["real_links"]
    narrowed = {site: SiteLink(link.round_trip_s, share * link.bytes_per_s, is_real) for site, link in LINKS.items()}
    return {} if options["all_near"] else narrowed


def evenly(chosen: int, checkouts: int) -> list[int]:
    """That many members, with the same share of every site and machine."""
    return [rank * checkouts // chosen for rank in range(chosen)]
