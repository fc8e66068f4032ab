"""Digests every message and every byte of HTTP in a simulation, each with its time.

Run as a module, it prints the digest of each run that is named, such as `hostile:5000015`.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from hashlib import sha256
from unittest.mock import patch

import msgspec

from lanternfall_lab.fuzz.api.pipes import Pipe
from lanternfall_lab.fuzz.api.run import run_api_seed
from lanternfall_lab.fuzz.run import run_seed
from lanternfall_lab.sim.network import Network

CAMPAIGNS = {"cores": run_seed, "hostile": partial(run_seed, hostile=True), "api": run_api_seed}


@contextmanager
def overheard(hear: Callable[[bytes], object]) -> Iterator[None]:
    def send(network, sender, to, message, send=Network.send):
        hear(msgspec.msgpack.encode((float(network._clock.now_s), sender.me.name, to, message)))
        send(network, sender, to, message)

    def write(pipe, data, write=Pipe.write):
        hear(msgspec.msgpack.encode((float(pipe._host.clock.now_s), pipe._host.me.name, bytes(data))))
        write(pipe, data)

    with patch.object(Network, "send", send), patch.object(Pipe, "write", write):
        yield


def digest_of(run: str) -> str:
    campaign, seed = run.split(":")
    with overheard((digest := sha256()).update):
        CAMPAIGNS[campaign](int(seed))
    return digest.hexdigest()


if __name__ == "__main__":
    for run in sys.argv[1:]:
        print(run, digest_of(run))
