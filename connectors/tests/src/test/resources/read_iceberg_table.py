"""Prints the rows of an Iceberg table as JSON lines, with PyIceberg as an independent reader.

The arguments are the metadata file, a row filter, and catalog properties as NAME=VALUE.
"""

import json
import sys

from pyiceberg.table import StaticTable


def format_value(value):
    return value.hex() if isinstance(value, bytes) else str(value)


metadata_file, row_filter, *assignments = sys.argv[1:]
properties = dict(assignment.split("=", 1) for assignment in assignments)
table = StaticTable.from_metadata(metadata_file, properties)
for row in table.scan(row_filter=row_filter).to_arrow().sort_by("_position").to_pylist():
    print(json.dumps(row, default=format_value, separators=(",", ":")))
