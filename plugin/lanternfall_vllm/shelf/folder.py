"""Where the shelf is, and how much it may hold."""

import os
import re
import stat
from pathlib import Path

SIZE_VARIABLE, FOLDER_VARIABLE = "LANTERNFALL_SHELF_GB", "LANTERNFALL_SHELF_DIR"


def capacity_bytes() -> int:
    """0 if there is to be no shelf."""
    size = os.environ.get(SIZE_VARIABLE, "").strip() or "0"
    if not re.fullmatch(r"[0-9]{1,6}(\.[0-9]+)?", size):
        raise ValueError(f"{SIZE_VARIABLE} must be a number of gigabytes, such as 16, and is {size!r}")
    return int(float(size) * 1e9)


def private_folder() -> Path:
    """Whoever can write there can put KV cache into the engine, so it must be this user's alone."""
    folder = Path(os.environ.get(FOLDER_VARIABLE) or f"/dev/shm/lanternfall-shelf-{os.getuid()}").absolute()
    folder.mkdir(mode=0o700, exist_ok=True)
    found = folder.lstat()
    if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.getuid() or found.st_mode & 0o077:
        raise ValueError(f"{folder} must be a folder of the engine's user, and closed to others")
    return folder
