"""A signal handler raises an exception at each point of a blocking call at which one can run."""

import gc
import itertools
import sys

import pytest


class SignalError(Exception):
    pass


def call_with_interruption(function, point_index):
    """CPython runs signal handlers at the start of a function, and after a call of C code."""
    indexes = itertools.count()

    def run_signal_handler(frame, event, _argument):
        is_point = event in ("call", "c_return") and "viewstamp" in frame.f_globals["__name__"]
        if is_point and next(indexes) == point_index:
            raise SignalError

    sys.setprofile(run_signal_handler)
    try:
        return function()
    finally:
        sys.setprofile(None)


def test_interrupted_watch_skips_no_event(namespace, name):
    revisions = [namespace.put(name, "") for _ in range(50)]
    with namespace.watch(name, revisions[0]) as watch:
        for point_index, revision in enumerate(revisions):
            try:
                event = call_with_interruption(watch.__next__, point_index)
            except SignalError:
                assert next(watch).revision == revision
            else:
                assert event.revision == revision and point_index > 5
                return
    pytest.fail("each call was interrupted")


def test_interrupted_campaign_keeps_no_grant(namespace, name):
    session, successor = namespace.open_session(60), namespace.open_session(60)
    for point_index in itertools.count():
        try:
            call_with_interruption(lambda: session.campaign(name), point_index)
        except SignalError:
            leadership = successor.try_campaign(name, timeout=30)
            assert leadership is not None, f"point_index={point_index}"
            leadership.resign()
        else:
            assert point_index > 5
            return


def test_call_runs_no_finalizer_on_the_calling_thread(namespace, name):
    """CPython ignores an exception that a signal handler raises in a finalizer."""
    module_names = set()

    def record_module(frame, _event, _argument):
        module_names.add(frame.f_globals["__name__"])

    gc.disable()
    sys.setprofile(record_module)
    try:
        for _ in range(100):
            namespace.get(name)
    finally:
        sys.setprofile(None)
        gc.enable()
    assert "viewstamp.blocking._runner" in module_names
    assert "_weakrefset" not in module_names
