"""Compiles `native/NAME.c` as `lanternfall.native._NAME`. Where that fails, the Python fallbacks run instead."""

from pathlib import Path

from setuptools import Extension, setup

setup(
    ext_modules=[
        Extension(
            f"lanternfall.native._{source.stem}",
            [source.as_posix()],
            extra_compile_args=["-O3"],
            libraries=["crypto"] if source.stem == "chaining" else [],
            optional=True,
        )
        for source in sorted(Path("src/lanternfall/native").glob("*.c"))
    ]
)
