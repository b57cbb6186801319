//go:build integration

package conformance

import "testing"

// Source .ci/python.sh first. The driver imports the installed wheel.
func TestPython(t *testing.T) { conform(t, "python3", "../python/tests/driver.py") }
