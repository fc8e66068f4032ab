import pytest

from lanternfall.protocol.node import Member
from lanternfall.runtime import connection
from lanternfall.runtime.connection import FrameReader, Handshake, ProtocolError

ANN, BOB = Member("ann", "scheduler", "east", 1), Member("bob", "decode", "east", 2)


def tell(side: Handshake, data: bytes) -> bytes:
    return b"".join(side.receive(bytes(body)) for body in FrameReader().feed(data))


def test_both_sides_learn_who_the_other_is_and_the_key_is_never_sent():
    caller, listener = Handshake(b"the key", ANN, "bob"), Handshake(b"the key", BOB)
    hello = caller.opening()
    answer = tell(listener, hello)
    assert listener.peer is None
    proof = tell(caller, answer)
    tell(listener, proof)
    assert (caller.peer, listener.peer) == (BOB, ANN)
    assert b"the key" not in hello + answer + proof


def test_a_listener_with_another_key_is_refused():
    caller = Handshake(b"the key", ANN, "bob")
    with pytest.raises(ProtocolError, match="secret"):
        tell(caller, tell(Handshake(b"a guess", BOB), caller.opening()))


def test_a_recorded_handshake_cannot_be_replayed():
    caller, later = Handshake(b"the key", ANN, "bob"), Handshake(b"the key", BOB)
    hello = caller.opening()
    proof = tell(caller, tell(Handshake(b"the key", BOB), hello))
    with pytest.raises(ProtocolError, match="secret"):
        tell(later, hello + proof)


def test_a_listener_is_not_fooled_by_its_own_proof():
    listener = Handshake(b"the key", BOB)
    _, its_proof = FrameReader().feed(tell(listener, Handshake(b"a guess", ANN, "bob").opening()))
    with pytest.raises(ProtocolError, match="secret"):
        listener.receive(bytes(its_proof))


def test_a_node_that_has_taken_over_an_address_is_not_taken_for_the_old_one():
    with pytest.raises(ProtocolError, match="another node"):
        tell(Handshake(b"the key", BOB), Handshake(b"the key", ANN, "cat").opening())


@pytest.mark.parametrize("it_calls", [True, False])
def test_a_release_that_would_ignore_geographies_is_refused(it_calls):
    older = Member("ann", "scheduler", "east", 1, fleet_digest="0123abcd")
    ours = Handshake(b"the key", BOB, None if it_calls else "ann")
    theirs = Handshake(b"the key", older, "bob" if it_calls else None)
    answer = tell(theirs, tell(ours, theirs.opening()) if it_calls else ours.opening())
    with pytest.raises(ProtocolError, match=r"before 0\.4\.0"):
        tell(ours, answer)
    assert ours.peer is None


def test_another_version_is_named(monkeypatch):
    hello = Handshake(b"the key", ANN, "bob").opening()
    monkeypatch.setattr(connection, "VERSION", connection.VERSION + 1)
    monkeypatch.setattr(connection, "OLDEST_VERSION", connection.VERSION)
    with pytest.raises(ProtocolError, match="version"):
        tell(Handshake(b"the key", BOB), hello)
    too_new = Handshake(b"the key", ANN, "bob").opening()
    monkeypatch.undo()
    with pytest.raises(ProtocolError, match="version"):
        tell(Handshake(b"the key", BOB), too_new)


def test_a_release_that_still_speaks_the_old_version_is_let_in(monkeypatch):
    monkeypatch.setattr(connection, "VERSION", connection.VERSION + 1)
    newer = Handshake(b"the key", ANN, "bob")
    hello = newer.opening()
    monkeypatch.undo()
    older = Handshake(b"the key", BOB)
    tell(older, tell(newer, tell(older, hello)))
    assert (newer.peer, older.peer) == (BOB, ANN)


def test_a_release_that_still_speaks_the_old_version_lets_the_old_one_in(monkeypatch):
    older = Handshake(b"the key", ANN, "bob")
    hello = older.opening()
    monkeypatch.setattr(connection, "VERSION", connection.VERSION + 1)
    newer = Handshake(b"the key", BOB)
    tell(newer, tell(older, tell(newer, hello)))
    assert (older.peer, newer.peer) == (BOB, ANN)
