# The shelf: real KV cache across regions

## The problem

On real engines KV cache never left its region, and was never sent by layer. NIXL, Mooncake and LMCache take no send credits from a gate, so none can keep a link within its share.
