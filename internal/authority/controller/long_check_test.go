package controller

import (
	"context"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestALongChecksResultIsGoodOnlyBrieflyAndForItsOwnQuestionAndTerm(t *testing.T) {
	term, depose := context.WithCancel(t.Context())
	check, late := &longCheck{question: "a", term: term, done: make(chan struct{})}, clock.Instant(time.Hour)
	if !check.answers("a", late) || check.answers("b", late) {
		t.Error("a check that is under way is not shared by just its own question")
	}
	if check.end(nil, late); !check.answers("a", late) || check.answers("a", late.Add(resultLasts)) {
		t.Error("a result does not last for just a moment")
	}
	if depose(); check.answers("a", late) {
		t.Error("a result has outlasted its term")
	}
}
