package wire

import (
	"bytes"
	"errors"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// FuzzSmallBodies reads one input as the body of each frame that has a fixed size. What is read must be written the same.
func FuzzSmallBodies(f *testing.F) {
	f.Add(Credit{Set: 1, Bytes: 4096}.AppendTo(nil))
	f.Add(Credit{Mark: 1, Pause: 5000}.AppendTo(nil))
	f.Add(LinkProbe{SentAt: 7, LastTrip: 9}.AppendTo(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		if c, err := ParseCredit(body); err == nil && (c.Bytes > MaxCredit || c.Pause > LongestPause ||
			c.Bytes != MaxCredit && c.Pause != LongestPause && !bytes.HasPrefix(body, c.AppendTo(nil))) {
			t.Errorf("%x was read as %+v", body, c)
		}
		if held, err := ParseHeld(body); err == nil && !bytes.HasPrefix(body, AppendHeld(nil, held)) {
			t.Errorf("%x was read as %v", body, held)
		}
		if p, ok := ParseLinkProbe(body); ok && !bytes.HasPrefix(body, p.AppendTo(nil)) {
			t.Errorf("%x was read as %+v", body, p)
		}
		if p := ParseProbed(body); ParseProbed(p.AppendTo(nil)) != p {
			t.Errorf("%x was read as %+v", body, p)
		}
		_ = AsksAboutAppends(body)
		_, _ = TallyOf(body)
	})
}

// FuzzCodeOf holds that the shortcut names no other code than the whole response has.
func FuzzCodeOf(f *testing.F) {
	f.Add(Failure(pb.Code_CODE_FENCED, "late"))
	f.Fuzz(func(t *testing.T, coded []byte) {
		var whole pb.Response
		if code := CodeOf(coded); code != pb.Code_CODE_UNSPECIFIED && (ParseMessage(coded, &whole) != nil || whole.GetError().GetCode() != code) {
			t.Fatalf("%v was read as %v", &whole, code)
		}
	})
}

// FuzzCheckEntry holds that an entry which a version accepts is accepted by every later one, so that raising it stops no server.
func FuzzCheckEntry(f *testing.F) {
	f.Add(TickEntry(1))
	f.Add(CommandsEntry(KindCommands, 1, &pb.Request{Body: &pb.Request_Member{Member: &pb.MemberRequest{Action: pb.MemberRequest_ACTION_VOUCH}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := ParseEntry(data)
		if err != nil {
			return
		}
		accepted := false
		for cluster := uint8(version.First); cluster <= version.Newest+1; cluster++ {
			_, err := e.Check(cluster)
			if err != nil && (accepted || !errors.Is(err, ErrVersion)) {
				t.Fatalf("version %d: %v", cluster, err)
			}
			accepted = err == nil
		}
	})
}
