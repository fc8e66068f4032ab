"""TLS for every hop, from one directory that holds `ca.pem`, `cert.pem` and `key.pem`."""

import ssl
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from lanternfall.config.fleet_errors import InputError


@dataclass(frozen=True)
class Tls:
    directory: Path

    @property
    def ca_file(self) -> Path:
        return self.directory / "ca.pem"

    @property
    def cert_file(self) -> Path:
        return self.directory / "cert.pem"

    @property
    def key_file(self) -> Path:
        return self.directory / "key.pem"

    @cached_property
    def dialling(self) -> ssl.SSLContext:
        return self._context(ssl.PROTOCOL_TLS_CLIENT)

    @cached_property
    def for_peers(self) -> ssl.SSLContext:
        context = self._context(ssl.PROTOCOL_TLS_SERVER)
        context.verify_mode = ssl.CERT_REQUIRED
        return context

    @cached_property
    def for_http(self) -> ssl.SSLContext:
        """HTTP clients prove themselves with a key, not a certificate."""
        return self._context(ssl.PROTOCOL_TLS_SERVER)

    def _context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        try:
            context.load_verify_locations(self.ca_file)
            context.load_cert_chain(self.cert_file, self.key_file)
        except OSError as error:
            raise InputError(f"--tls {self.directory} needs ca.pem, cert.pem and key.pem: {error}") from None
        return context
