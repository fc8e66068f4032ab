"""The link core: owns and measures a region's outbound links."""
