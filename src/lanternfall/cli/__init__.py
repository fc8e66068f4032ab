"""Thin commands, a module each. `main` lists them."""
