"""A storm in which a member of each role joins on demand, and fetches fail as well."""

import json
import os
import sys
import uuid

from promise_check.client import Client
from promise_check.storm import ROLES, Storm

from bucketlog_lab.store import Fault

COLD_KEYS = [f"cold/{number}" for number in range(600)]
FAILURES = ["denied", "missing", "slow_down", "hang", "html_200", "cut_body", "corrupt_body"]


class OnDemandStorm(Storm):
    client_module = "promise_check.on_demand"
    on_demand = len(ROLES)  # any further members are full
    stalenesses = 0, 0, 1  # offline, a command would never get its first record

    def kept_by(self, number):
        return self.random.choice([[], [], ["k/1", "sum"]]) if number < self.on_demand else None

    def _draw_faults(self):
        kind, probability = self.random.choice(FAILURES), self.random.choice([0, 0, 0.5, 1])
        fetches = Fault(kind, "GET", f"{self.home}/lineages/", probability=probability, seconds=2)
        return [*super()._draw_faults(), fetches]


class ColdClient(Client):
    """The usual keys are so busy that they are nearly always held."""

    def key(self):
        return self.random.choice([super().key(), self.random.choice(COLD_KEYS)])

    def upkeep(self, driver):
        if self.read(driver, "scan", "cold/10").get("rows") == []:  # as at first, or after a long rewind
            id, put = uuid.uuid4().hex, {key: self.random.randbytes(500).hex() for key in COLD_KEYS}
            with self.calling("write", id, txn={"put": put}) as answer:
                answer.update(driver.write(put=put, message=id))
            with self.calling("snapshot"):
                driver.db.snapshot()
        super().upkeep(driver)


if __name__ == "__main__":
    path, url, role, staleness, is_harmed, keep = json.loads(sys.argv[3])
    ColdClient(sys.argv[2], path, role=role, staleness=staleness, is_harmed=is_harmed, keep=keep).live(url, role)
    os._exit(0)
