// Fleet measures Harborline's real shape, with one process and one connection for each worker, against
// Driftproof and against a bare relay. It uses only the public client, so it also builds in older checkouts.
package main

import (
	"log"
	"os"
)

func main() {
	verbs := map[string]func(args []string){"work": work, "report": report, "relay-store": relayStore, "relay-gateway": relayGateway}
	if len(os.Args) < 2 || verbs[os.Args[1]] == nil {
		log.Fatal("usage: fleet work|report|relay-store|relay-gateway [flags]")
	}
	verbs[os.Args[1]](os.Args[2:])
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
