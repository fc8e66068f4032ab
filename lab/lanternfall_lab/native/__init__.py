"""The lab's own hot spots.

As in `lanternfall.native`, `NAME.py` says what each does and `NAME.c` does it faster.
"""
