from msgspec.structs import replace

from lanternfall.link.pacer import TERM_S, Pacer, QuotaLease
from lanternfall.protocol.node import Node
from tests.link.rig import Rig, two_regions


def test_however_many_guests_come_only_as_many_send_as_there_are_seats_and_a_lost_seat_is_taken():
    fleet = two_regions(1)
    fleet = replace(fleet, regions=tuple(replace(region, guests=2) for region in fleet.regions))
    rig, pacers, sent = Rig(fleet), {}, []
    for name in ("w", "x", "y", "z"):
        host = rig.cluster.add(name, "scheduler", "a", Node)
        quota_lease = QuotaLease(host, fleet)
        quota_lease.start()
        pacers[name] = Pacer(host, fleet, "b", sent.append, quota_lease)

    def senders_over(seconds: float) -> set[str]:
        for _ in range(int(seconds)):
            sent.clear()
            for name, pacer in pacers.items():
                if rig.cluster.hosts[name].running:
                    pacer.send(100, name)
            rig.run(1)
            assert len(set(sent)) <= 2
        return set(sent)

    frozen, stays = senders_over(3 * TERM_S)
    rig.cluster.hosts[frozen].pause()
    (heir,) = senders_over(2 * TERM_S) - {stays}
    rig.cluster.hosts[frozen].wake()
    assert senders_over(2 * TERM_S) == {stays, heir}
