// Package manual runs the Go code of the README and the docs against a real cluster.
// Its tests hold that code word for word, and one of them checks that they do.
package manual
