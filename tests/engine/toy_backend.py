"""The least that a backend must have. Its server takes token ids, and has no metrics, logprobs or hand-offs."""

import json
from array import array

from lanternfall.engine.remote.backend import Backend
from lanternfall.engine.remote.client import PROBE_SALT, EngineClient, Output, PrefillResult
from lanternfall.protocol.request import RenderedPrompt
from lanternfall.protocol.tokens import AT_LENGTH, GOES_ON, STOPPED

ENDS = {None: GOES_ON, "stop": STOPPED, "length": AT_LENGTH}


class ToyClient(EngineClient):
    key_variable = "TOY_KEY"

    async def check(self):
        card = json.loads(await self.get("/v1/models"))["data"][-1]
        self.model, self.model_source, self.window_tokens = card["id"], card["root"], card["max_model_len"]

    async def post(self, path, **body):
        async with self._call("POST", path, json=body) as response:
            return await response.json()

    async def detokenize(self, tokens):
        return (await self.post("/detokenize", tokens=tokens))["prompt"]

    async def probe(self, *, ask_for_handoff):
        await self.prefill(bytes(4), PROBE_SALT)
        return False

    async def prefill(self, prompt, salt, **_):
        async for _output in self._stream(prompt, salt, max_tokens=1):
            pass
        return PrefillResult(None, None)

    def generate(self, generation):
        options = {"max_tokens": generation.max_tokens, "temperature": generation.sampling.temperature}
        return self._stream(generation.prompt, generation.salt, **options)

    async def _stream(self, prompt, salt, **options):
        def body_with(cache_salt):
            body = {"model": self.model, "prompt": array("I", prompt).tolist(), "cache_salt": cache_salt}
            return json.dumps(body | options | {"stream": True}).encode()

        async with self._guarded_call("/v1/completions", body_with, salt, "", None) as (
            response,
            check_cache,
        ):
            yield Output([])
            async for line in response.content:
                for choice in json.loads(line[5:])["choices"] if line.startswith(b"data: {") else ():
                    check_cache()
                    yield Output(choice["token_ids"], ENDS[choice["finish_reason"]])


class ToyBackend(Backend):
    client_class = ToyClient

    async def render(self, ask):
        answer = await self.client.post("/tokenize", **json.loads(ask.body))
        await self.client.on_answer("")
        return RenderedPrompt(array("I", answer["tokens"]).tobytes())


BACKEND = ToyBackend
