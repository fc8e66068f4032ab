"""One region's desired state: which pods should exist, which have ended, and the newest term that it has seen.

Kubernetes cannot make creating a pod conditional on anything else, so orders are not acted on directly. They
go into this desired state, which is one ConfigMap and is written by compare-and-set. The term and the orders
therefore change together or not at all, and pods are then made to match. Nothing here does I/O.
"""

from collections.abc import Iterable, Mapping

from msgspec import Struct, field

from lanternfall.protocol.control_messages_cloud import Ending, Instance, LaunchOrder
from lanternfall.providers.kubernetes_api import Object

_KEPT_ENDINGS = 200
# In boot times. An autoscaler gets that long to find a node, and the pod that much longer to be ready.
_SCHEDULE_BOOTS, _READY_BOOTS = 2, 5
_MIN_BOOT_S = 60.0


class PodRental(Struct):
    order: LaunchOrder
    ordered_at: float  # Unix time.
    made: bool = False  # Its pod has been seen. If that goes, it is not made again.
    booted: bool = False


class DesiredPods(Struct):
    term: int = 0
    rentals: dict[str, PodRental] = field(default_factory=dict)
    endings: dict[str, Ending] = field(default_factory=dict)

    def launch(self, order: LaunchOrder, quota_pods: int, now: float) -> None:
        if order.name not in self.rentals and order.name not in self.endings:
            self.rentals[order.name] = PodRental(order, now)
            if len(self.rentals) > quota_pods:
                self.end(order.name, "quota")

    def end(self, name: str, ending: Ending) -> None:
        if self.rentals.pop(name, None):
            self.endings[name] = ending
            self.endings = dict(list(self.endings.items())[-_KEPT_ENDINGS:])

    def observe(self, pods: Mapping[str, Object], made: Iterable[str], boot_s: float, now: float) -> None:
        """`made` names the pods known to have been made before `pods` was listed."""
        for name in set(made) - pods.keys():
            self.end(name, "preempted")
        for name in self.rentals.keys() & pods.keys():
            rental, status = self.rentals[name], pods[name].get("status", {})
            holds = {condition["type"]: condition["status"] for condition in status.get("conditions", ())}
            rental.made, rental.booted = True, rental.booted or holds.get("Ready") == "True"
            boots = 0.0 if rental.booted else (now - rental.ordered_at) / max(boot_s, _MIN_BOOT_S)
            if status.get("phase") in ("Failed", "Succeeded"):
                self.end(name, "preempted" if rental.booted else "boot-failure")
            elif boots > _SCHEDULE_BOOTS and holds.get("PodScheduled") == "False":
                self.end(name, "stock-out" if rental.order.spot else "boot-failure")
            elif boots > _READY_BOOTS:
                self.end(name, "boot-failure")

    def instances(self, pods: Mapping[str, Object], now: float) -> list[Instance]:
        def instance(rental: PodRental) -> Instance:
            age_s = max(now - rental.ordered_at, 0.0)
            if is_going(pods.get(rental.order.name)):
                return Instance(rental.order, "noticed", age_s)
            return Instance(rental.order, "running" if rental.booted else "booting", age_s)

        return [instance(rental) for rental in self.rentals.values()]


def is_going(pod: Object | None) -> bool:
    """It has been deleted or evicted, and is in its grace period."""
    return pod is not None and "deletionTimestamp" in pod["metadata"]
