"""Two real vLLM servers with shelves, in two regions that an emulated link joins."""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet, Link, Region
from lanternfall.config.objectives import Objectives

FAR, NEAR = "far", "near"


def shelf_settings(folder: Path) -> dict[str, str]:
    return {"LANTERNFALL_SHELF_GB": "2", "LANTERNFALL_SHELF_DIR": str(folder)}


def split_fleet(urls: Sequence[str], model: Path, profile: Profile, gbps: float, rtt_ms: float = 60) -> Fleet:
    """The far region only prefills, at half the price. The near one's prefills are declared ten times slower."""
    slow = replace(profile, prefill_b_ms=10 * profile.prefill_b_ms, prefill_c_ms=10 * profile.prefill_c_ms)
    region = Region(name=FAR, cloud="aws", prefill_pods=0, decode_pods=0, schedulers=1, gates=1)
    return Fleet(
        name="two-regions",
        tokenizer=str(model / "tokenizer.json"),
        regions=(
            replace(region, prefill_pods=1, engines=(urls[0],), spot_price_factor=0.5),
            replace(region, name=NEAR, decode_pods=1, engines=(urls[1],), decode_profile="slow"),
        ),
        links=tuple(
            Link(source=source, target=target, reserved_gbps=gbps, rtt_ms=rtt_ms)
            for source, target in ((FAR, NEAR), (NEAR, FAR))
        ),
        profiles={DEFAULT_PROFILE: profile, "slow": slow},
        objectives=Objectives(tpot_ms=500, ttft_base_ms=20_000),
        kv_crosses_regions=True,
        stores=1,
        controllers=0,
    )
