"""The TLS settings of a client."""

import os
from dataclasses import dataclass


@dataclass(frozen=True)
class Tls:
    """PEM files. They are read for each new connection, so they can be rotated.

    A client with an access token needs only `ca_file`.
    """

    ca_file: str | os.PathLike[str]
    certificate_file: str | os.PathLike[str] | None = None
    key_file: str | os.PathLike[str] | None = None
    revocation_list_file: str | os.PathLike[str] | None = None
    """The serial numbers of certificates to refuse: one per line, in hexadecimal."""
