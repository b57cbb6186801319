//go:build integration

package conformance

import "testing"

// Source .ci/python.sh first. The driver imports the installed wheel.
func TestPython(t *testing.T) { conform(t, "python3", "../python/tests/driver.py") }

// A program may have asyncio run each new task inside the call that creates it.
func TestPythonWithEagerTasks(t *testing.T) {
	conformTo(t, "Settles|ReportsLostAppends|WorkStoresEachItemOnce|AHandlerMayClose|KeepTheirOrder", "python3", "../python/tests/driver.py", "--eager")
}
