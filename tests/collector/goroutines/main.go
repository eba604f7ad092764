// Keeps Go's scheduler, locks, stack growth and garbage collector busy, and checks its own sums.
// For each line of input it prints how many rounds it has done. With "spin" it does little but
// switch between goroutines.
package main

import (
	"bufio"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

var rounds atomic.Int64

func deep(levels int) int {
	var frame [64]int
	if frame[levels%64] = levels; levels == 0 {
		return 0
	}
	return deep(levels-1) + frame[levels%64]
}

//go:noinline
func addUnderLock(lock *sync.Mutex, sum *int, parts []int) {
	lock.Lock()
	*sum += deep(len(parts))
	time.Sleep(100 * time.Microsecond)
	lock.Unlock()
}

func churn() {
	const workers, levels = 4, 200
	for ; ; rounds.Add(1) {
		var lock sync.Mutex
		var all sync.WaitGroup
		sum := 0
		all.Add(workers)
		for i := 0; i < workers; i++ {
			go func() {
				defer all.Done()
				addUnderLock(&lock, &sum, make([]int, 1<<14+rounds.Load()%2)[:levels])
			}()
		}
		if all.Wait(); sum != workers*levels*(levels+1)/2 {
			panic(sum)
		}
	}
}

func spin() {
	ball := make(chan bool)
	go func() {
		for range ball {
		}
	}()
	for ; ; rounds.Add(1) {
		ball <- true
	}
}

func main() {
	go map[string]func(){"churn": churn, "spin": spin}[os.Args[1]]()
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		fmt.Println(rounds.Load())
	}
}
