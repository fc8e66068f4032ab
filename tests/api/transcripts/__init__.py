"""Records what clients are sent, and the facts that are stored, in fixed stories that run in virtual time.

`stories` has the stories, `recording` turns one into text, and `recorded/` has the texts that must not change.
After a change that is meant, `python -m tests.api.transcripts` records them again. Read the `git diff`.
"""
