package pb

import "strings"

const doorFullAdvice = "connections: add a gateway"

// DoorFull is the refusal of a door that has all the connections it can take.
func DoorFull(addr string, limit int) *Error {
	return Errorf(Code_CODE_UNAVAILABLE, "the door %s is at its limit of %d %s", addr, limit, doorFullAdvice)
}

// KeyFillsDoor is the refusal of a door that keeps its last places for other keys.
func KeyFillsDoor(addr string, limit int, key uint64, held int) *Error {
	return Errorf(Code_CODE_UNAVAILABLE, "the door %s is at its limit for key %d, which has %d of its %d %s", addr, key, held, limit, doorFullAdvice)
}

// IsDoorFull tells those refusals from the others of their code.
func IsDoorFull(err error) bool {
	return CodeOf(err) == Code_CODE_UNAVAILABLE && strings.HasSuffix(err.Error(), doorFullAdvice)
}
