"""A storm in which a member of each role joins on demand, and fetches fail as well."""

from promise_check.storm import ROLES, Storm

from bucketlog_lab.store import Fault

FAILURES = ["denied", "missing", "slow_down", "hang", "html_200", "cut_body", "corrupt_body"]


class OnDemandStorm(Storm):
    on_demand = len(ROLES)  # any further members are full
    stalenesses = 0, 0, 1  # offline, a command would never get its first record

    def kept_by(self, number):
        return self.random.choice([[], [], ["k/1", "sum"]]) if number < self.on_demand else None

    def _draw_faults(self):
        kind, probability = self.random.choice(FAILURES), self.random.choice([0, 0, 0.5, 1])
        fetches = Fault(kind, "GET", f"{self.world.url}/lineages/", probability=probability, seconds=2)
        return [*super()._draw_faults(), fetches]
