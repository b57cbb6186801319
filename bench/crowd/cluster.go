package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

type cluster struct {
	dir, witnesses string
	clientEnv      []string
	log            *os.File
	running        map[string][]*exec.Cmd // by kind
	sampled        counts
}

func addrs(from, n int) string {
	var all []string
	for i := range n {
		all = append(all, fmt.Sprint("127.0.0.1:", *port+from+i))
	}
	return strings.Join(all, ",")
}

func startCluster() *cluster {
	c := &cluster{dir: must(os.MkdirTemp("", "crowd")), witnesses: must(os.MkdirTemp("/dev/shm", "crowd")), running: map[string][]*exec.Cmd{}, sampled: counts{}}
	c.log = must(os.Create(cmp.Or(*logs, os.DevNull)))
	program := filepath.Join(filepath.Dir(must(os.Executable())), "driftproof")
	output(exec.Command(program, "init", c.dir+"/c", "--server", addrs(0, 3), "--gateway", addrs(3, *gateways), "--data-dir", c.dir))
	c.clientEnv = strings.Split(output(exec.Command("sh", "-c", `. "$0/c/admin.env" && DRIFTPROOF_KEY=$(cat "$0/c/admin.key") env -0`, c.dir)), "\x00")
	for i := 1; i <= 3+*gateways; i++ {
		role, number := "server", i
		if i > 3 {
			role, number = "gateway", i-3
		}
		config := fmt.Sprintf("%s/c/%s-%d/driftproof.toml", c.dir, role, number)
		node := c.command(*nodeCores, program, role, "--config", config)
		if node.Env = append(os.Environ(), fmt.Sprint("DRIFTPROOF_WITNESS_DIR=", c.witnesses, "/", i)); role == "server" {
			found := exec.Command(program, "found", "--config", config)
			found.Env = node.Env
			output(found)
		}
		c.start(role+"s", node)
	}
	status := exec.Command(program, "status", "--wait")
	status.Env = c.clientEnv
	output(status)
	for range *hogs {
		c.start("hogs", c.command(*nodeCores, "sh", "-c", "while kill -0 $PPID; do :; done"))
	}
	return c
}

func (c *cluster) command(cores string, args ...string) *exec.Cmd {
	child := exec.Command("taskset", append([]string{"-c", cores}, args...)...)
	child.Stderr = c.log
	return child
}

func (c *cluster) start(kind string, child *exec.Cmd) {
	check(child.Start())
	c.running[kind] = append(c.running[kind], child)
}

func (c *cluster) close() {
	for _, children := range c.running {
		for _, child := range children {
			_ = child.Process.Kill() // it may have ended
			_ = child.Wait()
		}
	}
	check(os.RemoveAll(c.dir))
	check(os.RemoveAll(c.witnesses))
}

// sample returns what the kernel has counted since the last call: each kind's CPU time in hundredths of a second, and the datagrams.
func (c *cluster) sample() counts {
	now, since := counts{}, counts{}
	for kind, children := range c.running {
		for _, child := range children {
			stat := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", child.Process.Pid)))))
			now[kind] += must(strconv.Atoi(stat[13])) + must(strconv.Atoi(stat[14]))
		}
	}
	snmp := string(must(os.ReadFile("/proc/net/snmp")))
	udp := strings.Fields(snmp[strings.LastIndex(snmp, "\nUdp:"):])
	now["datagrams"], now["dropped"] = must(strconv.Atoi(udp[4])), must(strconv.Atoi(udp[5]))
	for name, n := range now {
		since[name] = n - c.sampled[name]
	}
	c.sampled = now
	return since
}
