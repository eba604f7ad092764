package main

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// Messages are text, as the other services of the lab send them.
type textCodec struct{}

func (textCodec) Name() string                      { return "text" }
func (textCodec) String() string                    { return "text" }
func (textCodec) Marshal(value any) ([]byte, error) { return []byte(value.(string)), nil }
func (textCodec) Unmarshal(data []byte, value any) error {
	*value.(*string) = string(data)
	return nil
}

func serveHTTP() error {
	handler := http.HandlerFunc(func(reply http.ResponseWriter, incoming *http.Request) {
		start, request := now(), parsePath(incoming.URL.Path)
		finish := request.open(incoming.RemoteAddr, streamID(reply, "rws", "stream", "id"), start)
		if plans := config.Plans; plans != nil {
			work := planned{request: request, reply: reply, finish: finish}
			work.follow(plans[int(request.request)%len(plans)])
			return
		}
		perform(incoming.Context(), request)
		finish()
		io.WriteString(reply, "ok\n")
	})
	if config.TLS != "" {
		return http.ListenAndServeTLS(config.Listen, config.TLS, config.TLS, handler)
	}
	return http.ListenAndServe(config.Listen, handler)
}

// Serves the request in `message`, and runs `rest` before its hop ends.
func answerGrpc(ctx context.Context, message string, rest func()) {
	start, request := now(), parsePath(strings.Fields(message)[1])
	client, _ := peer.FromContext(ctx)
	stream := streamID(grpc.ServerTransportStreamFromContext(ctx), "id")
	defer request.open(client.Addr.String(), stream, start)()
	perform(ctx, request)
	rest()
}

func pay(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var message string
	if err := decode(&message); err != nil {
		return nil, err
	}
	answerGrpc(ctx, message, func() {})
	return "ok\n", nil
}

// Works on the first message, and then answers each one.
func converse(_ any, stream grpc.ServerStream) error {
	var message string
	if err := stream.RecvMsg(&message); err != nil {
		return err
	}
	answerGrpc(stream.Context(), message, func() {
		for stream.SendMsg("ok\n") == nil && stream.RecvMsg(&message) == nil {
		}
	})
	return nil
}

func serveGrpc() error {
	options := []grpc.ServerOption{
		grpc.CustomCodec(textCodec{}), grpc.NumStreamWorkers(config.StreamWorkers)}
	if config.TLS != "" {
		options = append(options, grpc.Creds(must(credentials.NewServerTLSFromFile(config.TLS, config.TLS))))
	}
	server := grpc.NewServer(options...)
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "lab",
		HandlerType: (*any)(nil),
		Methods:     []grpc.MethodDesc{{MethodName: "pay", Handler: pay}},
		Streams: []grpc.StreamDesc{
			{StreamName: "converse", Handler: converse, ServerStreams: true, ClientStreams: true}},
	}, struct{}{})
	return server.Serve(must(net.Listen("tcp", config.Listen)))
}
