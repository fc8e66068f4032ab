"""The `lanternfall` command. `main` lists the subcommands, and each imports what it needs only when it runs."""
