"""Adds an export's corrections to its rows, so that what a command or the dashboard shows is what to bill."""

from msgspec.structs import replace

from lanternfall.records.usage import Correction, Export, Row

_COLUMNS = [name for name in Correction.__struct_fields__ if name in Row.__struct_fields__[3:]]


def corrected_rows(export: Export) -> list[Row]:
    """A correction of an hour that the export lacks gets a row of its own, after the others."""
    if not export.corrections:
        return export.data
    rows = {(row.hour, row.tenant, row.model): row for row in export.data}
    for each in export.corrections:
        row = rows.get(key := (each.hour, each.tenant, each.model)) or Row(*key, 0, 0, 0, 0, 0, 0, 0, 0)
        known = (name for name in _COLUMNS if getattr(row, name) is not None)
        rows[key] = replace(row, **{name: getattr(row, name) + getattr(each, name) for name in known})
    return list(rows.values())
