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
