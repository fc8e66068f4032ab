"""Gives vLLM's core and its model runner the delivered tokens as the request's own output.

The request then begins as one that was preempted does, so penalties and `min_tokens` are in step. Whatever vLLM
advances step by step is taken through the same steps: a grammar, a thinking budget and a seed's generator. The V2
runner needs no hook: it takes its tokens from the core, and draws from a hash of seed and position.
"""

import copy
from array import array
from collections.abc import Callable
from functools import cache
from types import SimpleNamespace
from typing import Any

from lanternfall_vllm.continuation.options import sealed_tokens
from lanternfall_vllm.hooks import Hooks, find

_OFFSET_PER_TOKEN = 4  # What vLLM itself winds an accelerator's generator back by, to undo one token.


def _start_with_output(original: Callable[..., None], request: Any, *args: Any, **named: Any) -> None:
    original(request, *args, **named)
    if delivered := sealed_tokens(request.sampling_params):
        request.append_output_token_ids(list(delivered))
        request.prefill_stats = (
            None  # Or a cache hit beyond the prompt fails an assertion, and ends the engine.
        )


def _advance_grammar(original: Callable[..., Any], manager: Any, request: Any) -> Any:
    """Runs in the compiler's thread, where an exception fails only this request."""
    grammar = original(manager, request)
    if not (delivered := sealed_tokens(request.sampling_params)):
        return grammar
    # The scheduler must not see the grammar until it is in step, so a copy of the request is advanced.
    state = copy.copy(request.structured_output_request)
    state.grammar = grammar
    so_far = SimpleNamespace(
        request_id=request.request_id,
        use_structured_output=True,
        structured_output_request=state,
        prompt_token_ids=request.prompt_token_ids,
        all_token_ids=list(request.prompt_token_ids),
    )
    for token in delivered:
        so_far.all_token_ids.append(token)
        if not manager.accept_tokens(so_far, [token]):
            raise ValueError("the grammar does not allow the delivered tokens")
    request.structured_output_request.reasoning_ended = state.reasoning_ended
    request.structured_output_request.reasoner = state.reasoner
    return grammar


def _advance_thinking_budgets(original: Callable[..., None], holder: Any, update: Any) -> None:
    """A budget counts its blocks and its forced closing words as they come, and cannot read them off the output."""
    original(holder, update)
    for _, params, _, output in update.added if update else ():
        for state in holder._state.values() if sealed_tokens(params) else ():
            if state["output_tok_ids"] is output:  # Its row may have moved since it was added.
                _step_through(copy.copy(holder), state, output)


def _step_through(holder: Any, state: dict[str, Any], output: list[int]) -> None:
    """The runner itself takes the step that follows the last token."""
    # vLLM searches a block's whole text at each step, which here would stall the engine for seconds.
    holder._find_last_sequence_index = _index_at_end
    tokens = memoryview(array("q", output))
    for count in range(len(tokens)):
        state.update(output_tok_ids=tokens[:count], force_index=[])
        holder._update_think_state(state)
    state["output_tok_ids"] = output


def _index_at_end(tokens: memoryview, wanted: list[int]) -> int:
    """An earlier step would have found them anywhere else."""
    return len(tokens) - len(wanted) if wanted and tokens[-len(wanted) :].tolist() == wanted else -1


def _restore_in_v1_runner(original: Callable[..., None], state: Any) -> None:
    original(state)
    state.output_token_ids.extend(sealed_tokens(state.sampling_params))
    if state.generator is None:
        return
    if state.generator.device.type == "cpu":
        state.generator = _cpu_generator_class()()
        state.generator.follow(state.sampling_params.seed, state.output_token_ids)
    elif state.output_token_ids:
        state.generator.set_offset(_OFFSET_PER_TOKEN * len(state.output_token_ids))


class _FollowsOutput:
    """Makes PyTorch's CPU generator stand where it would after a reply's tokens, at one draw for each.

    vLLM also winds a generator back after each chunk of a split prefill. The stock one cannot do that, and its
    exception ends the engine, so every seeded request gets this one.
    """

    manual_seed: Callable[[int], object]

    def follow(self, seed: int, output: list[int]) -> None:
        self._seed, self._output = seed, output
        self.set_offset(0)

    def get_offset(self) -> int:
        return 0

    def set_offset(self, _: int) -> None:
        self.manual_seed(self._seed)
        find("torch:randint")(0, 2**31, (len(self._output),), generator=self)


@cache
def _cpu_generator_class() -> type:
    return type("CpuGenerator", (_FollowsOutput, find("torch:Generator")), {})


HOOKS: Hooks = {
    "vllm.v1.request:Request.__init__": _start_with_output,
    "vllm.v1.structured_output:StructuredOutputManager._create_grammar": _advance_grammar,
    "vllm.v1.worker.gpu_input_batch:CachedRequestState.__post_init__": _restore_in_v1_runner,
    "vllm.v1.sample.thinking_budget_state:ThinkingBudgetStateHolder.sync_batch": _advance_thinking_budgets,
}
