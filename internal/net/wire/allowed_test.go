package wire

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestALaterFieldIsUnknownUntilTheClusterHasItsVersion(t *testing.T) {
	for name, request := range map[protoreflect.FullName]*pb.Request{
		"driftproof.v1.PoolSpec.shards":     {Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Shards: 1}}},
		"driftproof.internal.Request.erase": {Body: &pb.Request_Erase{Erase: &pb.EraseRequest{}}},
		"driftproof.v1.ROLE_MONITOR":        {Body: &pb.Request_CreateKey{CreateKey: &pb.Key{Role: pb.Role_ROLE_MONITOR}}},
	} {
		addedIn[name] = version.First + 1
		e, _ := ParseEntry(CommandsEntry(KindCommands, 0, request))
		if _, err := e.Check(version.First); !errors.Is(err, ErrVersion) {
			t.Errorf("%s, before its version: %v", name, err)
		}
		if commands, err := e.Check(version.First + 1); err != nil || len(commands) != 1 {
			t.Errorf("%s, at its version: %v", name, err)
		}
		delete(addedIn, name)
	}
}

// Check has a short cut for renewals, which must know of every message and enum that one can have.
func TestAnUnknownFieldIsFoundAnywhereInARenewal(t *testing.T) {
	req := &pb.Request{Body: &pb.Request_Renew{Renew: new(pb.RenewRequest)}}
	check := func() error {
		e, _ := ParseEntry(CommandsEntry(KindRenewals, 0, req))
		_, err := e.Check(version.Newest)
		return err
	}
	var spoil func(m protoreflect.Message)
	spoil = func(m protoreflect.Message) {
		if m.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1)); !errors.Is(check(), ErrVersion) {
			t.Errorf("an unknown field in %s passed", m.Descriptor().Name())
		}
		if m.SetUnknown(nil); check() != nil {
			t.Error(check())
		}
		for fields, i := m.Descriptor().Fields(), 0; i < fields.Len(); i++ {
			switch field := fields.Get(i); {
			case m == req.ProtoReflect() && field.ContainingOneof() != nil && !m.Has(field):
			case field.Enum() != nil:
				t.Errorf("nothing checks the value of %s", field.FullName())
			case field.Message() != nil:
				spoil(m.Mutable(field).Message())
			}
		}
	}
	spoil(req.ProtoReflect())
}

// Without this, a release that forgot addedIn would log what the release before it cannot apply.
func TestEveryFieldOfARequestHasAVersion(t *testing.T) {
	const path = "testdata/fields-v3.txt"
	var lines []string
	seen := map[protoreflect.FullName]bool{}
	add := func(name protoreflect.FullName, number int32) (isNew bool) {
		if isNew = !seen[name] && addedIn[name] == 0; isNew {
			seen[name], lines = true, append(lines, fmt.Sprint(name, " ", number))
		}
		return isNew
	}
	var walk func(protoreflect.MessageDescriptor)
	walk = func(m protoreflect.MessageDescriptor) {
		for i := range m.Fields().Len() {
			switch f := m.Fields().Get(i); {
			case f.IsMap():
				t.Errorf("%s is a map, which Unknown cannot look into", f.FullName())
			case !add(f.FullName(), int32(f.Number())):
			case f.Message() != nil:
				walk(f.Message())
			case f.Enum() != nil:
				for j, values := 0, f.Enum().Values(); j < values.Len(); j++ {
					add(values.Get(j).FullName(), int32(values.Get(j).Number()))
				}
			}
		}
	}
	walk((&pb.Commands{}).ProtoReflect().Descriptor())
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	kept := strings.Split(strings.TrimSpace(string(text)), "\n")
	for _, line := range lines {
		if !slices.Contains(kept, line) {
			t.Errorf("%s is new: give it a version in addedIn", line)
		}
	}
	for _, line := range kept {
		if !slices.Contains(lines, line) {
			t.Errorf("%s is gone, so a log that has it would stop every server", line)
		}
	}
}
