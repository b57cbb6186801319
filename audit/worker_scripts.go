//go:build linux

package main

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
)

var (
	//go:embed worker.py
	pythonWorker string
	//go:embed worker.mjs
	typescriptWorker string
	//go:embed AuditWorker.java
	javaWorker []byte
)

// Languages says where the clients of other languages are installed.
type Languages struct {
	Python      string `help:"A Python interpreter that has the driftproof package."`
	NodeModules string `help:"A node_modules folder that has the driftproof package."`
	JavaJars    string `help:"A folder with the Java client's jar and those that it needs."`
}

func (l Languages) given() (kinds []string) {
	if l.Python != "" {
		kinds = append(kinds, "python")
	}
	if l.NodeModules != "" {
		kinds = append(kinds, "typescript")
	}
	if l.JavaJars != "" {
		kinds = append(kinds, "java")
	}
	return kinds
}

// becomeScript replaces this process by a worker in another language, so that faults strike the client itself.
func (w *workerCmd) becomeScript() error {
	if err := w.open(); err != nil {
		return err
	}
	record, err := filepath.Abs(w.rec.file.Name())
	if err != nil {
		return err
	}
	settings := object{"record": record, "who": w.rec.who, "name": w.Name, "leaseMs": w.Lease.Milliseconds(), "forMs": w.For.Milliseconds(),
		"rate": min(w.Rate, 1000), "pool": poolName, "named": []string{namedShard(0), namedShard(1), namedShard(2)},
		"blockPool": blockPool, "group": groupName}
	if w.Steady {
		settings["steady"] = steadyPrefix + w.rec.who
	}
	argument, _ := json.Marshal(settings)
	argv := []string{w.Python, "-c", pythonWorker, string(argument)}
	if w.Kind == "typescript" {
		argv = []string{"node", "--input-type=module", "--eval", typescriptWorker, string(argument)}
		if err := os.Chdir(filepath.Dir(filepath.Clean(w.NodeModules))); err != nil {
			return err
		}
	}
	if w.Kind == "java" {
		if argv, err = w.javaCommand(settings, record+".java"); err != nil {
			return err
		}
	}
	program, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	return syscall.Exec(program, argv, w.env())
}

// javaCommand saves the worker's source, and passes the settings as properties, since Java has no JSON of its own.
func (l Languages) javaCommand(settings object, source string) ([]string, error) {
	argv := []string{"java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", filepath.Join(l.JavaJars, "*")}
	for name, value := range settings {
		if list, ok := value.([]string); ok {
			value = strings.Join(list, ",")
		}
		argv = append(argv, fmt.Sprintf("-Daudit.%s=%v", name, value))
	}
	return append(argv, "--source", "17", source), os.WriteFile(source, javaWorker, 0o600)
}
