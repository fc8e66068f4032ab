"""`python -m lanternfall` is the `lanternfall` command."""

from lanternfall.cli.main import main

main()
