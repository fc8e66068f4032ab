"""Running a fleet's nodes as processes of one machine, as `lanternfall up` does."""
