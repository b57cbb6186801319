package web

import "testing"

func TestABurstOfPagesIsCountedBeforeItIsCopied(t *testing.T) {
	budget, conn, page, copied := new(pageBudget), new(connUse), make([]byte, 1<<20), 0
	replies := make([]heldReply, 512)
	for i := range replies {
		replies[i].budget, replies[i].conn = budget, conn
		copied += len(replies[i].keep(page))
	}
	if copied > roomyPageBytes {
		t.Errorf("%d MiB of pages wait to be decoded", copied>>20)
	}
	for i := range replies {
		replies[i].release()
		replies[i].keep(page) // it comes after its call has ended
	}
	if budget.used.Load() != 0 || conn.replyBytes.Load() != 0 {
		t.Errorf("%d bytes are still counted, and %d for the connection", budget.used.Load(), conn.replyBytes.Load())
	}
}
