// Command driftproof runs the nodes of a cluster, and is its command-line client.
package main

import (
	"os"

	"github.com/driftproof/driftproof/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
