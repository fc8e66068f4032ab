"""What a scheduler believes about the fleet's pods."""
