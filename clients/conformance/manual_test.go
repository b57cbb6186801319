//go:build integration

package conformance

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
)

// codeOf joins a page's blocks of code in one language.
func codeOf(w *world, page, language string) (code string) {
	text, err := os.ReadFile("../../docs/" + page)
	w.must(err)
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		code += block[1]
	}
	return code
}

// The client comes from the page on monitoring, and its meter stands in for OpenTelemetry's. It publishes and reads as the page on inboxes says.
func TestTheGuidesPythonAndTypeScript(t *testing.T) {
	for language, program := range map[string]func(code string) []string{
		"python": func(code string) []string {
			return []string{"python3", "-c", `
import asyncio, types, zlib, driftproof
scan, waits = b"loaded", types.SimpleNamespace(record=lambda ms: print(ms, flush=True))
meter = types.SimpleNamespace(create_histogram=lambda name, unit: waits)
async def main():
 ` + strings.ReplaceAll(code, "\n", "\n ") + `await client.work_blocks("parcels", store)
asyncio.run(main())`}
		},
		"ts": func(code string) []string {
			return []string{"node", "--input-type=module", "-e", `
import { crc32 } from "node:zlib";
import { Client } from "driftproof";
const scan = "loaded", meter = { createHistogram: () => ({ record: (ms) => console.log(ms) }) };
` + code}
		},
	} {
		t.Run(language, func(t *testing.T) {
			w, node := nodeWorld(t, "")
			w.must(w.client.Admin().PutInbox(w.ctx, driftproof.Inbox{Name: "arrivals", Partitions: 1}))
			w.must(w.client.Admin().PutPool(w.ctx, driftproof.Pool{Name: "parcels", Shards: 1, Partitions: 1}))
			args := program(codeOf(w, "operate/monitoring.md", language) + codeOf(w, "guide/inboxes.md", language))
			cmd := exec.CommandContext(w.ctx, args[0], args[1:]...)
			cmd.Dir, cmd.Env, cmd.Stderr = typescriptProgram(t, ""), append(node.Env, "PATH="+os.Getenv("PATH")), t.Output()
			waits, err := cmd.StdoutPipe()
			w.must(err)
			w.must(cmd.Start())
			defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
			_, err = waits.Read(make([]byte, 1))
			w.must(err)
			w.awaitParcels("loaded")
		})
	}
}

func TestTheGuidesPublishWithCurl(t *testing.T) {
	w, _ := nodeWorld(t, "")
	w.must(w.client.Admin().PutInbox(w.ctx, driftproof.Inbox{Name: "arrivals", Partitions: 1}))
	_, call, _ := strings.Cut(codeOf(w, "guide/inboxes.md", "sh"), "\ncurl ")
	out, err := exec.CommandContext(w.ctx, "sh", "-c", "curl -sSf "+strings.Replace(call, "127.0.0.1:7400", w.cluster.Leader(), 1)).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	w.equal("the partition", w.text("arrivals/0"), "[loaded]")
}
