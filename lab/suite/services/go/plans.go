// Follows the plans of lab/suite/plans.py.
package main

import (
	"context"
	"io"
	"math/rand"
	"net/http"
	"sync/atomic"
	"time"
)

type step struct {
	Do    string
	Steps []step
}

type planned struct {
	request payment
	calls   atomic.Int64
	reply   http.ResponseWriter
	finish  func()
}

var jobs = make(chan func(), 64)

func takeJobs() {
	for job := range jobs {
		job()
	}
}

func (p *planned) call(patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	child := p.request
	child.hop = child.hop*hopBase + p.calls.Add(1)
	return config.Stages[0][0].callHTTP(ctx, child) == nil
}

func (p *planned) follow(steps []step) {
	patience := time.Duration(config.PatienceMs) * time.Millisecond
	for _, one := range steps {
		inner := one.Steps
		switch one.Do {
		case "call":
			p.call(time.Minute)
		case "sleep":
			time.Sleep(time.Duration(rand.Intn(config.SleepMs*1000)) * time.Microsecond)
		case "cancel":
			p.call(patience)
		case "retry":
			_ = p.call(patience) || p.call(time.Minute)
		case "head", "reply":
			p.reply.Header().Set("Content-Length", "3")
			if one.Do == "reply" {
				p.finish()
				io.WriteString(p.reply, "ok\n")
			}
			p.reply.(http.Flusher).Flush()
		case "start":
			go p.follow(inner)
		case "queue":
			jobs <- func() { p.follow(inner) }
		case "wait":
			done := make(chan bool)
			go func() {
				p.follow(inner)
				close(done)
			}()
			select {
			case <-done:
			case <-time.After(patience):
			}
		}
	}
}
