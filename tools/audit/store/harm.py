"""Ways to spoil a file, and to give one process a wrong clock."""

import ctypes
import os
import platform
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psutil

_SECTOR_BYTES = 4096


def _overwrite(path: Path, at: int, change: Callable[[bytes], bytes]) -> None:
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), change(os.pread(file.fileno(), _SECTOR_BYTES, at)), at)


# Each takes a file, and a place in it.
HARMS: dict[str, Callable[[Path, int], None]] = {
    "removed": lambda path, _: path.unlink(),
    "cut short": os.truncate,
    "zeroed": lambda path, at: _overwrite(path, at - at % _SECTOR_BYTES, lambda old: bytes(len(old))),
    "flipped": lambda path, at: _overwrite(path, at, lambda old: bytes([old[0] ^ 0x10])),
}


def step_clock(process: psutil.Process, ahead_s: int) -> None:
    """Go reads the time from the kernel's vDSO, and not through libc. So this rewrites the process's own copy."""
    if (platform.system(), platform.machine()) != ("Linux", "x86_64"):
        raise SystemExit("the plan `clocks` needs Linux on x86-64")
    code = b"".join(
        [
            b"\xb8" + struct.pack("<i", 228) + b"\x0f\x05",  # Make the system call `clock_gettime`.
            b"\x83\xff\x00\x74\x01\xc3",  # Return, unless it was for the wall clock.
            b"\x48\x81\x06" + struct.pack("<i", ahead_s) + b"\xc3",  # Add to the seconds.
        ]
    )
    function = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value or 0
    with suppress(psutil.Error, FileNotFoundError, ProcessLookupError, StopIteration):
        vdso, was_stopped = _vdso_of(process.pid), process.status() == psutil.STATUS_STOPPED
        entry, spare = vdso.start + function - _vdso_of(os.getpid()).start, vdso.stop - len(code)
        process.suspend()
        time.sleep(0.05)
        with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
            os.pwrite(memory.fileno(), code, spare)
            os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", spare - entry - 5), entry)  # Jump there.
        if not was_stopped:
            process.resume()


def _vdso_of(pid: int) -> range:
    line = next(
        line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if line.endswith("[vdso]")
    )
    return range(*(int(address, 16) for address in line.split()[0].split("-")))
