package fleet

import "testing"

func TestThreadsSettleAtTheFewestThatKeepUp(t *testing.T) {
	for demand, want := range map[float64]int{0: 1, 0.5: 1, 0.9: 2, 1.2: 2, 1.7: 3, 20: 8} {
		for _, threads := range []int{1, 8} {
			for range 10 {
				threads = threadsFor(min(demand, float64(threads)), threads, 8)
			}
			if threads != want {
				t.Errorf("work for %v cores ended on %d threads, want %d", demand, threads, want)
			}
		}
	}
}
