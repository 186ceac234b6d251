"""What the models take as given."""

import math
import random
from typing import Self

from msgspec import Struct

from bucketlog_lab.bench.layout import Layout, links_of
from bucketlog_lab.bench.records import Results
from bucketlog_lab.store import SiteLink
from bucketlog_lab.store.settings import EXPRESS_PROFILES, PROFILES, Latency, Profile

COMMIT_BYTES = 66  # of log, for a typical commit in a large round
PYTHON_START_S = 0.015
NO_LINK = SiteLink(0.0, 1e18)


class Setting(Struct):
    profile: Profile
    layout: Layout
    links: dict[str, SiteLink]
    mirror: Profile | None = None  # only the models of steady loads know of one

    @classmethod
    def of(cls, results: Results) -> Self | None:
        """None if the store had no latency, and so there is no floor."""
        profile = PROFILES.get(results.options["profile"])
        mirror = EXPRESS_PROFILES.get(results.options["profile"]) if results.options.get("mirror") else None
        return cls(profile, results.lead.layout, links_of(results.options), mirror) if profile else None

    def link(self, site: str) -> SiteLink:
        return self.links.get(site, NO_LINK)

    def most_commits_followed_per_s(self) -> float:
        """Every machine of a site downloads the whole log through the one link."""
        machines = {site: len(self.layout.machines(site)) for site in self.layout.sites if site in self.links}
        return min((self.links[s].bytes_per_s / machines[s] / COMMIT_BYTES for s in machines), default=math.inf)


def draw(rng: random.Random, latency: Latency) -> float:
    return rng.lognormvariate(*latency.lognormal())
