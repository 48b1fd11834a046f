package fenceline

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

const (
	silence = 10 * time.Second
	// Waking a thread takes longer than the sidecar's answer, so it stays awake for this long.
	spin = 60 * time.Microsecond
	// How soon a cancelled context is noticed.
	nap     = 20 * time.Millisecond
	pollIn  = 1
	pollOut = 4
)

var api = http.Client{Timeout: silence, Transport: &http.Transport{DisableKeepAlives: true}}

// A session gets one permit at a time through two pipes. While it is in a write, a third has the
// kernel kill this process if the sidecar lets go of it.
type session struct {
	marker, requests, answers int
	buffer                    [4096]byte
	isBroken                  bool
}

func openSession(ctx context.Context, port int) (own *session, err error) {
	made := &session{marker: -1, requests: -1, answers: -1}
	defer func() {
		if err != nil {
			made.close()
		}
	}()
	body := map[string]any{"pid": os.Getpid()}
	for name, kept := range map[string]*int{"marker": &made.marker, "requests": &made.requests, "answers": &made.answers} {
		var status syscall.Stat_t
		if *kept, err = pipeEnd(name == "requests"); err != nil {
			return nil, err
		}
		if err = syscall.Fstat(*kept, &status); err != nil {
			return nil, err
		}
		body[name] = map[string]any{"fd": *kept, "inode": status.Ino}
	}
	if err = made.control(syscall.F_SETOWN, os.Getpid()); err != nil {
		return nil, err
	}
	if err = made.control(syscall.F_SETSIG, int(syscall.SIGKILL)); err != nil {
		return nil, err
	}
	if err = post(ctx, fmt.Sprintf("http://127.0.0.1:%d/v1/sessions", port), body); err != nil {
		return nil, err
	}
	return made, nil
}

// pipeEnd makes a pipe, and keeps one end. A child that had the other could hold the signal back.
func pipeEnd(writing bool) (int, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	var ends [2]int
	if err := syscall.Pipe2(ends[:], syscall.O_CLOEXEC|syscall.O_NONBLOCK); err != nil {
		return -1, err
	}
	if writing {
		return ends[1], syscall.Close(ends[0])
	}
	return ends[0], syscall.Close(ends[1])
}

func post(ctx context.Context, url string, body any) error {
	content, err := json.Marshal(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, "POST", url, bytes.NewReader(content))
	if err != nil {
		return err
	}
	response, err := api.Do(request)
	if err != nil {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return lost(err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNoContent {
		return nil
	}
	problem, _ := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusTooManyRequests {
		return errFull
	}
	return fmt.Errorf("fenceline: the sidecar gave no session: %s", problem)
}

var errFull = fmt.Errorf("%w: all of the sidecar's sessions are in use", ErrLeaseExpired)

func lost(err error) error {
	if os.IsTimeout(err) {
		return errSilent
	}
	return fmt.Errorf("%w: the sidecar is gone: %v", ErrLeaseExpired, err)
}

func (s *session) begin(ctx context.Context, tickets []string) error {
	answer, err := s.ask(ctx, strings.Join(tickets, ",")+"\n")
	if err == nil && answer == "ok" {
		err = s.arm()
	}
	if err != nil {
		s.isBroken = true
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return lost(err)
	}
	switch kind, detail, _ := strings.Cut(answer, " "); kind {
	case "ok":
		return nil
	case "revoked":
		return ErrRevoked
	case "held":
		return ErrHeld
	case "lease-expired":
		return fmt.Errorf("%w (%s)", ErrLeaseExpired, detail)
	default:
		return fmt.Errorf("fenceline: %s", detail)
	}
}

// arm looks at the marker last, so the sidecar has either not let go yet, or is seen to have.
func (s *session) arm() error {
	if err := s.control(syscall.F_SETFL, syscall.O_ASYNC|syscall.O_NONBLOCK); err != nil {
		return err
	}
	if _, err := syscall.Read(s.marker, s.buffer[:1]); err != syscall.EAGAIN {
		return io.EOF
	}
	return nil
}

func (s *session) end() {
	err := s.control(syscall.F_SETFL, syscall.O_NONBLOCK)
	if err == nil {
		_, err = syscall.Write(s.requests, []byte{'\n'})
	}
	s.isBroken = err != nil
}

func (s *session) ask(ctx context.Context, line string) (string, error) {
	start := time.Now()
	for rest := []byte(line); len(rest) > 0; {
		count, err := syscall.Write(s.requests, rest)
		if err == nil {
			rest = rest[count:]
		} else if err = await(ctx, s.requests, pollOut, start, err); err != nil {
			return "", err
		}
	}
	for {
		// An answer is short enough to come in one piece.
		count, err := syscall.Read(s.answers, s.buffer[:])
		if count > 0 {
			return string(s.buffer[:count-1]), nil
		} else if err == nil {
			return "", io.EOF
		} else if err = await(ctx, s.answers, pollIn, start, err); err != nil {
			return "", err
		}
	}
}

// await returns nil when a call that has failed with that error is worth another try.
func await(ctx context.Context, descriptor int, event int32, start time.Time, err error) error {
	waited := time.Since(start)
	switch {
	case err != syscall.EAGAIN && err != syscall.EINTR:
		return err
	case waited > silence:
		return os.ErrDeadlineExceeded
	case waited < spin:
		syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
	default:
		wanted := [2]int32{int32(descriptor), event}
		limit := syscall.NsecToTimespec(int64(nap))
		syscall.Syscall6(syscall.SYS_PPOLL, uintptr(unsafe.Pointer(&wanted)), 1, uintptr(unsafe.Pointer(&limit)), 0, 0, 0)
	}
	return ctx.Err()
}

func (s *session) control(command, value int) error {
	if _, _, failure := syscall.RawSyscall(syscall.SYS_FCNTL, uintptr(s.marker), uintptr(command), uintptr(value)); failure != 0 {
		return failure
	}
	return nil
}

// close disarms the marker first, since the sidecar lets go of it once the other pipes are closed.
func (s *session) close() {
	s.control(syscall.F_SETFL, syscall.O_NONBLOCK)
	for _, descriptor := range []int{s.marker, s.requests, s.answers} {
		syscall.Close(descriptor)
	}
}
