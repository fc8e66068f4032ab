"""Continuing a reply on another connection."""
