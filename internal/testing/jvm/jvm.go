// Package jvm finds the Java programs that .ci/java.sh has built against the installed client.
package jvm

import (
	"os"
	"testing"
)

// Programs returns the folder that has the example's worker.jar, and the client's jars in lib.
func Programs(t testing.TB) string {
	t.Helper()
	dir := os.Getenv("JAVA_PROGRAMS")
	if dir == "" {
		t.Fatal("JAVA_PROGRAMS is not set: source .ci/java.sh first")
	}
	return dir
}

// Command returns the command line of a JVM that sees the client and the test programs, and takes little CPU to start.
func Command(t testing.TB, arguments ...string) []string {
	t.Helper()
	dir := Programs(t)
	return append([]string{"java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData",
		"-cp", dir + "/lib/*:" + dir + "/test-lib/*:" + dir + "/test-classes"}, arguments...)
}
