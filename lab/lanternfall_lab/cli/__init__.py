"""The lab's commands, which entry points add to `lanternfall`."""
