// Package operations has only tests: of what an operator does to a running cluster, with the tools
// that an operator would use. Those behind the build tag `integration` need Prometheus and Chromium.
package operations
