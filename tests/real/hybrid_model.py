"""Writes a tiny model of another shape over a copy of the tiny Llama. It runs in vLLM's environment."""

import json
import sys

import torch
from transformers import AutoConfig, AutoModelForCausalLM

folder, shape = sys.argv[1], json.loads(sys.argv[2])
sizes = {
    "hidden_size": 128,
    "intermediate_size": 128,
    "num_hidden_layers": 2,
    "max_position_embeddings": 16384,
}
sizes |= {"num_attention_heads": 2, "num_key_value_heads": 2, "bos_token_id": 0, "eos_token_id": 1}
vocabulary = AutoConfig.from_pretrained(folder).vocab_size
config = AutoConfig.for_model(vocab_size=vocabulary, initializer_range=0.15, **sizes, **shape)
torch.manual_seed(0)
AutoModelForCausalLM.from_config(config).save_pretrained(folder)
