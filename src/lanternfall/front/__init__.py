"""The front: a proxy that holds a stock client's connection, and resumes its reply when a scheduler is lost."""
