"""Pods' addresses are not known in advance, so on Kubernetes all nodes share one self-signed certificate."""

import asyncio
import ssl

import pytest

from lanternfall.cluster.local.up import tls_from
from lanternfall.runtime.tls import Tls
from tests.deploy.manifests import self_signed


def as_mounted(folder):
    folder.mkdir()
    secret = self_signed(folder)
    for name, key in ("ca.pem", "tls.crt"), ("cert.pem", "tls.crt"), ("key.pem", "tls.key"):
        (folder / name).write_text(secret[key])
    return Tls(folder)


async def dial(caller, listener):
    def greet(_, writer):
        writer.write(b"hello\n")
        writer.close()

    async with await asyncio.start_server(greet, "127.0.0.1", 0, ssl=listener.for_peers) as server:
        address = server.sockets[0].getsockname()
        reader, writer = await asyncio.open_connection(*address, ssl=caller.dialling, server_hostname="a-pod")
        said = await reader.readline()
        writer.close()
        return said


async def test_a_self_signed_certificate_serves_at_any_address_and_no_other_does(tmp_path):
    ours, strangers = as_mounted(tmp_path / "ours"), as_mounted(tmp_path / "strangers")
    issued = tls_from(tmp_path / "issued", ["127.0.0.1"])
    assert await dial(ours, ours) == b"hello\n"
    for caller, listener in (ours, strangers), (issued, issued):
        with pytest.raises(ssl.SSLCertVerificationError):
            await dial(caller, listener)
