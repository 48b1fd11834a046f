// Arguments: the sidecar's port, "share" or "turns", and a ticket for each goroutine. Each writes one piece to the same file, and reports how long that took.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	fenceline "fenceline.io/go"
)

func main() {
	port, _ := strconv.Atoi(os.Args[1])
	sidecar := fenceline.New(port)
	file, _ := os.OpenFile("out", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	// It finds the size that takes half a second, which is half of what the module allows. The file is emptied to spare the disk.
	piece := make([]byte, 1<<30)
	best := 1e9
	for i := 0; i < 4; i++ {
		file.Truncate(0)
		start := time.Now()
		file.Write(piece[:256<<20])
		if took := time.Since(start).Seconds(); took < best {
			best = took
		}
	}
	if size := int(float64(256<<20) * 0.5 / best); size < len(piece) {
		piece = piece[:size]
	}
	file.Truncate(0)
	fmt.Println("begins", len(piece)>>20, "MiB")
	var group sync.WaitGroup
	var turn sync.Mutex
	for _, ticket := range os.Args[3:] {
		group.Add(1)
		go func(ticket string) {
			defer group.Done()
			if os.Args[2] == "turns" {
				turn.Lock()
				defer turn.Unlock()
			}
			start := time.Now()
			_, err := sidecar.Write(context.Background(), file, piece, ticket)
			fmt.Println("wrote", time.Since(start).Round(time.Millisecond), err)
			file.Truncate(0)
		}(ticket)
	}
	group.Wait()
}
