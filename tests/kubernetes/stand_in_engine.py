"""The lab's stand-in for vLLM, with the plugin, for a test that needs more engines than a machine can run."""

import argparse
import asyncio

from aiohttp import web

from lanternfall_lab.emulation.fake_vllm import FakeVllm


async def serve() -> None:
    parser = argparse.ArgumentParser()
    for flag in ("--host", "--port", "--served-model-name"):
        parser.add_argument(flag)
    options, engine = parser.parse_known_args()[0], FakeVllm()
    engine.token_s, engine.has_plugin, engine.served_name = 0.05, True, options.served_model_name
    await engine.start()
    await web.TCPSite(engine.runner, options.host, int(options.port)).start()
    await asyncio.Future()


if __name__ == "__main__":
    asyncio.run(serve())
