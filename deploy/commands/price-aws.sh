#!/usr/bin/env bash
# Usage: price-aws.sh ZONE INSTANCE_TYPE PODS_PER_MACHINE. Prints the spot price of one pod and hour. Needs jq.
set -euo pipefail
aws ec2 describe-spot-price-history --region "${1%[a-z]}" --availability-zone "$1" --instance-types "$2" \
    --product-descriptions Linux/UNIX --start-time "$(date -u +%Y-%m-%dT%H:%M:%SZ)" --output json |
    jq -e --argjson pods "$3" '.SpotPriceHistory | max_by(.Timestamp) | (.SpotPrice | tonumber) / $pods'
