package main

import (
	"context"
	"crypto/tls"
	"database/sql"
	"fmt"
	"io"
	"net/http"
	"time"

	_ "github.com/lib/pq"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

type backend struct {
	Kind, Client, Host, Address string
	TLS                         string // Any text turns it on. HTTP is then HTTP/2.
	HTTP1                       bool   // Even over TLS.
	Pool                        int
	Transaction                 bool // PostgreSQL: three exchanges for a call.
	Streaming                   bool // gRPC: three messages each way.
	Proxied                     bool // gRPC: a proxy passes the message on, so it names the hop behind.
	TimeoutMs                   int  `json:"timeout_ms"` // gRPC: then it cancels, and calls again.

	web      *http.Client
	channel  *grpc.ClientConn
	database *sql.DB
}

func (b *backend) open() {
	trusting := &tls.Config{InsecureSkipVerify: true}
	switch {
	case b.Client == "grpc":
		security := grpc.WithInsecure()
		if b.TLS != "" {
			security = grpc.WithTransportCredentials(credentials.NewTLS(trusting))
		}
		b.channel = must(grpc.Dial(b.Address, security, grpc.WithBlock(), grpc.WithNoProxy(),
			grpc.WithDefaultCallOptions(grpc.ForceCodec(textCodec{}))))
	case b.Kind == "postgres":
		b.database = must(sql.Open("postgres", "postgres://lab@"+b.Address+"/postgres?sslmode=disable"))
		b.database.SetMaxOpenConns(b.Pool)
		b.database.SetMaxIdleConns(b.Pool)
		for i := 0; i < b.Pool; i++ {
			defer must(b.database.Conn(context.Background())).Close()
		}
	default:
		b.web = &http.Client{Transport: &http.Transport{
			MaxIdleConnsPerHost: 256, TLSClientConfig: trusting, ForceAttemptHTTP2: !b.HTTP1}}
	}
}

// The most hops that one call makes.
const hopsPerCall = 3

// Its hops are those after `last`.
func (b *backend) call(ctx context.Context, last payment) {
	next := func() payment {
		last.hop++
		return last
	}
	switch {
	case b.channel != nil:
		if b.TimeoutMs > 0 {
			limited, cancel := context.WithTimeout(ctx, time.Duration(b.TimeoutMs)*time.Millisecond)
			defer cancel()
			if b.callGrpc(limited, next()) == nil {
				return
			}
		}
		must(0, b.callGrpc(ctx, next()))
	case b.database != nil:
		b.update(next)
	default:
		must(0, b.callHTTP(context.Background(), next()))
	}
}

func (b *backend) callHTTP(ctx context.Context, hop payment) error {
	scheme := map[bool]string{false: "http://", true: "https://"}[b.TLS != ""]
	call := must(http.NewRequestWithContext(ctx, "GET", scheme+b.Address+hop.path(), nil))
	call.Header.Set("Padding", padding())
	answer, err := b.web.Do(call)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	_, err = io.ReadAll(answer.Body)
	return err
}

func (b *backend) callGrpc(ctx context.Context, call payment) error {
	if b.Proxied {
		call.hop = call.hop*hopBase + 1
	}
	message, reply := "GET "+call.path()+" "+padding()+"\n", ""
	if !b.Streaming {
		return b.channel.Invoke(ctx, "/lab/pay", message, &reply)
	}
	both := grpc.StreamDesc{ServerStreams: true, ClientStreams: true}
	stream := must(b.channel.NewStream(ctx, &both, "/lab/converse"))
	for i := 0; i < 3; i++ {
		must(0, stream.SendMsg(message))
		must(0, stream.RecvMsg(&reply))
	}
	must(0, stream.CloseSend())
	if err := stream.RecvMsg(&reply); err != io.EOF {
		return fmt.Errorf("the stream did not end: %v", err)
	}
	return nil
}

// The server logs nothing, so each statement says which connection it came on.
func (b *backend) update(next func() payment) {
	ctx := context.Background()
	connection := must(b.database.Conn(ctx))
	defer connection.Close()
	statements := []string{"update accounts set balance = balance + 1 where id = %d returning inet_client_port()"}
	if b.Transaction {
		statements = []string{"begin; select inet_client_port() -- %d", statements[0],
			"select inet_client_port(); commit -- %d"}
	}
	for _, statement := range statements {
		call, start, port := next(), now(), 0
		text := fmt.Sprintf(statement, call.account) + " /*" + padding() + "*/"
		must(0, connection.QueryRowContext(ctx, text).Scan(&port))
		call.log(b.Host, fmt.Sprint("127.0.0.1:", port), 0, start, false)
	}
}
