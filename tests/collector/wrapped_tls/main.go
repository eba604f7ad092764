// An HTTPS server whose connections are wrapped as proxies wrap theirs. usage: WRAPPING PORT PEM
package main

import (
	"bufio"
	"net"
	"net/http"
	"os"
	"strings"
)

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

type plain struct{ net.Conn }

type counted struct {
	count *int
	halfCloser
}

type peeked struct {
	halfCloser
	reader *bufio.Reader
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	switch os.Args[1] {
	case "plain":
		return &plain{conn}, nil
	case "wider":
		return &peeked{&counted{new(int), conn.(halfCloser)}, bufio.NewReader(conn)}, nil
	}
	return conn, nil
}

func main() {
	inner, _ := net.Listen("tcp", "127.0.0.1:"+os.Args[2])
	http.ServeTLS(listener{inner}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/users") {
			w.WriteHeader(503)
		}
	}), os.Args[3], os.Args[3])
}
