"""The `prices` commands."""

from typing import Annotated

from typer import Argument, Option, Typer

from lanternfall.cli.options import ClusterOptions, on_a_cluster
from lanternfall.config.errors import InputError, NotDone

app = Typer(help="Tell the controller what its pods cost now.", no_args_is_help=True)

RegionName = Annotated[str, Argument(metavar="REGION", help="The region.")]
PoolName = Annotated[
    str, Argument(metavar="POOL", help="A rented pool. If its region lists none, spot or on-demand.")
]
_AWAIT_STORE_S = 15.0
_MAX_HOURS = 87_600


@app.command("set")
@on_a_cluster
def set_price(
    cluster: ClusterOptions,
    region: RegionName,
    pool: PoolName,
    usd: Annotated[float, Argument(metavar="USD", help="For one pod and hour.")],
    hours: Annotated[float, Option(help="How long it is believed.")] = 24.0,
) -> None:
    """Set a pool's price, in place of its command's and the fleet file's."""
    if not 0 < hours <= _MAX_HOURS:
        raise InputError(f"--hours must be above 0 and at most {_MAX_HOURS}, not {hours:g}")
    _write(cluster, region, pool, usd, hours)
    print(f"The {pool} price in {region} is ${usd:g} for the next {hours:g} h.")


@app.command()
@on_a_cluster
def clear(
    cluster: ClusterOptions,
    region: RegionName,
    pool: PoolName,
) -> None:
    """Go back to the price of a pool's command, or of the fleet file."""
    _write(cluster, region, pool, None, 0)
    print(f"No {pool} price is set in {region}.")


def _write(cluster: ClusterOptions, region: str, pool: str, usd: float | None, hours: float) -> None:
    import asyncio
    import time

    import msgspec

    from lanternfall.cluster.manifest import BOOTSTRAP_KEY, decode_bootstrap, retry_in_store
    from lanternfall.providers.prices import PRICES_KEY, SetPrice, decode_prices, file_prices, why_absurd
    from lanternfall.runtime.store import Table

    async def write(table: Table) -> int:
        if not (published := (await table.get(BOOTSTRAP_KEY)).value):
            raise InputError("no fleet is published in that store")
        layout = decode_bootstrap(published).layout
        if not layout.fleet.controllers:
            raise InputError("only a controller uses prices, and this fleet has `controllers = 0`")
        if layout.nodes and not layout.fleet.has_pools:
            raise InputError("`up` emulates this fleet's prices. To set them, give its regions `pools`")
        usual = file_prices(layout.fleet)
        if region not in usual:
            raise InputError(f"REGION must be one of {', '.join(usual)}, not {region}")
        if pool not in usual[region]:
            raise InputError(f"POOL must be one of {', '.join(usual[region]) or 'those rented'}, not {pool}")
        entry = await table.get(PRICES_KEY)
        prices = decode_prices(entry.value)
        prices.setdefault(region, {}).pop(pool, None)
        if usd is not None:
            if why := why_absurd(usd, usual[region][pool]):
                raise InputError(f"{why}. If it is right, publish a nearer price and restart the controllers")
            prices[region][pool] = SetPrice(usd, time.time() + hours * 3600)
        return await table.put(PRICES_KEY, msgspec.json.encode(prices), revision=entry.revision)

    if not asyncio.run(retry_in_store(cluster.find_store().connection(), write, _AWAIT_STORE_S)):
        raise NotDone("the store did not answer, so the price may or may not have changed")
