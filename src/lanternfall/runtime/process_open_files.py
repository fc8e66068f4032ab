"""Each open stream is a descriptor, and many systems start a process with a limit of 1,024."""

import resource
from contextlib import suppress

_WANTED_FILES = 2**17


def allow_many_files() -> int:
    """Raises the limit as far as we may and need. Returns how many files that allows."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = _WANTED_FILES if hard == resource.RLIM_INFINITY else min(hard, _WANTED_FILES)
    with suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))
        return wanted
    return _WANTED_FILES if soft == resource.RLIM_INFINITY else soft
