"""The errors of operations. Each is a NotAppliedError or an OutcomeUnknownError."""

from viewstamp import _proto as proto


class ViewstampError(Exception):
    """The base class. `code` is the name of the protocol's failure code, such as "FENCED"."""

    code = ""


class OutcomeUnknownError(ViewstampError):
    """The write took effect once or not at all, and may still do so.

    It never takes effect after a later write of this client to the namespace.
    """

    code = "OUTCOME_UNKNOWN"


class NotAppliedError(ViewstampError):
    """Nothing changed, and nothing will."""


class UnavailableError(NotAppliedError):
    """The timeout elapsed, or the client is closed."""

    code = "UNAVAILABLE"


class InvalidArgumentError(NotAppliedError, ValueError):
    """An argument is invalid or exceeds a fixed limit."""

    code = "INVALID_ARGUMENT"


class FencedError(NotAppliedError):
    """The fencing token is not that of the current grant."""

    code = "FENCED"


class SessionEndedError(NotAppliedError):
    """The session was closed or revoked, or has expired."""

    code = "SESSION_NOT_FOUND"


class CompactedError(NotAppliedError):
    """The requested revision is no longer in the namespace's history."""

    code = "COMPACTED"


class NamespaceNotFoundError(NotAppliedError):
    """The namespace does not exist, or was deleted or replaced."""

    code = "NAMESPACE_NOT_FOUND"


class QuotaExceededError(NotAppliedError):
    """The namespace or one of its nodes is full."""

    code = "QUOTA_EXCEEDED"


class UnauthenticatedError(NotAppliedError):
    """The client or a node has rejected the other's certificate or token."""

    code = "UNAUTHENTICATED"


class PermissionDeniedError(NotAppliedError):
    """The client's credential lacks the right."""

    code = "PERMISSION_DENIED"


_TYPES_BY_CODE: dict[str, type[ViewstampError]] = {
    **{error_type.code: error_type for error_type in NotAppliedError.__subclasses__()},
    "OUTCOME_UNKNOWN": OutcomeUnknownError,
    "LIMIT_EXCEEDED": InvalidArgumentError,
}
_CODE_NAMES = {number: name for name, number in proto.FailureCode.items()}


def create_error(code: int, message: str) -> ViewstampError:
    """Returns the error for a failure code of the protocol, which may be one of a later release."""
    name = _CODE_NAMES.get(code, str(code))
    error = _TYPES_BY_CODE.get(name, NotAppliedError)(message)
    error.code = name
    return error
