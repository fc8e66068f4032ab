#!/usr/bin/env bash
# Usage: price-gcp.sh REGION MACHINE_TYPE PODS_PER_MACHINE. Prints the spot price of one pod and hour. Needs jq.
set -euo pipefail
gcloud beta compute advice capacity-history --region="$1" --machine-type="$2" --provisioning-model=SPOT \
    --types=PRICE --format=json |
    jq -e --argjson pods "$3" '.priceHistory | max_by(.interval.startTime).listPrice
        | select(.currencyCode == "USD") | ((.units // 0 | tonumber) + (.nanos // 0) / 1e9) / $pods'
