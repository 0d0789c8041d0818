"""Load reports, and leaves after a failure."""

import pytest
from support import RecordingListener, wait_until

import viewstamp
from viewstamp.aio._loads import LoadCursor, check_load


def test_each_round_sends_every_load_once_in_small_requests():
    cursor = LoadCursor(2**62)
    shard_counts = {"large": 65_536, "\u20ac" * 1018: 100, "empty": 0, "small": 3}
    for shard_set, count in shard_counts.items():
        cursor.sources[shard_set] = lambda count=count: ((shard, 1.5) for shard in range(count))
    expected = [(name, shard) for name, count in shard_counts.items() for shard in range(count)]

    for _ in range(2):
        sent = []
        while not sent or cursor.has_unsent_loads():
            reports = cursor.take_reports()
            assert sum(report.ByteSize() for report in reports) < 3900
            assert 0 < sum(len(report.loads) for report in reports) <= 512
            sent += [(report.shard_set, shard) for report in reports for shard in report.shards]
        assert sent == expected


def test_large_load_stays_finite_on_the_wire():
    cursor = LoadCursor(1)
    cursor.sources["set"] = lambda: [(0, check_load(0, 10**400)), (1, check_load(1, 1e300))]
    assert list(cursor.take_reports()[0].loads) == pytest.approx([3.4028235e38] * 2)


@pytest.mark.parametrize(("has_failed", "expected_count"), [(True, 4), (False, 0)])
def test_set_stays_listed_only_after_a_failure(namespace, name, has_failed, expected_count):
    def run_worker():
        with (
            namespace.open_session(60) as session,
            session.join_shard_set(name, 4, "w", RecordingListener()) as membership,
        ):
            wait_until(lambda: len(membership.get_owned_shards()) == 4)
            raise RuntimeError if has_failed else KeyboardInterrupt

    with pytest.raises((RuntimeError, KeyboardInterrupt)):
        run_worker()
    with namespace.observe_shard_set(name) as owners:
        assert owners.current.shard_count == expected_count


def test_invalid_load_is_named(namespace, name):
    with namespace.open_session(60).join_shard_set(name, 1, "w", RecordingListener()) as membership:
        for load in (-1, float("nan"), float("inf"), "1"):
            with pytest.raises(viewstamp.InvalidArgumentError, match=f"load={load!r} of shard=0"):
                membership.report_load(0, load)
