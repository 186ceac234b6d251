"""Everything that goes wrong in the fault phase. Each public function of these modules is one kind of fault."""

import inspect

from bucketlog_lab.simulation.faults import disks, processes, store
from bucketlog_lab.simulation.faults.fault_phase import FaultPhase, Strike

__all__ = ["FAULTS", "FaultPhase"]

FAULTS: dict[str, Strike] = {
    name.replace("_", " "): function
    for module in (store, processes, disks)
    for name, function in inspect.getmembers(module, inspect.isfunction)
    if function.__module__ == module.__name__ and not name.startswith("_")
}
