"""The TLS settings of a client."""

import os
import re
import ssl
from dataclasses import dataclass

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


def load_context(tls: Tls) -> ssl.SSLContext:
    """Returns a context without a host name check; the caller must use `check_node_identity`."""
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
