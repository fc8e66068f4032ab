"""Makes a throwaway certificate authority, so that `--tls` works with nothing prepared."""

from collections.abc import Iterable
from pathlib import Path

import trustme

from lanternfall.config.fleet_errors import InputError
from lanternfall.runtime.process_files import write_atomically
from lanternfall.runtime.tls import Tls


def tls_from(directory: Path, hosts: Iterable[str]) -> Tls:
    """Fills the directory if it is empty or missing. The authority's key is not kept, so it signs no more."""
    tls = Tls(directory.resolve())
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not any(directory.iterdir()):
            authority = trustme.CA(organization_name="Lanternfall")
            leaf = authority.issue_cert(*{"localhost", "127.0.0.1", *hosts}, organization_name="Lanternfall")
            write_atomically(tls.key_file, leaf.private_key_pem.bytes())
            write_atomically(tls.cert_file, leaf.cert_chain_pems[0].bytes())
            write_atomically(tls.ca_file, authority.cert_pem.bytes())
    except OSError as error:
        raise InputError(f"--tls {directory}: {error.strerror}") from None
    _ = tls.dialling  # Bad files are reported now, and once.
    return tls
