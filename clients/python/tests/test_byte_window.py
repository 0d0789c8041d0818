from viewstamp._core.byte_window import ByteWindow


def test_window_follows_the_rate_of_results():
    window, now = ByteWindow(), 0.0
    steps = [(100_000, 5_000_000), (1_000_000, 8 << 20), (1000, 1 << 20), (60_000, 3_000_000)]
    for bytes_per_millisecond, expected_limit in steps:
        for _ in range(200):
            now += 0.001
            window.record_result(now, bytes_per_millisecond)
        assert window.has_capacity(now, expected_limit - 1)
        assert not window.has_capacity(now, expected_limit)
    assert not window.has_capacity(now + 1, 1 << 20)
