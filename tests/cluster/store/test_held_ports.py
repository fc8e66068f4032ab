"""A store node may start again before its last server's pacer and monitor have let go of their ports."""

import errno
import socket

import pytest

from lanternfall.cluster.store import server


def test_a_port_that_is_about_to_be_freed_is_waited_for(monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as dying:
        port = dying.getsockname()[1]
        monkeypatch.setattr(server, "sleep", lambda _: dying.close())
        with server._listen("127.0.0.1", port) as listener:
            assert listener.getsockname()[1] == port


def test_a_port_that_stays_taken_is_an_error(monkeypatch):
    monkeypatch.setattr(server, "_AWAIT_PORT_S", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as other, pytest.raises(OSError) as raised:
        server._listen("127.0.0.1", other.getsockname()[1])
    assert raised.value.errno == errno.EADDRINUSE
