"""The store's archive: immutable Parquet copies of every stream, kept beside each store node.

The files are `DISK/archive/STORE_ID/STREAM/FIRST-LAST.parquet`. `shelf` keeps one stream's folder, and `parquet` is
the format of a file. The `archiver` fills the shelves and trims the live logs, `service` answers for them with the
help of `index`, and `mirror` copies them to one of the `places`. `process` runs all that beside the server.
`runtime/archive.py` is the client. pyarrow and obstore are large, so no module imports them as it loads.
"""
