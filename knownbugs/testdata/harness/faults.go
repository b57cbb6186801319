package main

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/sys/fault"
)

// faultsOf returns the control of a node's injected faults. Call it before the node starts.
func faultsOf(i int) *fault.Control {
	file := fmt.Sprint(work, "/faults", i)
	prefix[i] = []string{"env", fault.Env + "=" + file}
	return must(fault.CreateControl(file, fault.Options{}))
}
