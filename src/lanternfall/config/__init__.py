"""What an operator configures: the fleet file, the cost model of its pods, and the plugins that are installed."""
