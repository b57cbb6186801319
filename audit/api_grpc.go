//go:build linux

package main

import (
	"cmp"
	"encoding/binary"
	"net/http"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// The statuses of gRPC that leave a call's outcome open.
const (
	grpcDeadlineExceeded = 4
	grpcUnavailable      = 14
)

// tryGRPC frames the call by hand, so that it shares no library with the door.
func (a api) tryGRPC(method string, request []byte) (got answer, definite bool) {
	in, out := messages(method)
	must(protojson.Unmarshal(request, in))
	body, err := proto.Marshal(in)
	must(err)
	response, body, err := a.post(method, http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}, frame(body))
	if err != nil {
		return got, false
	}
	trailer := func(name string) string { return cmp.Or(response.Trailer.Get(name), response.Header.Get(name)) }
	got = answer{code: trailer("Driftproof-Code"), body: []byte(trailer("Grpc-Message"))}
	got.status, err = strconv.Atoi(trailer("Grpc-Status"))
	if err != nil || got.status == grpcUnavailable || got.status == grpcDeadlineExceeded {
		return got, false
	}
	if message := body[min(len(body), 5):]; got.status == 0 && slices.Equal(body, frame(message)) && proto.Unmarshal(message, out) == nil {
		got.body, _ = protojson.Marshal(out)
	}
	return got, true
}

func frame(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

// messages makes a method's empty request and response, from the driftproof.proto that the Go client registers.
func messages(method string) (in, out proto.Message) {
	found, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName("driftproof.v1.Driftproof." + method))
	must(err)
	empty := func(d protoreflect.MessageDescriptor) proto.Message {
		message, err := protoregistry.GlobalTypes.FindMessageByName(d.FullName())
		must(err)
		return message.New().Interface()
	}
	call := found.(protoreflect.MethodDescriptor)
	return empty(call.Input()), empty(call.Output())
}
