package cli

import (
	"errors"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// subject is the value of --subject.
type subject string

func (s subject) messages(lines [][]byte) []wire.Message {
	messages := make([]wire.Message, len(lines))
	for i, line := range lines {
		messages[i] = wire.Message{Subject: string(s), Data: line}
	}
	return messages
}

// UnmarshalText refuses an empty subject, as an unset shell variable gives. A read would otherwise print the events of all subjects.
func (s *subject) UnmarshalText(text []byte) error {
	if *s = subject(text); len(text) == 0 {
		return errors.New("a subject cannot be empty: leave the flag out for none")
	}
	return wire.CheckSubject(text)
}
