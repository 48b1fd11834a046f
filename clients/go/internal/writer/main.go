// Writer is the worker of SessionsIT, and measures guarded writes.
//
// It takes the sidecar's port and a file. Each line of its input has a count and some tickets, under
// which it appends so many records of 1 kB, each under the next ticket in turn. With a negative count,
// each record has a goroutine of its own.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	fenceline "fenceline.io/go"
)

func main() {
	port, _ := strconv.Atoi(os.Args[1])
	sidecar := fenceline.New(port)
	defer sidecar.Close()
	file, err := os.OpenFile(os.Args[2], os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		log.Fatal(err)
	}
	record := make([]byte, 1000)
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 1<<24)
	for lines.Scan() {
		words := strings.Fields(lines.Text())
		count, _ := strconv.Atoi(words[0])
		tickets, start, done := words[1:], time.Now(), 0
		err = nil
		outcomes := make(chan error)
		for i := 0; i < -count; i++ {
			go func(ticket string) {
				_, failure := sidecar.Write(context.Background(), file, record, ticket)
				outcomes <- failure
			}(tickets[i%len(tickets)])
		}
		for i := 0; i < -count; i++ {
			if failure := <-outcomes; failure != nil {
				err = failure
			} else {
				done++
			}
		}
		for err == nil && done < count {
			if _, err = sidecar.Write(context.Background(), file, record, tickets[done%len(tickets)]); err == nil {
				done++
			}
		}
		fmt.Printf("%d written, %.0f a second, %v\n", done, float64(done)/time.Since(start).Seconds(), err)
	}
}
