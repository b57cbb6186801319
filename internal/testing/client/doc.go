// Package client has only tests: those of the Go client, through its public API and against real clusters.
package client
