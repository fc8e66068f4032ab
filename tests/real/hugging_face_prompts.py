"""Run by vLLM's Python: prints what `transformers` makes of some conversations, under every template of `trl`.

Its arguments are a model's folder and a JSON file of conversations. A conversation that is rejected gives `null`.
"""

import json
import sys
from importlib.util import find_spec
from pathlib import Path

from transformers import AutoTokenizer

tokenizer, conversations = (
    AutoTokenizer.from_pretrained(sys.argv[1]),
    json.loads(Path(sys.argv[2]).read_text()),
)


def prompt_of(source: str, messages: list[dict]) -> list[int] | None:
    try:
        return tokenizer.apply_chat_template(
            messages,
            chat_template=source,
            add_generation_prompt=messages[-1]["role"] != "assistant",
            return_dict=False,
        )
    except Exception:
        return None


paths = sorted(Path(find_spec("trl").origin).with_name("chat_templates").glob("*.jinja"))
sources = {str(path): path.read_text(encoding="utf-8") for path in paths}
print(
    json.dumps(
        {path: [prompt_of(source, each) for each in conversations] for path, source in sources.items()}
    )
)
