"""Checks and encodings of the application's arguments."""

from viewstamp.errors import InvalidArgumentError

MAX_INT64 = 2**63 - 1

# 100 years.
_MAX_DURATION_SECONDS = 3_153_600_000


def encode_bytes(parameter: str, value: str | bytes) -> bytes:
    if isinstance(value, bytes):
        return value
    if not isinstance(value, str):
        raise InvalidArgumentError(f"{parameter} has type {type(value).__name__}, not str or bytes")
    try:
        return value.encode()
    except UnicodeEncodeError as error:
        raise InvalidArgumentError(f"{parameter} is not valid Unicode: {error}") from None


def check_name(parameter: str, value: str) -> str:
    if not isinstance(value, str):
        raise InvalidArgumentError(f"{parameter}={value!r} is not a str")
    encode_bytes(parameter, value)
    return value


def check_integer(parameter: str, value: int, minimum: int = 0, maximum: int = MAX_INT64) -> int:
    if not isinstance(value, int) or not minimum <= value <= maximum:
        raise InvalidArgumentError(
            f"{parameter}={value!r} is not an integer from {minimum} to {maximum}"
        )
    return value


def check_seconds(parameter: str, value: float) -> float:
    if not isinstance(value, int | float) or not 0 < value <= _MAX_DURATION_SECONDS:
        raise InvalidArgumentError(
            f"{parameter}={value!r} is not a positive number of seconds "
            f"up to {_MAX_DURATION_SECONDS}"
        )
    return value
