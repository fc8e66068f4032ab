"""`lanternfall demo`."""

import typer


def demo() -> None:
    """Watch a small cluster serve chats while a link degrades and processes are killed. Takes a minute."""
    from lanternfall_lab.loadgen import demo as show

    raise typer.Exit(0 if show.demo() else 1)
