"""The operator's page, and the picture of a cluster that it and `lanternfall status` show."""
