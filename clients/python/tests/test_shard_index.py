from pathlib import Path

import pytest

import viewstamp

VECTORS_PATH = Path(__file__).parents[3] / "protocol" / "shard-index-vectors.csv"


def test_index_equals_the_published_vectors():
    rows = [line.split(",") for line in VECTORS_PATH.read_text().splitlines()[1:]]
    indexes = [viewstamp.get_shard_index(bytes.fromhex(key), int(count)) for key, count, _ in rows]
    assert rows
    assert indexes == [int(row[2]) for row in rows]


def test_str_is_hashed_as_utf8():
    expected_index = viewstamp.get_shard_index(bytes.fromhex("e69db1e4baac"), 65_535)
    assert viewstamp.get_shard_index("\u6771\u4eac", 65_535) == expected_index


@pytest.mark.parametrize("shard_count", [-1, 0, 65_537])
def test_count_outside_the_limits_is_refused(shard_count):
    with pytest.raises(viewstamp.InvalidArgumentError, match="shard_count"):
        viewstamp.get_shard_index("key", shard_count)
