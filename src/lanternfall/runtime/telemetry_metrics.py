"""What every node reports to Prometheus. The hot path keeps plain integers, read only when scraped."""

from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lanternfall.runtime.node import NodeRuntime

# An alert on an increase cannot see the first one unless the series began at 0.
_WATCHED_TROUBLES = ("core_error", "full_queue", "protocol_error")


class RuntimeMetrics(Collector):
    def __init__(self, runtime: NodeRuntime) -> None:
        self._runtime = runtime

    def collect(self) -> Iterator[Metric]:
        io, in_touch = self._runtime.io, self._runtime.membership.in_touch
        yield CounterMetricFamily("lanternfall_messages_sent", "To other nodes.", io.sent_messages)
        yield CounterMetricFamily("lanternfall_messages_received", "From other nodes.", io.received_messages)
        yield GaugeMetricFamily(
            "lanternfall_members", "Nodes that this one knows of.", len(io.member_list.members)
        )
        yield GaugeMetricFamily("lanternfall_store_in_touch", "1 while the store answers.", in_touch)
        troubles = CounterMetricFamily(
            "lanternfall_node_troubles", "Dropped messages and connections, and bugs.", labels=["kind"]
        )
        for kind in sorted({*_WATCHED_TROUBLES, *io.troubles}):
            troubles.add_metric([kind], io.troubles[kind])
        troubles.add_metric(["over_link_share"], sum(pacer.dropped for pacer in io.pacers.values()))
        yield troubles
