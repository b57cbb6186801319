// Eight readers read one stream again and again over HTTP, at a server that has two cores. In the control they use the Go client.
package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
)

// used returns the processor time of a node in seconds.
func used(i int) float64 {
	stat := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", nodes[i].Process.Pid)))))
	return float64(must(strconv.Atoi(stat[13]))+must(strconv.Atoi(stat[14]))) / 100
}

func main() {
	for i := 1; i <= 3; i++ {
		prefix[i] = []string{"env", "GOMAXPROCS=2"}
	}
	startCluster(0)
	sh("seq -f 'a small event, number %%.0f' 20000 | %s append s", program)
	server := leader()%3 + 1
	before, began := used(server), time.Now()
	each(8, 8, func(int) {
		native, plain := dial(driftproof.Config{Addrs: []string{door(server)}, NoDiscovery: true}), web(false)
		plain.Transport.(*http.Transport).DisableCompression = true
		for time.Since(began) < 8*time.Second {
			if control {
				for _, err := range native.Read(bg, "s", driftproof.ReadOptions{}) {
					need(err, "a read")
				}
				continue
			}
			r := must(http.NewRequest("POST", "https://"+door(server)+"/driftproof.v1.Driftproof/Read", strings.NewReader(`{"shard":"s"}`)))
			r.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + key()}}
			reply := must(plain.Do(r))
			if must(io.Copy(io.Discard, reply.Body)); reply.StatusCode != http.StatusOK {
				exit(2, "set-up failed: %s", reply.Status)
			}
		}
	})
	part := (used(server) - before) / time.Since(began).Seconds() / 2
	if part > 0.6 {
		exit(1, "BUG: the readers took %.0f%% of the server's two cores", 100*part)
	}
	exit(0, "ok: the readers took %.0f%% of the server's two cores", 100*part)
}
