"""Designs that were built, raced against ours and lost. They stay runnable, and the journal has their figures."""
