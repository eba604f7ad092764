// The programs that are not traced: the customers, and other companies' services.
package main

import (
	"fmt"
	"log"
	"math/rand"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"
)

// resolve answers every question for an address with the partner's.
func resolve() {
	socket := must(net.ListenPacket("udp", "127.0.2.53:53"))
	for {
		packet := make([]byte, 512)
		size, asker, _ := socket.ReadFrom(packet)
		packet[2], packet[3], packet[7] = 0x81, 0x80, 1
		packet = append(packet[:size], 0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 2, 1)
		go func() {
			if on("slow-dns") {
				time.Sleep(time.Duration(40+rand.Intn(80)) * time.Millisecond)
			}
			socket.WriteTo(packet, asker)
		}()
	}
}

func partner() {
	go resolve()
	serve := func(route string, usual time.Duration, slowIn string) {
		http.HandleFunc(route, func(http.ResponseWriter, *http.Request) {
			time.Sleep(usual * time.Millisecond)
			if on(slowIn) {
				time.Sleep(time.Duration(100+rand.Intn(150)) * time.Millisecond)
			}
		})
	}
	serve("/charge", 3, "slow-provider")
	serve("/keys", 1, "keys-under-monitor")
	serve("/rates", 120, "-")
	log.Fatal(http.ListenAndServe("127.0.2.1:9100", nil))
}

// shoppers sends 200 requests a second at random times, whatever the replies do. For each it
// prints when it was due, how long it took (both in seconds), whether it succeeded, and its route.
func shoppers() {
	var routes []string
	weights := []int{35, 15, 20, 12, 6, 12}
	for i, route := range []string{"product", "search", "image", "cart", "checkout", "account"} {
		for n := 0; n < weights[i]; n++ {
			routes = append(routes, route)
		}
	}
	rand.Seed(time.Now().UnixNano())
	var pending sync.WaitGroup
	start, length := time.Now(), must(strconv.ParseFloat(os.Args[1], 64))
	for due := 0.0; due < length; due += rand.ExpFloat64() / 200 {
		time.Sleep(time.Until(start.Add(time.Duration(due * 1e9))))
		pending.Add(1)
		go func(due float64) {
			defer pending.Done()
			sent := time.Now()
			route := routes[rand.Intn(100)]
			ok := fetch(fmt.Sprintf("http://127.0.1.1:8000/%s/%d", route, rand.Intn(500)))
			fmt.Println(due, time.Since(sent).Seconds(), ok, route)
		}(due)
	}
	pending.Wait()
}
