from types import SimpleNamespace

from lanternfall.cluster.local.manifest_writer import MachineReport, ManifestWriter, _checksum
from lanternfall.cluster.manifest import NodeEntry


def nodes_of(machine, pid=1):
    return [NodeEntry(f"pod-{machine}", "decode", "us-east", pid, "http://127.0.0.1:1", machine, True)]


async def test_a_machine_is_sent_only_the_lists_that_it_lacks():
    writer = ManifestWriter(SimpleNamespace(layout=SimpleNamespace(fleet=None)), lambda: nodes_of(0), print)
    writer.serving, writer.write_soon = True, lambda: None
    writer.on_report(MachineReport(2, nodes_of(2)))
    everyone = writer.on_report(MachineReport(1, nodes_of(1)))  # Its first report lists none.
    assert everyone == {machine: nodes_of(machine) for machine in range(3)}

    report = MachineReport(1, nodes_of(1), {machine: _checksum(nodes) for machine, nodes in everyone.items()})
    assert writer.on_report(report) == {}
    writer.on_report(MachineReport(2, nodes_of(2, pid=2)))
    assert writer.on_report(report) == {2: nodes_of(2, pid=2)}
