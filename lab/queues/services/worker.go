// Takes orders from a Redis list, and settles each on a goroutine: a new one, or one of a pool, which
// may get them from a goroutine in between. Or a pool takes them from RabbitMQ.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"github.com/gomodule/redigo/redis"
	amqp "github.com/rabbitmq/amqp091-go"
)

type order struct {
	Number  int
	Seconds float64
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func monotonic() int64 {
	var now syscall.Timespec
	syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, 1, uintptr(unsafe.Pointer(&now)), 0)
	return now.Nano()
}

func settle(one order, truth *os.File) {
	began := monotonic()
	bank := must(net.Dial("tcp", os.Getenv("QUEUES_BANK")))
	fmt.Fprintf(bank, "POST /charges?seconds=%f HTTP/1.1\r\nContent-Length: 0\r\n\r\n", one.Seconds)
	must(io.ReadAll(bank))
	bank.Close()
	fmt.Fprintf(truth, `{"event":"ran","order":%d,"ns":%d,"began":%d,"port":%d,"died":false}`+"\n",
		one.Number, monotonic(), began, bank.LocalAddr().(*net.TCPAddr).Port)
}

func consume(truth *os.File) {
	channel := must(must(amqp.Dial("amqp://" + os.Getenv("QUEUES_BROKER"))).Channel())
	must(channel.QueueDeclare("orders", false, false, false, false, nil))
	channel.Qos(6, 0, false)
	deliveries := must(channel.Consume("orders", "", false, false, false, false, nil))
	for count := 0; count < 3; count++ {
		go func() {
			for delivery := range deliveries {
				var one order
				json.Unmarshal(delivery.Body, &one)
				settle(one, truth)
				delivery.Ack(false)
			}
		}()
	}
	select {}
}

func relay(orders <-chan order, truth *os.File) {
	onward := make(chan order)
	for count := 0; count < 3; count++ {
		go func() {
			for one := range onward {
				settle(one, truth)
			}
		}()
	}
	for one := range orders {
		onward <- one
	}
}

func main() {
	path := os.Getenv("QUEUES_FOLDER") + "/jobs.truth.jsonl"
	truth := must(os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
	if os.Args[1] == "amqp" {
		consume(truth)
	}
	broker := must(redis.Dial("tcp", os.Getenv("QUEUES_BROKER")))
	orders := make(chan order)
	for count := 0; os.Args[1] == "pool" && count < 3; count++ {
		go func() {
			for one := range orders {
				settle(one, truth)
			}
		}()
	}
	if os.Args[1] == "relay" {
		go relay(orders, truth)
	}
	for {
		found, _ := redis.ByteSlices(broker.Do("BRPOP", "orders", 1))
		var one order
		if found == nil || json.Unmarshal(found[1], &one) != nil {
			continue
		}
		if os.Args[1] != "each" {
			orders <- one
		} else {
			go settle(one, truth)
		}
	}
}
