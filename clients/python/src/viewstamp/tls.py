"""The TLS settings of a client."""

import contextlib
import os
import re
import ssl
from dataclasses import dataclass
from typing import Any

from viewstamp.errors import InvalidArgumentError

_IDENTITY_URI = re.compile(r"viewstamp://(node|client)/[A-Za-z0-9][\w.-]{0,252}", re.ASCII)


@dataclass(frozen=True)
class Tls:
    """PEM files. They are read for each new connection, so they can be rotated.

    A client with an access token needs only `ca_file`.
    """

    ca_file: str | os.PathLike[str]
    certificate_file: str | os.PathLike[str] | None = None
    key_file: str | os.PathLike[str] | None = None
    revocation_list_file: str | os.PathLike[str] | None = None
    """The serial numbers of node certificates to refuse: one per line, in hexadecimal."""


class TlsState:
    """The latest valid contents of a client's files."""

    def __init__(self, tls: Tls) -> None:
        self._tls = tls
        # Only grows, so that a half-written file trusts no node again.
        self._revoked_serial_numbers = read_revocation_list(tls)
        self._context = _load_context(tls)

    def reload_files(self) -> ssl.SSLContext:
        """Returns a context that checks no name, so each connection needs `check_certificate`."""
        # The files may be invalid during their rotation.
        with contextlib.suppress(InvalidArgumentError):
            self._revoked_serial_numbers |= read_revocation_list(self._tls)
        with contextlib.suppress(InvalidArgumentError):
            self._context = _load_context(self._tls)
        return self._context

    def check_certificate(self, certificate: dict[str, Any]) -> None:
        """Raises ssl.SSLError unless `certificate` is that of a node, and is not revoked."""
        check_node_identity(certificate.get("subjectAltName", []))
        serial_number = certificate["serialNumber"]
        if int(serial_number, 16) in self._revoked_serial_numbers:
            raise ssl.SSLError(
                ssl.SSL_ERROR_SSL, f"the certificate with serial={serial_number} is revoked"
            )


def read_revocation_list(tls: Tls) -> set[int]:
    if tls.revocation_list_file is None:
        return set()
    try:
        with open(tls.revocation_list_file, encoding="utf-8-sig") as file:
            lines = [line.partition("#")[0].strip() for line in file]
        return {int(line.removeprefix("serial=").replace(":", ""), 16) for line in lines if line}
    except (OSError, ValueError) as error:
        raise InvalidArgumentError(
            f"cannot load revocation_list_file={tls.revocation_list_file}: {error}"
        ) from None


def _load_context(tls: Tls) -> ssl.SSLContext:
    if (tls.certificate_file is None) != (tls.key_file is None):
        raise InvalidArgumentError(f"{tls} needs both certificate_file and key_file, or neither")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    try:
        context.load_verify_locations(tls.ca_file)
    except OSError as error:
        raise InvalidArgumentError(f"cannot load ca_file={tls.ca_file}: {error}") from None
    try:
        if tls.certificate_file is not None:
            # Without a password, OpenSSL would prompt on the terminal for an encrypted key.
            context.load_cert_chain(tls.certificate_file, tls.key_file, password=b"")
    except OSError as error:
        raise InvalidArgumentError(
            f"cannot load certificate_file={tls.certificate_file} "
            f"with key_file={tls.key_file}: {error}"
        ) from None
    return context


def check_node_identity(alternative_names: list[tuple[str, str]]) -> None:
    """Raises ssl.SSLError unless the names are a node's. The same CA signs for clients."""
    identities = [
        name for kind, name in alternative_names if kind == "URI" and _IDENTITY_URI.fullmatch(name)
    ]
    if len(identities) != 1 or not identities[0].startswith("viewstamp://node/"):
        raise ssl.SSLError(
            ssl.SSL_ERROR_SSL, f"the server's certificate names {identities}, not one node"
        )
