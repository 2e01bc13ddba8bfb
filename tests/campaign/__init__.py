"""Records what clients and the operator observe of a cluster, and checks the record against Floe's promises.

    with Recording(cluster, directory) as recording:
        recording.start_recorders(range(node_count))
        recording.wait_for_progress(range(node_count))
        recording.detach_nodes([3, 4], deadline_seconds=30)
        assert recording.scan_registers(0)
    assert check_history(load_history(directory)) == []

`scripts/fault-campaign` does this under a seeded schedule of faults. This package uses only Floe's public interface.
"""

from campaign.checker import check_history
from campaign.history import Violation, load_history
from campaign.recording import Recording

__all__ = ["Recording", "Violation", "check_history", "load_history"]
