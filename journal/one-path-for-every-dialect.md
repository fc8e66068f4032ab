# One path for every dialect
