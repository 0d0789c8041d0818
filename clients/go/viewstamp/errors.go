package viewstamp

import (
	"errors"
	"fmt"

	"viewstamp.io/viewstamp.git/clients/go/internal/core"
	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// Every error of this package matches exactly one of these two with [errors.Is].
var (
	// ErrNotApplied means that nothing has changed, and nothing will.
	ErrNotApplied = errors.New("viewstamp: not applied")
	// ErrOutcomeUnknown means that a write has taken effect once or not at all, and may still do so.
	// It never takes effect after a later write of the same client to the namespace.
	ErrOutcomeUnknown = errors.New("viewstamp: outcome unknown")
)

// These name the cause of an error that also matches [ErrNotApplied].
var (
	// ErrUnavailable means that the timeout has elapsed, the context is done, or the client is closed.
	ErrUnavailable = errors.New("viewstamp: unavailable")
	// ErrInvalidArgument means that an argument is invalid or exceeds a fixed limit.
	ErrInvalidArgument = errors.New("viewstamp: invalid argument")
	// ErrFenced means that the fencing token is not that of the current grant.
	ErrFenced = errors.New("viewstamp: fenced")
	// ErrSessionEnded means that the session was closed or revoked, or has expired.
	ErrSessionEnded = errors.New("viewstamp: session ended")
	// ErrCompacted means that the revision is no longer in the namespace's history.
	ErrCompacted = errors.New("viewstamp: compacted")
	// ErrNamespaceNotFound means that the namespace does not exist, or was deleted or replaced.
	ErrNamespaceNotFound = errors.New("viewstamp: namespace not found")
	// ErrQuotaExceeded means that the namespace or one of its nodes is full.
	ErrQuotaExceeded = errors.New("viewstamp: quota exceeded")
	// ErrUnauthenticated means that the client or a node has rejected the other's certificate or token.
	ErrUnauthenticated = errors.New("viewstamp: unauthenticated")
	// ErrPermissionDenied means that the client's credential lacks the right.
	ErrPermissionDenied = errors.New("viewstamp: permission denied")
	// ErrAlreadyExists means that a name is in use, as in a session's second campaign in one election.
	ErrAlreadyExists = errors.New("viewstamp: already exists")
	// ErrFailedPrecondition means that the request is valid, but the present state forbids it.
	ErrFailedPrecondition = errors.New("viewstamp: failed precondition")
	// ErrUnsupported means that the request needs a later release on the nodes.
	ErrUnsupported = errors.New("viewstamp: unsupported")
)

var sentinelsByCode = map[wire.FailureCode]error{
	wire.FailureCode_OUTCOME_UNKNOWN:     ErrOutcomeUnknown,
	wire.FailureCode_UNAVAILABLE:         ErrUnavailable,
	wire.FailureCode_INVALID_ARGUMENT:    ErrInvalidArgument,
	wire.FailureCode_LIMIT_EXCEEDED:      ErrInvalidArgument,
	wire.FailureCode_FENCED:              ErrFenced,
	wire.FailureCode_SESSION_NOT_FOUND:   ErrSessionEnded,
	wire.FailureCode_COMPACTED:           ErrCompacted,
	wire.FailureCode_NAMESPACE_NOT_FOUND: ErrNamespaceNotFound,
	wire.FailureCode_QUOTA_EXCEEDED:      ErrQuotaExceeded,
	wire.FailureCode_UNAUTHENTICATED:     ErrUnauthenticated,
	wire.FailureCode_PERMISSION_DENIED:   ErrPermissionDenied,
	wire.FailureCode_ALREADY_EXISTS:      ErrAlreadyExists,
	wire.FailureCode_FAILED_PRECONDITION: ErrFailedPrecondition,
	wire.FailureCode_UNSUPPORTED:         ErrUnsupported,
}

// Error is the type of all errors of this package.
// After a timeout or a cancellation it also matches [context.DeadlineExceeded] or [context.Canceled].
type Error struct {
	// Code is the name of the protocol's failure code, such as "FENCED".
	Code string
	// Message names the cause.
	Message string
	code    wire.FailureCode
	cause   error
}

func (e *Error) Error() string {
	return "viewstamp: " + e.Message
}

// Is reports whether target is a sentinel error of this package that describes e.
func (e *Error) Is(target error) bool {
	if target == ErrNotApplied {
		return e.code != wire.FailureCode_OUTCOME_UNKNOWN
	}
	return target == sentinelsByCode[e.code]
}

// Unwrap returns the error of the context or the file that has caused e, or nil.
func (e *Error) Unwrap() error {
	return e.cause
}

// newError wraps the operand of a %w in format.
func newError(code wire.FailureCode, format string, arguments ...any) *Error {
	formatted := fmt.Errorf(format, arguments...)
	return &Error{Code: code.String(), Message: formatted.Error(), code: code, cause: errors.Unwrap(formatted)}
}

func newArgumentError(format string, arguments ...any) *Error {
	return newError(wire.FailureCode_INVALID_ARGUMENT, format, arguments...)
}

func convertFailure(failure *core.Failure) error {
	if failure == nil {
		return nil
	}
	return &Error{Code: failure.Code.String(), Message: failure.Message, code: failure.Code, cause: failure.Cause}
}

func hasCode(err error, code wire.FailureCode) bool {
	var typed *Error
	return errors.As(err, &typed) && typed.code == code
}
