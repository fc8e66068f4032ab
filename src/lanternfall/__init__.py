"""A scheduler for disaggregated LLM serving across regions."""
