#!/usr/bin/env bash
# Usage: price-azure.sh REGION VM_SIZE PODS_PER_MACHINE. Prints the spot price of one pod and hour. Needs jq.
set -euo pipefail
filter="serviceName eq 'Virtual Machines' and priceType eq 'Consumption' and armRegionName eq '$1' and armSkuName eq '$2'"
az rest --url https://prices.azure.com/api/retail/prices --url-parameters "\$filter=$filter" \
    --skip-authorization-header --output json |
    jq -e --argjson pods "$3" '.Items
        | map(select((.skuName | endswith(" Spot")) and (.productName | test("Windows| Win$|Cloud ?Services") | not)))
        | max_by(.effectiveStartDate).retailPrice / $pods'
