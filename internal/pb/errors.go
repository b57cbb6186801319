// Package pb holds the messages generated from proto/, and their error type.
package pb

import (
	"errors"
	"fmt"
)

//go:generate sh -c "cd ../.. && buf generate"

// Errorf returns an error that can cross the network with its code.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.GetMessage() }

// CodeOf returns the code of the Error in err's chain, or CODE_UNSPECIFIED.
func CodeOf(err error) Code {
	e, _ := errors.AsType[*Error](err)
	return e.GetCode()
}

// Failure wraps err in a Response. An error with no code counts as internal.
func Failure(err error) *Response {
	e, ok := errors.AsType[*Error](err)
	if !ok {
		e = Errorf(Code_CODE_INTERNAL, "%v", err)
	}
	return &Response{Body: &Response_Error{Error: e}}
}
