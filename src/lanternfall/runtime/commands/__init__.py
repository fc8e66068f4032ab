"""Rents real engines by running an operator's own start and stop commands."""
