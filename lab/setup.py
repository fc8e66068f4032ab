"""Compiles the lab's `native/NAME.c`, as the product's setup.py does. It uses the product's C headers."""

from pathlib import Path

from setuptools import Extension, setup

setup(
    ext_modules=[
        Extension(
            f"lanternfall_lab.native._{source.stem}",
            [source.as_posix()],
            include_dirs=["../src/lanternfall/native"],
            extra_compile_args=["-O3"],
            optional=True,
        )
        for source in sorted(Path("lanternfall_lab/native").glob("*.c"))
    ]
)
