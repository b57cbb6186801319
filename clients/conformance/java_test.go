//go:build integration

package conformance

import (
	"testing"

	"github.com/driftproof/driftproof/internal/testing/jvm"
)

func TestJava(t *testing.T) { conform(t, jvm.Command(t, "io.github.driftproof.conformance.Driver")...) }
