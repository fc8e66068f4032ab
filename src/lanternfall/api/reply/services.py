"""What all the streams of one API server share."""

from dataclasses import dataclass

from lanternfall.api.observe.metrics import Metrics
from lanternfall.api.resume.ids import IdSigner
from lanternfall.api.resume.kept import CompletedReplies
from lanternfall.protocol.node import Node
from lanternfall.records.service import Records


@dataclass(frozen=True)
class ReplyServices:
    node: Node
    id_signer: IdSigner
    records: Records
    kept: CompletedReplies
    metrics: Metrics
