"""The emulated cloud's API: the node that controllers send their orders to."""

from lanternfall.protocol.control_messages_cloud import AskListing, Launch, Terminate
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO
from lanternfall_lab.emulation.cloud import Cloud


class CloudApi(Node):
    """Must be named `CLOUD_NODE`."""

    def __init__(self, io: NodeIO, config: ClusterConfig, cloud: Cloud) -> None:
        super().__init__(io, config)
        self._cloud = cloud
        self.handlers = {AskListing: self._on_ask, Launch: self._on_launch, Terminate: self._on_terminate}

    def _on_ask(self, sender: str, ask: AskListing) -> None:
        self._cloud.admit(ask.term)
        self.io.send(sender, self._cloud.listing(ask.number))

    def _on_launch(self, sender: str, launch: Launch) -> None:
        if self._cloud.admit(launch.term):
            self._cloud.launch(launch.order)

    def _on_terminate(self, sender: str, terminate: Terminate) -> None:
        if self._cloud.admit(terminate.term):
            self._cloud.terminate(terminate.name)
