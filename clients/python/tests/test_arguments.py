import asyncio
import pickle
import ssl

import pytest

import viewstamp
from viewstamp import InvalidArgumentError, KeyRange, aio
from viewstamp._core.credentials import check_node_identity
from viewstamp._core.nodes import parse_address
from viewstamp.errors import create_error

# No test of this file makes a call that gets as far as a connection.
ENDPOINT = "127.0.0.1:1"


@pytest.mark.parametrize(
    ("prefix", "start", "end"),
    [
        ("a/", b"a/", b"a0"),
        ("é", b"\xc3\xa9", b"\xc3\xaa"),
        (b"a\xff\xff", b"a\xff\xff", b"b"),
        (b"\xff", b"\xff", b"\0"),
        ("", b"\0", b"\0"),
    ],
)
def test_prefix_range(prefix, start, end):
    assert KeyRange.prefix(prefix) == KeyRange(start, end)


@pytest.mark.parametrize("end", [b"", b"\0"])
def test_range_below_every_key_is_empty(end):
    keys = KeyRange.between("a", end)
    assert keys.start == keys.end != b"\0"


def test_addresses():
    assert parse_address("node-1.example:7401") == ("node-1.example", 7401)
    assert parse_address("[::1]:7401") == ("::1", 7401)


@pytest.mark.parametrize(
    ("create", "message"),
    [
        (lambda: aio.connect("host"), "'host'"),
        (lambda: aio.connect("host:70000"), "70000"),
        (lambda: aio.connect([]), "endpoints"),
        (lambda: aio.connect(ENDPOINT, timeout=float("nan")), "timeout=nan"),
        (lambda: aio.connect(ENDPOINT, access_token="secret"), "needs tls"),
        (lambda: aio.connect(ENDPOINT, tls=viewstamp.Tls("absent.crt")), "absent.crt"),
        (lambda: aio.connect(ENDPOINT, tls=viewstamp.Tls("ca", "certificate")), "key_file"),
        (lambda: viewstamp.ShardOptions(weight=0), "weight=0"),
        (lambda: viewstamp.ShardOptions(rejoin_timeout=5), "instance_id"),
        (lambda: viewstamp.FencingToken("e", 2**63), "token="),
        (lambda: viewstamp.Operation.put("k", 5), "value has type int"),
        (lambda: viewstamp.Operation.put("\ud800", "v"), "key is not valid Unicode"),
    ],
)
def test_invalid_argument_is_named(create, message):
    with pytest.raises(InvalidArgumentError, match=message):
        create()


def test_oversized_request_fails_without_a_cluster():
    namespace = aio.connect(ENDPOINT).get_namespace("default")
    with pytest.raises(InvalidArgumentError, match="exceeds the limit"):
        asyncio.run(namespace.put("k", bytes(2 << 20)))


def test_variables_apply_only_without_endpoints(monkeypatch):
    monkeypatch.setenv("VIEWSTAMP_ENDPOINTS", ENDPOINT)
    monkeypatch.setenv("VIEWSTAMP_TLS_CA", "absent.crt")
    aio.connect(ENDPOINT)
    with pytest.raises(InvalidArgumentError, match=r"absent\.crt"):
        aio.connect()


@pytest.mark.parametrize(
    "names",
    [
        [],
        [("DNS", "viewstamp://node/n1")],
        [("URI", "viewstamp://client/n1")],
        [("URI", "viewstamp://node/n1"), ("URI", "viewstamp://client/c")],
    ],
)
def test_only_one_node_name_identifies_a_node(names):
    check_node_identity([("IP Address", "127.0.0.1"), ("URI", "viewstamp://node/n1")])
    with pytest.raises(ssl.SSLError, match="not one node"):
        check_node_identity(names)


def test_unknown_failure_code_is_not_applied_and_survives_pickling():
    error = pickle.loads(pickle.dumps(create_error(999, "from a later release")))
    assert (type(error), error.code) == (viewstamp.NotAppliedError, "999")
