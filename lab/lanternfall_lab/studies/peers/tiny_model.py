"""A model folder that real engines and clients can load offline: a two-layer Llama with random weights.

It has the fleet's tokenizer and chat template. Its replies are gibberish drawn from the whole vocabulary and
depend on the whole context, so they test a detokeniser and a failover harder than a trained model's would.
"""

import json
import shutil
import sys
from pathlib import Path

import numpy as np

from lanternfall.api.prompt.template import DEFAULT_TEMPLATE
from lanternfall.api.prompt.tokenizer import load_tokenizer

_WIDTH, _LAYERS, _HEADS = 128, 2, 2
_BEGIN, _END = 0, 1  # In the default tokenizer.


def write_model(folder: Path, layers: int = _LAYERS, mlp_width: int = _WIDTH) -> Path:
    tokenizer = load_tokenizer()
    config = {
        "architectures": ["LlamaForCausalLM"],
        "model_type": "llama",
        "vocab_size": tokenizer.vocabulary_size,
        "hidden_size": _WIDTH,
        "intermediate_size": mlp_width,
        "num_hidden_layers": layers,
        "num_attention_heads": _HEADS,
        "max_position_embeddings": 131_072,
        "bos_token_id": _BEGIN,
        "eos_token_id": _END,
        "torch_dtype": "float32",
    }
    spelling = {
        "tokenizer_class": "PreTrainedTokenizerFast",
        "bos_token": tokenizer.texts[_BEGIN],
        "eos_token": tokenizer.texts[_END],
        "chat_template": DEFAULT_TEMPLATE.read_text(encoding="utf-8"),
    }
    folder.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(tokenizer.path, folder / "tokenizer.json")
    (folder / "config.json").write_text(json.dumps(config))
    (folder / "tokenizer_config.json").write_text(json.dumps(spelling))
    _write_safetensors(folder / "model.safetensors", _weights(tokenizer.vocabulary_size, layers, mlp_width))
    return folder


def write_lora_adapter(folder: Path) -> Path:
    """An adapter for that model, strong enough to change its replies."""
    rng, rank, weights = np.random.default_rng(1), 8, {}
    for layer in range(_LAYERS):
        name = f"base_model.model.model.layers.{layer}.self_attn.o_proj"
        weights[f"{name}.lora_A.weight"] = rng.standard_normal((rank, _WIDTH), np.float32)
        weights[f"{name}.lora_B.weight"] = rng.standard_normal((_WIDTH, rank), np.float32)
    config = {"peft_type": "LORA", "r": rank, "lora_alpha": rank, "target_modules": ["o_proj"]}
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "adapter_config.json").write_text(json.dumps(config))
    _write_safetensors(folder / "adapter_model.safetensors", weights)
    return folder


def _weights(vocabulary_size: int, layers: int, mlp_width: int) -> dict[str, np.ndarray]:
    rng = np.random.default_rng(0)

    def matrix(rows: int) -> np.ndarray:
        return rng.standard_normal((rows, _WIDTH), np.float32) * np.float32(0.15)

    ones = np.ones(_WIDTH, np.float32)
    weights = {"model.embed_tokens": matrix(vocabulary_size), "lm_head": matrix(vocabulary_size)}
    for layer in (f"model.layers.{number}" for number in range(layers)):
        weights |= {f"{layer}.self_attn.{name}_proj": matrix(_WIDTH) for name in "qkvo"}
        weights |= {f"{layer}.mlp.{name}_proj": matrix(mlp_width) for name in ("gate", "up")}
        weights[f"{layer}.mlp.down_proj"] = matrix(mlp_width).reshape(_WIDTH, mlp_width)
        weights |= {f"{layer}.{name}_layernorm": ones for name in ("input", "post_attention")}
    return {f"{name}.weight": array for name, array in (weights | {"model.norm": ones}).items()}


def _write_safetensors(path: Path, arrays: dict[str, np.ndarray]) -> None:
    index, end = {}, 0
    for name, array in arrays.items():
        index[name] = {"dtype": "F32", "shape": array.shape, "data_offsets": (end, end := end + array.nbytes)}
    header = json.dumps(index).encode()
    header += b" " * (-len(header) % 8)
    with path.open("wb") as file:
        file.writelines([len(header).to_bytes(8, "little"), header, *(a.tobytes() for a in arrays.values())])


if __name__ == "__main__":
    write_model(Path(sys.argv[1]))
