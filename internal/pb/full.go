package pb

import "strings"

const doorFullAdvice = "connections: add a gateway"

// DoorFull is the refusal of a door that has all the connections it can take.
func DoorFull(addr string, limit int) *Error {
	return Errorf(Code_CODE_UNAVAILABLE, "the door %s is at its limit of %d %s", addr, limit, doorFullAdvice)
}

// IsDoorFull tells that refusal from the others of its code.
func IsDoorFull(err error) bool {
	return CodeOf(err) == Code_CODE_UNAVAILABLE && strings.HasSuffix(err.Error(), doorFullAdvice)
}
