"""The files of a client's TLS settings and access token, and the check of a node's certificate."""

import copy
import logging
import os
import re
import ssl
from collections.abc import Callable
from typing import Any, NamedTuple

from viewstamp.errors import InvalidArgumentError
from viewstamp.tls import Tls

_IDENTITY_URI = re.compile(r"viewstamp://(node|client)/[A-Za-z0-9][\w.-]{0,252}", re.ASCII)
_SECRET = re.compile(r"-----BEGIN|^\s*viewstamp_[\w-]{43}\s*$")
_REVOCATION_LINE = re.compile(r"(?:serial=)?([0-9a-fA-F][0-9a-fA-F:]*)")
# What an invalid line probably means to revoke.
_SERIAL_NUMBER = re.compile(r"[0-9a-fA-F][0-9a-fA-F:]{7,}")
# The DER of these extensions, up to the length of the identifier. The ssl module omits both.
_SUBJECT_KEY_ID = re.compile(rb"\x06\x03\x55\x1d\x0e\x04.\x04(.)", re.DOTALL)
_AUTHORITY_KEY_ID = re.compile(rb"\x06\x03\x55\x1d\x23\x04\x81?.\x30\x81?.\x80(.)", re.DOTALL)
_TOKEN_FILE_VARIABLE = "VIEWSTAMP_ACCESS_TOKEN_FILE"

_logger = logging.getLogger("viewstamp")


class _Certificate(NamedTuple):
    fields: dict[str, Any]
    der: bytes


class Credentials:
    """The latest valid contents of a client's files."""

    def __init__(self, tls: Tls, access_token: str = "", token_file: str | None = None) -> None:
        for name, path in (*vars(tls).items(), (_TOKEN_FILE_VARIABLE, token_file)):
            if _SECRET.search(str(path)):
                raise InvalidArgumentError(f"{name} must be a path, not PEM text or a token")
        self.access_token = access_token
        # Only grows, so that a half-written file trusts no node again.
        self.revoked_serial_numbers: set[int] = set()
        self._tls = tls
        self._token_file = token_file
        self._logged_problems: dict[Callable[[], None], str] = {}
        self._polled_metadata: list[tuple[int, int, int] | None] = []
        self._authorities: list[Any] = []
        # Increases with each change of the CAs or the revoked serial numbers.
        self.trust_version = 0
        self._read_token()
        # A pipe can be read only once, and a second opening could block.
        if token_file and not os.path.isfile(token_file):
            self._token_file = None
        self._read_revocation_list()
        self._read_certificates()

    def create_copy(self) -> "Credentials":
        """Returns credentials that another thread can use beside these."""
        other = copy.copy(self)
        other.revoked_serial_numbers = set(self.revoked_serial_numbers)
        other._logged_problems = {}
        return other

    def reload_files(self) -> ssl.SSLContext:
        """Returns a context that checks no name, so each connection needs `check_certificate`."""
        for read_file in (self._read_token, self._read_revocation_list, self._read_certificates):
            try:
                read_file()
                self._logged_problems.pop(read_file, None)
            except InvalidArgumentError as error:
                if self._logged_problems.get(read_file) != str(error):
                    self._logged_problems[read_file] = str(error)
                    _logger.warning("a file is invalid, and its earlier contents apply: %s", error)
        return self._context

    def poll_files(self) -> None:
        """Reads the files if the CA file or the revocation list has changed, or a read failed."""
        paths = (self._tls.ca_file, self._tls.revocation_list_file)
        metadata = [_read_metadata(path) for path in paths if path is not None]
        if metadata != self._polled_metadata or self._logged_problems:
            self._polled_metadata = metadata
            self.reload_files()

    def check_certificate(self, connection: Any) -> None:
        """Raises ssl.SSLError unless the ssl.SSLObject's peer is a node that is still trusted."""
        check_node_identity(connection.getpeercert().get("subjectAltName", []))
        authorities = connection.context.get_ca_certs()
        removed = [entry for entry in authorities if entry not in self._authorities]
        if not self.revoked_serial_numbers and not removed:
            return
        # The public methods need Python 3.13, and return no serial numbers.
        chain = [_read_chain_entry(entry) for entry in connection._sslobj.get_verified_chain()]
        presented = [entry.get_info() for entry in connection._sslobj.get_unverified_chain()]
        if chain[-1].fields in removed:
            raise ssl.SSLError(ssl.SSL_ERROR_SSL, "the certificate's CA is no longer in ca_file")
        # The verified chain ends at its first CA of the file. The loop also visits what it appends.
        candidates = list(map(_Certificate, authorities, connection.context.get_ca_certs(True)))
        for certificate in chain:
            chain += [
                candidate
                for candidate in candidates
                if candidate not in chain and _is_issuer(candidate, certificate)
            ]
        for fields in [certificate.fields for certificate in chain] + presented:
            if int(fields["serialNumber"], 16) in self.revoked_serial_numbers:
                message = f"the certificate with serial={fields['serialNumber']} is revoked"
                raise ssl.SSLError(ssl.SSL_ERROR_SSL, message)

    def _read_token(self) -> None:
        if self._token_file:
            # The file may be empty during its rotation.
            token = _read_text(_TOKEN_FILE_VARIABLE, self._token_file).strip()
            self.access_token = token or self.access_token

    def _read_revocation_list(self) -> None:
        """Reports an invalid line only after it has added the numbers of all lines."""
        path, invalid_line_number = self._tls.revocation_list_file, 0
        if path is None:
            return
        for line_number, line in enumerate(_read_text("revocation_list_file", path).split("\n"), 1):
            entry = line.partition("#")[0].strip()
            match = _REVOCATION_LINE.fullmatch(entry)
            if entry and not match:
                invalid_line_number = line_number
            for digits in match.groups() if match else _SERIAL_NUMBER.findall(entry):
                serial_number = int(digits.replace(":", ""), 16)
                if serial_number not in self.revoked_serial_numbers:
                    self.revoked_serial_numbers.add(serial_number)
                    self.trust_version += 1
        if invalid_line_number:
            raise InvalidArgumentError(
                f"line {invalid_line_number} of revocation_list_file={path} "
                "is not a hexadecimal serial number"
            )

    def _read_certificates(self) -> None:
        tls = self._tls
        if (tls.certificate_file is None) != (tls.key_file is None):
            raise InvalidArgumentError(
                f"{tls} needs both certificate_file and key_file, or neither"
            )
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False
        # The cluster's CA may be an intermediate.
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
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
        self._context = context
        if (authorities := context.get_ca_certs()) != self._authorities:
            self._authorities = authorities
            self.trust_version += 1


def _read_chain_entry(entry: Any) -> _Certificate:
    return _Certificate(entry.get_info(), ssl.PEM_cert_to_DER_cert(entry.public_bytes()))


def _find_key_id(pattern: re.Pattern[bytes], certificate: _Certificate) -> bytes | None:
    match = pattern.search(certificate.der)
    return certificate.der[match.end() : match.end() + match[1][0]] if match else None


def _is_issuer(authority: _Certificate, certificate: _Certificate) -> bool:
    """The ssl module checks no single signature, so key identifiers distinguish CAs of one name."""
    issuer_name = certificate.fields["issuer"]
    if authority.fields["subject"] != issuer_name:
        return False
    subject_key_id = _find_key_id(_SUBJECT_KEY_ID, authority)
    authority_key_id = _find_key_id(_AUTHORITY_KEY_ID, certificate)
    if subject_key_id and authority_key_id:
        return subject_key_id == authority_key_id
    return bool(certificate.fields["subject"] != issuer_name)


def _read_metadata(path: str | os.PathLike[str]) -> tuple[int, int, int] | None:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_ctime_ns


def _read_text(name: str, path: str | os.PathLike[str]) -> str:
    """Also removes the byte order marks of concatenated files."""
    try:
        with open(path, encoding="utf-8", errors="replace") as file:
            return file.read().replace("\ufeff", "")
    except OSError as error:
        raise InvalidArgumentError(f"cannot read {name}={path}: {error.strerror}") from None


def check_node_identity(alternative_names: list[tuple[str, str]]) -> None:
    """Raises ssl.SSLError unless the names are a node's. The same CA signs for clients."""
    identities = [
        name for kind, name in alternative_names if kind == "URI" and _IDENTITY_URI.fullmatch(name)
    ]
    if len(identities) != 1 or not identities[0].startswith("viewstamp://node/"):
        raise ssl.SSLError(
            ssl.SSL_ERROR_SSL, f"the server's certificate names {identities}, not one node"
        )
