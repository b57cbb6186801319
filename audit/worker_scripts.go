//go:build linux

package main

import (
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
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
	//go:embed *.java
	javaSources embed.FS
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

func (l Languages) flags() []string {
	return []string{"--python=" + l.Python, "--node-modules=" + l.NodeModules, "--java-jars=" + l.JavaJars}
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
		"blockPool": blockPool, "group": groupName, "poolShards": poolShards,
		"relay": w.Relay, "earlier": w.Earlier, "relays": relays, "copySuffix": copySuffix, "relayStates": relayStates, "subjects": subjects}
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
		if argv, err = w.javaCommand(settings, filepath.Dir(record)); err != nil {
			return err
		}
	}
	program, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	return syscall.Exec(program, argv, w.env())
}

// javaCommand passes the settings as properties, since Java has no JSON of its own.
func (w *workerCmd) javaCommand(settings object, records string) ([]string, error) {
	class := "AuditWorker"
	if w.Relay && w.Earlier {
		class = "AuditRelay"
	} else if w.Relay {
		class = "AuditCounter"
	}
	path, err := w.compileJava(records, w.Earlier)
	argv := []string{"java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", path}
	for name, value := range settings {
		if list, ok := value.([]string); ok {
			value = strings.Join(list, ",")
		}
		argv = append(argv, fmt.Sprintf("-Daudit.%s=%v", name, value))
	}
	return append(argv, class), err
}

// compileJava returns the class path. It compiles once for all lives of all workers, since that takes seconds.
func (l Languages) compileJava(records string, earlier bool) (path string, _ error) {
	jars, classes, last := filepath.Join(l.JavaJars, "*"), filepath.Join(records, "java"), "AuditCounter.java"
	if earlier {
		classes, last = classes+"-earlier", "AuditRelay.java"
	}
	path = jars + ":" + classes
	if _, err := os.Stat(classes); err == nil || l.JavaJars == "" {
		return path, nil
	}
	dir, err := os.MkdirTemp(records, "compiling-")
	if err == nil {
		err = os.CopyFS(dir, javaSources)
	}
	if err != nil {
		return "", err
	}
	javac := command(nil, "javac", "-J-XX:+UseSerialGC", "-J-XX:TieredStopAtLevel=1", "-cp", jars, "-sourcepath", dir, filepath.Join(dir, last))
	if output, err := javac.CombinedOutput(); err != nil {
		return "", fmt.Errorf("javac: %w: %s", err, output)
	}
	if err := os.Rename(dir, classes); !errors.Is(err, fs.ErrExist) { // another worker may have been quicker
		return path, err
	}
	return path, nil
}
