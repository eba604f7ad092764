// A middle tier in Go, over HTTP back ends. Its trouble is a goroutine that holds a mutex.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

const hopBase = 16

var config struct {
	Host, Listen, Truth string
	TLS                 string // A file with a key and certificate. It then speaks HTTP/2.
	TroubleFile         string `json:"trouble_file"`
	TroubleMs           int    `json:"trouble_ms"`
	Stages              [][]struct{ Address string }
}
var client = http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
var truth *os.File
var rates sync.RWMutex

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// Package time does not reveal the monotonic clock's own reading.
func now() int64 {
	const clockMonotonic = 1
	var spec syscall.Timespec
	syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockMonotonic, uintptr(unsafe.Pointer(&spec)), 0)
	return spec.Nano()
}

func answer(reply http.ResponseWriter, incoming *http.Request) {
	start := now()
	var request, hop, account int64
	must(fmt.Sscanf(incoming.URL.Path, "/pay/%d/%d/%d", &request, &hop, &account))
	rates.RLock()
	rates.RUnlock()
	child := hop * hopBase
	for _, stage := range config.Stages {
		var calls sync.WaitGroup
		for _, backend := range stage {
			child++
			url := fmt.Sprintf("http://%s/commit/%d/%d/%d", backend.Address, request, child, account)
			calls.Add(1)
			go func() {
				defer calls.Done()
				body := must(client.Get(url)).Body
				defer body.Close()
				must(io.ReadAll(body))
			}()
		}
		calls.Wait()
	}
	line := map[string]any{"type": "hop", "request": request, "hop": hop, "parent": nil,
		"host": config.Host, "client": incoming.RemoteAddr, "start_mono_ns": start, "end_mono_ns": now()}
	if hop >= hopBase {
		line["parent"] = hop / hopBase
	}
	must(truth.Write(append(must(json.Marshal(line)), '\n')))
	io.WriteString(reply, "ok\n")
}

func makeTrouble() {
	for range time.Tick(300 * time.Millisecond) {
		if _, err := os.Stat(config.TroubleFile); err == nil {
			rates.Lock()
			time.Sleep(time.Duration(config.TroubleMs) * time.Millisecond)
			rates.Unlock()
		}
	}
}

func main() {
	must(0, json.Unmarshal([]byte(os.Args[1]), &config))
	truth = must(os.OpenFile(config.Truth, os.O_WRONLY|os.O_APPEND, 0))
	go makeTrouble()
	if config.TLS != "" {
		log.Fatal(http.ListenAndServeTLS(config.Listen, config.TLS, config.TLS, http.HandlerFunc(answer)))
	}
	log.Fatal(http.ListenAndServe(config.Listen, http.HandlerFunc(answer)))
}
