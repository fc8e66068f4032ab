"""`lanternfall calibrate`."""

import os
import re
import sys
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from lanternfall.cli.options import Json, print_json
from lanternfall.config.fleet_errors import InputError


def calibrate(
    files: Annotated[
        list[Path] | None, Argument(metavar="[CSV]...", help="Timings, or a directory of *_points.csv.")
    ] = None,
    config: Annotated[str | None, Option(help="Which rows, if the `config` column has several.")] = None,
    engine: Annotated[
        str | None, Option(metavar="URL", help="Measure this engine instead. Its key is $OPENAI_API_KEY.")
    ] = None,
    model: Annotated[str | None, Option(help="By default the engine's first.")] = None,
    max_context: Annotated[int, Option(min=256, max=128_000, help="The longest context to time.")] = 8192,
    max_batch: Annotated[int, Option(min=2, max=1024, help="The most streams to time at once.")] = 32,
    temperature: Annotated[
        float | None, Option(min=0, help="To decode with. By default the engine's own.")
    ] = None,
    peer: Annotated[
        str | None,
        Option(metavar="URL", help="A second engine, to time a transfer of KV cache to the first."),
    ] = None,
    kv_bytes_per_token: Annotated[int | None, Option(min=1, help="If the engine does not report it.")] = None,
    usd_per_hour: Annotated[float | None, Option(min=1e-6, help="What the engine's machine costs.")] = None,
    save: Annotated[Path | None, Option(metavar="DIR", help="Keep the timings there, as CSV.")] = None,
    name: Annotated[str, Option(help="Of the profile.")] = "default",
    as_json: Json = False,
) -> None:
    """Fit a pod profile to timings, and print it for a fleet file, with its held-out error."""
    import asyncio

    from lanternfall.calibration.fit import as_toml, cautions, fit_phases
    from lanternfall.calibration.fit_hardware import ProfileSetting, describe
    from lanternfall.calibration.fit_points import read_points
    from lanternfall.calibration.probe import measure

    if bool(files) == bool(engine):
        raise InputError("give either CSV files or an --engine")
    if not re.fullmatch(r"[\w-]+", name, re.ASCII):
        raise InputError(f"--name may have letters, digits and hyphens, not {name}")
    if not engine and (peer or kv_bytes_per_token or usd_per_hour):
        raise InputError("--peer, --kv-bytes-per-token and --usd-per-hour are for an --engine")
    settings: list[ProfileSetting] = []
    if engine:
        key = os.environ.get("OPENAI_API_KEY")
        settings = asyncio.run(describe(engine, peer, key, max_context, kv_bytes_per_token, usd_per_hour))
        points = asyncio.run(
            measure(
                engine,
                key,
                model,
                max_context,
                max_batch,
                lambda news: print(news, file=sys.stderr),
                temperature,
            )
        )
    else:
        points = read_points(files or [], config)
    if save:
        points.save(save)
    fits = fit_phases(points)
    if as_json:
        profile: dict[str, object] = {
            key: value for fit in fits.values() for key, value in fit.coefficients.items()
        }
        profile |= {key: value for key, value, _ in settings}
        print_json({"profile": profile, **fits, "cautions": cautions(fits)})
    else:
        print(as_toml(name, fits, settings))
