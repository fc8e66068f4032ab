"""What an API server tells operators: metrics, traces and the stats snapshot."""
