"""What every node reports to Prometheus. The hot path keeps plain integers, read only when scraped."""

from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lanternfall.runtime.node import Station

# An alert on an increase cannot see the first one unless the series began at 0.
_WATCHED_TROUBLES = ("core_error", "full_queue", "protocol_error")


class StationMetrics(Collector):
    def __init__(self, station: Station) -> None:
        self._station = station

    def collect(self) -> Iterator[Metric]:
        port, in_touch = self._station.port, self._station.membership.in_touch
        yield CounterMetricFamily("lanternfall_messages_sent", "To other nodes.", port.sent_messages)
        yield CounterMetricFamily(
            "lanternfall_messages_received", "From other nodes.", port.received_messages
        )
        yield GaugeMetricFamily(
            "lanternfall_members", "Nodes that this one knows of.", len(port.roll.members)
        )
        yield GaugeMetricFamily("lanternfall_store_in_touch", "1 while the store answers.", in_touch)
        troubles = CounterMetricFamily(
            "lanternfall_node_troubles", "Dropped messages and connections, and bugs.", labels=["kind"]
        )
        for kind in sorted({*_WATCHED_TROUBLES, *port.troubles}):
            troubles.add_metric([kind], port.troubles[kind])
        troubles.add_metric(["over_link_share"], sum(pacer.dropped for pacer in port.pacers.values()))
        yield troubles
