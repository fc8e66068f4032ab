"""`up` forks its nodes after it has imported them, and the request log tells connections apart by their ids."""

import multiprocessing
import subprocess
import sys
from pathlib import Path

from lanternfall.api.request_log.records import unpack
from lanternfall_lab.fuzz.api.world import World, run_in_virtual_time
from tests.engine.vllm.test_rival_replies import TOKEN_S, read_from, slow_client


def print_first_id(seed: int) -> None:
    async def story(world: World) -> None:
        client, name = slow_client(world), world.schedulers[0]
        await read_from(client, name, None, 1.5 * TOKEN_S)
        print(unpack(world.servers[name].streams.request_log.recall(client.id))[0].connection, flush=True)

    run_in_virtual_time(seed, story)


def test_a_scheduler_that_is_forked_again_does_not_reuse_its_connection_ids():
    command = [sys.executable, "-m", "tests.engine.vllm.test_connection_ids"]
    run = subprocess.run(command, cwd=Path(__file__).parents[3], capture_output=True, text=True, check=True)
    one, other = map(int, run.stdout.split())
    assert one != other


if __name__ == "__main__":
    for seed in range(2):
        child = multiprocessing.get_context("fork").Process(target=print_first_id, args=[seed])
        child.start()
        child.join()
