package web

import (
	"errors"
	"strings"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/pb"
)

func invalid(format string, args ...any) error {
	return connectError(pb.Errorf(pb.Code_CODE_INVALID, format, args...))
}

// codeHeader carries the exact pb.Code, for clients that do not decode error details.
const codeHeader = "Driftproof-Code"

// warningHeader says what is doubtful about a call that succeeded.
const warningHeader = "Driftproof-Warning"

var connectCodes = map[pb.Code]connect.Code{
	pb.Code_CODE_INVALID:             connect.CodeInvalidArgument,
	pb.Code_CODE_NOT_FOUND:           connect.CodeNotFound,
	pb.Code_CODE_ALREADY_EXISTS:      connect.CodeAlreadyExists,
	pb.Code_CODE_SESSION_ENDED:       connect.CodeFailedPrecondition,
	pb.Code_CODE_OUT_OF_ORDER:        connect.CodeAborted,
	pb.Code_CODE_SUPERSEDED:          connect.CodeAborted,
	pb.Code_CODE_UNAVAILABLE:         connect.CodeUnavailable,
	pb.Code_CODE_UNAUTHENTICATED:     connect.CodeUnauthenticated,
	pb.Code_CODE_DENIED:              connect.CodePermissionDenied,
	pb.Code_CODE_TRIMMED:             connect.CodeOutOfRange,
	pb.Code_CODE_WRONG_CLUSTER:       connect.CodeFailedPrecondition,
	pb.Code_CODE_UNSUPPORTED_VERSION: connect.CodeUnimplemented,
	pb.Code_CODE_REFUSED:             connect.CodeFailedPrecondition,
	pb.Code_CODE_FORGOTTEN:           connect.CodeFailedPrecondition,
	pb.Code_CODE_FENCED:              connect.CodeFailedPrecondition,
	pb.Code_CODE_CONFLICT:            connect.CodeAlreadyExists,
}

func connectError(err error) error {
	if err == nil {
		return nil
	}
	cause := pb.Failure(err).GetError()
	code, ok := connectCodes[cause.GetCode()]
	if !ok {
		code = connect.CodeInternal
	}
	out := connect.NewError(code, errors.New(cause.GetMessage()))
	out.Meta().Set(codeHeader, strings.TrimPrefix(cause.GetCode().String(), "CODE_"))
	if detail, err := connect.NewErrorDetail(cause); err == nil {
		out.AddDetail(detail)
	}
	return out
}
