"""The errors that a command shows in one line, with no traceback."""


class InputError(Exception):
    """A file or an option is wrong. The message names the field or line."""


class NotDone(Exception):
    """The cluster could not finish an operation that was not wrong in itself. The message is for the operator."""
