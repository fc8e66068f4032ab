from lanternfall_lab.policies.ablations.servers import SERVER_ABLATIONS
from tests.scheduler.rig import Rig


def test_with_no_decode_pool_every_server_may_be_given_a_stream():
    rig = Rig(decode=24, cores=SERVER_ABLATIONS["no-decode-pool"], engine="server", lanes=1)
    region = rig.schedulers()[0].pool.cluster_state.local
    assert [pod.is_server for pod in region.next_decoders] == [True] * 24
    assert region.light_decoders
