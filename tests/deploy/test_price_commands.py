"""The example price commands. Their `PATH` has only a stand-in for the cloud's CLI, and a few plain tools."""

import json
import shutil
import subprocess

import pytest

from tests.deploy.manifests import DEPLOY

pytestmark = pytest.mark.skipif(not shutil.which("jq"), reason="needs `apt-get install jq`")


def aws(at, usd):
    return {"Timestamp": f"2027-01-0{at}T00:00:00+00:00", "SpotPrice": usd}


def gcp(at, **money):
    return {
        "interval": {"startTime": f"2027-01-0{at}T07:00:00Z"},
        "listPrice": {"currencyCode": "USD", **money},
    }


def azure(sku, product, usd):
    return {"skuName": sku, "productName": product, "retailPrice": usd, "effectiveStartDate": "2027-01-01"}


AZURE = [azure("ND96 Spot", "ND", 20.5), azure("ND96 Spot", "ND Windows", 30), azure("ND96", "ND", 98)]
AZURE += [azure("ND96 Spot", "ND Win", 31), azure("ND96 Spot", "ND Cloud Services", 32)]
CLOUDS = {
    "aws": ("aws", "SpotPriceHistory", [aws(2, "20.500000"), aws(1, "9.000000")], "--region us-east-1 "),
    "gcp": (
        "gcloud",
        "priceHistory",
        [gcp(1, nanos=9), gcp(2, units="20", nanos=500_000_000)],
        "=us-east-1a ",
    ),
    "azure": ("az", "Items", AZURE, "armRegionName eq 'us-east-1a'"),
}


@pytest.mark.parametrize("cloud", CLOUDS)
@pytest.mark.parametrize("answer", ["prices", "no prices", "a failure"])
def test_it_prints_one_pods_share_of_the_newest_linux_spot_price_or_fails(tmp_path, cloud, answer):
    program, key, prices, place = CLOUDS[cloud]
    for tool in ("bash", "date", "jq"):
        (tmp_path / tool).symlink_to(shutil.which(tool))
    printed = json.dumps({key: [] if answer == "no prices" else prices})
    lines = "#!/bin/sh", 'echo "$@" > asked', f"echo '{printed}'", f"exit {int(answer == 'a failure')}"
    (tmp_path / program).write_text("\n".join(lines))
    (tmp_path / program).chmod(0o700)
    command = [DEPLOY / "commands" / f"price-{cloud}.sh", "us-east-1a", "big", "8"]
    done = subprocess.run(command, cwd=tmp_path, env={"PATH": str(tmp_path)}, capture_output=True, text=True)
    assert place in (tmp_path / "asked").read_text()
    assert float(done.stdout) == 20.5 / 8 if answer == "prices" else done.returncode
