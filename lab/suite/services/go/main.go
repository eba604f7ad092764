// A middle tier in Go. It builds against Debian's Go libraries.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"sync"
	"time"
)

var config struct {
	Host, Listen, Truth string
	Stages              [][]*backend
	Serve               string // "grpc", or else HTTP.
	TLS                 string // A file with a key and certificate. HTTP is then HTTP/2.
	StreamWorkers       uint32 `json:"stream_workers"` // gRPC reuses so many goroutines.
	Workers             int    // Calls are made by so many goroutines behind a channel.
	OnDemand            bool   `json:"on_demand"` // Requests start those workers, which end when idle.
	Depth               int    // Calls are made this many goroutines further down.
	Polls               int    // Calls the first back end every so many milliseconds, for no request.
	Trouble             string // "mutex" or "rwmutex".
	TroubleFile         string `json:"trouble_file"`
	TroubleMs           int    `json:"trouble_ms"`
	Plans [][]step
	Takers int // Of queued jobs.
	SleepMs int `json:"sleep_ms"`
	PatienceMs int `json:"patience_ms"`
}

var (
	rates  sync.RWMutex
	limits sync.Mutex
	chores = make(chan func(), 1024)
	staff  struct {
		sync.Mutex
		count int
	}
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func descend(depth int, work func()) {
	if depth == 0 {
		work()
	} else {
		go descend(depth-1, work)
	}
}

// Starts a worker unless there are enough.
func hire() {
	staff.Lock()
	defer staff.Unlock()
	if staff.count == config.Workers {
		return
	}
	staff.count++
	go func() {
		for {
			staff.Lock()
			select {
			case work := <-chores:
				staff.Unlock()
				work()
			default:
				staff.count--
				staff.Unlock()
				return
			}
		}
	}()
}

// Does a request's work. The back ends of one stage are called at once.
func perform(ctx context.Context, request payment) {
	rates.RLock()
	rates.RUnlock()
	limits.Lock()
	limits.Unlock()
	child := request
	child.hop *= hopBase
	for _, stage := range config.Stages {
		var calls sync.WaitGroup
		for _, callee := range stage {
			callee, call := callee, child
			child.hop += hopsPerCall
			calls.Add(1)
			work := func() {
				defer calls.Done()
				callee.call(ctx, call)
			}
			switch {
			case config.Workers > 0:
				chores <- work
				if config.OnDemand {
					hire()
				}
			case len(stage) > 1:
				go descend(config.Depth, work)
			default:
				descend(config.Depth, work)
			}
		}
		calls.Wait()
	}
}

//go:noinline
func reloadUnder(lock sync.Locker) {
	lock.Lock()
	time.Sleep(time.Duration(config.TroubleMs) * time.Millisecond)
	lock.Unlock()
}

func makeTrouble() {
	for range time.Tick(300 * time.Millisecond) {
		if _, err := os.Stat(config.TroubleFile); err != nil {
			continue
		}
		switch config.Trouble {
		case "mutex":
			reloadUnder(&limits)
		case "rwmutex":
			reloadUnder(&rates)
		}
	}
}

func poll() {
	for range time.Tick(time.Duration(config.Polls) * time.Millisecond) {
		go config.Stages[0][0].call(context.Background(), payment{})
	}
}

func main() {
	must(0, json.Unmarshal([]byte(os.Args[1]), &config))
	truth = must(os.OpenFile(config.Truth, os.O_WRONLY|os.O_APPEND, 0))
	for _, stage := range config.Stages {
		for _, callee := range stage {
			callee.open()
		}
	}
	for i := 0; i < config.Workers && !config.OnDemand; i++ {
		go func() {
			for work := range chores {
				work()
			}
		}()
	}
	for i := 0; i < config.Takers; i++ {
		go takeJobs()
	}
	if config.Polls > 0 {
		go poll()
	}
	go makeTrouble()
	go logHungHopsAtStop()
	if config.Serve == "grpc" {
		log.Fatal(serveGrpc())
	}
	log.Fatal(serveHTTP())
}
