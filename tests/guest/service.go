// An HTTPS server like those of tests/collector/tls_servers.py. SIGHUP makes it exec $NEXT.
package main

import (
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// The first thread execs, and so keeps the probes of its process.
func init() { runtime.LockOSThread() }

func serve(reply http.ResponseWriter, request *http.Request) {
	reply.Header().Set("Content-Length", "40000")
	if request.URL.Path == "/users" {
		reply.WriteHeader(503)
	}
	reply.Write([]byte(strings.Repeat("x", 39999) + "!"))
}

func main() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go http.ListenAndServeTLS("127.0.0.1:"+os.Args[1], "key.pem", "key.pem", http.HandlerFunc(serve))
	for {
		select {
		case <-signals:
			syscall.Exec("/bin/sh", []string{"sh", "-c", os.Getenv("NEXT")}, os.Environ())
		case <-time.After(200 * time.Millisecond):
		}
	}
}
