"""Lets a machine rejoin a cluster whose models have changed since its other machines started.

A lineage goes by the model that the cluster began with, which the fleet file may have dropped since.
"""

import asyncio
import dataclasses
import zlib
from contextlib import aclosing, suppress

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.api.models import model_digests, packed_alphabets
from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.settings.copies import fleet_in_force
from lanternfall.config.catalog import Catalog, catalog_of, founded, succeeding


class ModelsServed(Struct, frozen=True):
    catalog: Catalog
    alphabet_checksum: int  # Release 0.4.0 needs this.
    alphabet: bytes  # The catalog leaves out the one that pods start with.


def models_served_by(setup: Setup) -> ModelsServed:
    alphabet = setup.alphabet.tobytes()
    return ModelsServed(catalog_of(fleet_in_force(setup)), zlib.crc32(alphabet), alphabet)


async def in_running_lineage(setup: Setup) -> Setup:
    """Returns the setup in another machine's lineage, if that one means the same by each of this file's models."""
    fleet = setup.layout.fleet
    for served in await _ask_other_machines(setup):
        lineage = served.catalog.lineage
        if not lineage or lineage.model_digest == setup.config.model_digest:
            continue
        theirs, alphabet = served.catalog.over(fleet), served.alphabet
        own = founded(fleet, setup.config.model_digest, model_digests(fleet))
        has_all = own.model_named.keys() <= theirs.model_named.keys()
        if has_all and succeeding(theirs, own, is_running=True).lineage == lineage:
            fleet = replace(fleet, lineage=lineage, alphabets=packed_alphabets(fleet, alphabet))
            layout = replace(setup.layout, fleet=fleet, basis=setup.layout.settings_basis)
            return dataclasses.replace(setup, layout=layout, alphabet=np.frombuffer(alphabet, np.uint32))
    return setup


async def _ask_other_machines(setup: Setup) -> list[ModelsServed]:
    answers = []

    async def ask(url: str) -> None:
        with suppress(Unreachable):
            answers.append(await client.call(url, "models", None, ModelsServed))

    others = [url for machine, url in enumerate(setup.supervisor_urls) if machine != setup.machine]
    async with aclosing(AdminClient(setup, may_use_threads=False)) as client:
        await asyncio.gather(*map(ask, others))
    return answers
