//go:build linux

package main

import (
	"net"
	"os"
	"sync"
	"testing"
	"time"
)

func TestConnectionsThatComeTogetherShareTheSearchForTheirCallers(t *testing.T) {
	const connections = 50
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c := callers{running: func() map[int]string {
		time.Sleep(100 * time.Millisecond)
		return map[int]string{os.Getpid(): "test"}
	}}
	var asking sync.WaitGroup
	for range connections {
		conn, err := net.Dial("tcp4", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		asking.Go(func() {
			defer conn.Close()
			if name := c.caller(conn.LocalAddr(), conn.RemoteAddr()); name != "test" {
				t.Errorf("the caller is %q", name)
			}
		})
	}
	if asking.Wait(); c.searches.Load() > connections/2 {
		t.Errorf("%d connections took %d searches", connections, c.searches.Load())
	}
}
