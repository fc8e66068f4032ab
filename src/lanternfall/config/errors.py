"""The error that bad input raises."""


class InputError(Exception):
    """A file or an option is wrong. The message names the field or line, and is shown with no traceback."""
