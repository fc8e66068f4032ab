"""Gives vLLM's OffloadingConnector plain copies, without which it refuses a CPU. It runs in vLLM's environment."""

import torch
from vllm.v1.kv_offload.base import OffloadingWorker, TransferResult
from vllm.v1.kv_offload.cpu.spec import CPUOffloadingSpec


class Copier(OffloadingWorker):
    def __init__(self, caches, blocks):
        self.device = [each.tensor.view(torch.int8).view(-1, each.page_size_bytes) for each in caches.tensors]
        self.host = [each.new_zeros(blocks, each.shape[1]) for each in self.device]
        self.finished = []

    def submit_store(self, job_id, src_spec, dst_spec):
        return self.copy(job_id, zip(self.device, self.host, strict=True), src_spec, dst_spec)

    def submit_load(self, job_id, src_spec, dst_spec):
        return self.copy(job_id, zip(self.host, self.device, strict=True), src_spec, dst_spec)

    def copy(self, job_id, pairs, src_spec, dst_spec):
        for source, target in pairs:
            target[dst_spec.block_ids.tolist()] = source[src_spec.block_ids.tolist()]
        self.finished.append(TransferResult(job_id, True))
        return True

    def get_finished(self):
        finished, self.finished = self.finished, []
        return finished

    def wait(self, job_ids):
        pass


class HostTier(CPUOffloadingSpec):
    def get_worker(self, kv_caches):
        return Copier(kv_caches, self.num_chunks)
