import json
import subprocess
import sys

import pytest

CHATTERBOX = """
import logging, pathlib, sys
from lanternfall.runtime.process import log_to
log_to(pathlib.Path(sys.argv[1]), "ann", and_stdout=True)
for number in range(20_000):
    logging.info("request", extra={"request_id": number})
"""


STALLED = """
import logging, os, pathlib, sys
from lanternfall.runtime.process import log_to, logging_in_background
os.mkfifo(sys.argv[1])  # Opening it waits for ever, as a write to a stalled disk does.
log_to(pathlib.Path(sys.argv[1]), "ann")
with logging_in_background():
    logging.info("request")
os._exit(0)
"""


@pytest.mark.live
def test_a_disk_that_stalls_does_not_stop_whoever_logs(tmp_path):
    subprocess.run([sys.executable, "-c", STALLED, tmp_path / "log"], timeout=60, check=True)


@pytest.mark.live
def test_a_reader_of_standard_output_that_hangs_holds_up_neither_logging_nor_exit(tmp_path):
    with subprocess.Popen(
        [sys.executable, "-c", CHATTERBOX, tmp_path / "log"], stdout=subprocess.PIPE
    ) as node:
        try:
            assert node.wait(60) == 0
        finally:
            node.kill()
        assert json.loads(node.stdout.readline()).items() >= {"node": "ann", "request_id": 0}.items()
    assert len((tmp_path / "log").read_text().splitlines()) == 20_000


GIVES_UP_ON_TLS = """
import asyncio, contextlib, pathlib, socket, ssl, sys, threading, time, uvloop
from lanternfall.cluster.local.up import tls_from
from lanternfall.runtime.process import log_to
folder = pathlib.Path(sys.argv[1])
tls, context = tls_from(folder / "tls", []), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
context.load_cert_chain(tls.cert_file, tls.key_file)
log_to(folder / "log", "ann")

def answer(listener):
    with contextlib.suppress(OSError):
        context.wrap_socket(listener.accept()[0], server_side=True).close()

async def give_up(turns):
    listener, loop = socket.create_server(("127.0.0.1", 0)), asyncio.get_running_loop()
    threading.Thread(target=answer, args=[listener], daemon=True).start()
    line = socket.create_connection(listener.getsockname())
    call = loop.create_connection(asyncio.Protocol, sock=line, ssl=tls.dialling, server_hostname="127.0.0.1")
    calling = asyncio.create_task(call)
    for _ in range(turns):
        await asyncio.sleep(0)
    calling.cancel()
    time.sleep(0.2)  # The process stalls, and the peer's answer arrives.
    await asyncio.wait([calling])
    loop.call_exception_handler({"message": "a bug", "exception": RuntimeError("the handler is closed")})

for turns in (1, 2, 3):
    uvloop.run(give_up(turns))
"""


@pytest.mark.live
def test_a_call_that_is_given_up_as_its_tls_handshake_ends_logs_no_exception(tmp_path):
    subprocess.run([sys.executable, "-c", GIVES_UP_ON_TLS, tmp_path], timeout=60, check=True)
    lines = (tmp_path / "log").read_text().splitlines()
    assert [json.loads(line)["message"] for line in lines] == ["a bug"] * 3


def test_no_line_has_the_text_of_an_exception_that_may_quote_a_request(tmp_path):
    program = """
import logging, pathlib, sys
from lanternfall.runtime.process import log_to
log_to(pathlib.Path(sys.argv[1]), "ann")
try:
    try:
        int(sys.argv[2])
    except ValueError as error:
        raise ExceptionGroup(sys.argv[2], [error])
except Exception:
    logging.getLogger("lanternfall.api.server").exception("a request could not be handled")
"""
    subprocess.run([sys.executable, "-c", program, tmp_path / "log", "private"], timeout=60, check=True)
    line = (tmp_path / "log").read_text()
    assert "private" not in line and "ValueError" in line and "line 7" in line
