"""The command that runs a front."""

import re
from typing import Annotated

from typer import Argument, Option

from lanternfall.cli.options import TlsDirectory
from lanternfall.cli.serve import DrainSeconds
from lanternfall.cluster.stopping import DRAIN_S
from lanternfall.config.errors import InputError


def front(
    schedulers: Annotated[
        list[str],
        Argument(
            metavar="URL,URL... [URL,URL...]", help="Each region's schedulers, the nearest region first."
        ),
    ],
    host: Annotated[str, Option(help="The address to listen on.")] = "127.0.0.1",
    port: Annotated[int, Option(min=1, max=65535, help="The port to listen on.")] = 8080,
    drain_seconds: DrainSeconds = DRAIN_S,
    # Gain: a front is restarted with no refused connection. Why off: a port that is given twice by mistake would
    # stop the first front. Turn on: to upgrade one, or to change its schedulers.
    # See journal/a-front-that-resumes.md.
    replace: Annotated[
        bool, Option("--replace", help="Take over from the front that has this port.")
    ] = False,
    tls: TlsDirectory = None,
) -> None:
    """Stand before the schedulers, and resume any client's reply to one prompt when its scheduler is lost."""
    import uvloop

    from lanternfall.front.server import serve
    from lanternfall.runtime.tls import Tls

    uvloop.run(
        serve(
            [[_checked(url.strip()) for url in tier.split(",")] for tier in schedulers],
            host,
            port,
            tls=Tls(tls) if tls else None,
            drain_s=drain_seconds,
            replaces=replace,
            on_serving=lambda url: print(f"The API is at {url}/v1. Ctrl-C stops.", flush=True),
        )
    )


def _checked(url: str) -> str:
    found = re.fullmatch(r"(https?://[\w.-]+(?::([0-9]{1,5}))?)(?:/v1)?/?", url, re.ASCII)
    if not found or not 0 < int(found[2] or 80) < 2**16:
        raise InputError(f"a scheduler's URL must look like http://HOST:PORT, not {url!r}")
    return found[1]
