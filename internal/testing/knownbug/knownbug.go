// Package knownbug marks the tests that are expected to fail, because they show one of the known issues.
package knownbug

import "testing"

// Expect ends a test whose name begins with TestKnownBug. It skips the test if the fault has shown, and otherwise fails it.
func Expect(t testing.TB, shown bool, fault string) {
	t.Helper()
	if !shown {
		t.Fatalf("it is no longer so that %s. If that is fixed, make this an ordinary test, and delete its row in the known issues", fault)
	}
	t.Skip("fails as expected:", fault)
}
