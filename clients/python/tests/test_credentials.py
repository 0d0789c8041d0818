"""The conformance suite checks the chains of certificates."""

import ssl

import pytest

import viewstamp
from viewstamp import InvalidArgumentError, aio


@pytest.fixture
def connect(tmp_path, monkeypatch):
    """Returns the credentials of a new client, which has the files "token" and "revoked"."""
    monkeypatch.setattr(ssl.SSLContext, "load_verify_locations", lambda *_: None)
    monkeypatch.setenv("VIEWSTAMP_ACCESS_TOKEN_FILE", str(tmp_path / "token"))
    (tmp_path / "token").write_text("first\n")
    (tmp_path / "revoked").touch()
    tls = viewstamp.Tls("ca.crt", revocation_list_file=tmp_path / "revoked")
    return lambda: aio.connect(tls=tls)._pool.credentials


def test_revocation_list(connect, tmp_path, caplog):
    path = tmp_path / "revoked"
    path.write_bytes(b"\xef\xbb\xbf# n3\r\nserial=0A\n\n 1f:00 # caf\xe9\n")
    credentials = connect()
    assert credentials.revoked_serial_numbers == {0x0A, 0x1F00}

    path.write_text("n3\n0B\n")
    with pytest.raises(InvalidArgumentError, match=r"line 1 of .*revoked"):
        connect()
    credentials.reload_files()
    credentials.reload_files()
    assert credentials.revoked_serial_numbers == {0x0A, 0x1F00, 0x0B}
    assert caplog.text.count("line 1 of revocation_list_file") == 1


def test_rotated_token_file_is_read_again_unless_it_is_empty(connect, tmp_path):
    credentials = connect()
    for content in ("second\n", ""):
        (tmp_path / "token").write_text(content)
        credentials.reload_files()
        assert credentials.access_token == "second"


def test_token_instead_of_its_path_is_not_printed(connect, monkeypatch):
    monkeypatch.setenv("VIEWSTAMP_ACCESS_TOKEN_FILE", "viewstamp_" + "x" * 43)
    with pytest.raises(InvalidArgumentError, match="must be a path") as error:
        connect()
    assert "xxx" not in str(error.value)
