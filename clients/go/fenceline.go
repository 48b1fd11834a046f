// Package fenceline writes to local files under Fenceline's deadline, through a sidecar on the same
// machine. The process must run as the sidecar's user and in its PID namespace, and not as PID 1.
package fenceline

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	// ErrRevoked means that a ticket is revoked. Drop the work.
	ErrRevoked = errors.New("fenceline: revoked")
	// ErrLeaseExpired means that the sidecar has no lease, or is gone. Keep the work, and try again.
	ErrLeaseExpired = errors.New("fenceline: lease expired")
	// ErrHeld means that a grant is on hold. It is a kind of ErrLeaseExpired, but other work can go on.
	ErrHeld = fmt.Errorf("%w: on hold", ErrLeaseExpired)

	errSilent = fmt.Errorf("%w: the sidecar is silent", ErrLeaseExpired)
)

const (
	ticketLength = 36
	// A sidecar has 1,024 sessions for all its workers.
	maxSessions = 16
	idleTime    = 5 * time.Second
	// A write takes one turn for each so many bytes. Writes wait for each other in the kernel and at the
	// disk, and must not wait long there, where they hold their permits.
	bytesPerTurn = 256 << 10
)

// Sidecar is a sidecar's local API. Goroutines may share one, and up to 16 of them write at a
// time, with 4 MiB between them. A larger piece is written alone.
type Sidecar struct {
	port  int
	turns chan struct{}
	// Held while a write gathers its turns, so that no two each wait with a part of theirs.
	gathering chan struct{}
	mutex     sync.Mutex
	idle      []*session
	// It is set while a timer is to close the idle sessions.
	isTidying bool
	// How many calls have found the sidecar silent.
	silences atomic.Int64
	// How many sessions are open, whether idle or in use.
	sessions atomic.Int64
}

// New returns the sidecar with that --api-port. It connects when it is first used.
func New(port int) *Sidecar {
	return &Sidecar{port: port, turns: make(chan struct{}, maxSessions), gathering: make(chan struct{}, 1)}
}

// Write writes data to a regular file while all of the tickets are current. A call that is refused
// has written nothing. If the process freezes in the write and a ticket is revoked, it is killed, so
// keep each call's data to what the disk takes in a second.
func (s *Sidecar) Write(ctx context.Context, file *os.File, data []byte, tickets ...string) (int, error) {
	if err := check(file, tickets); err != nil {
		return 0, err
	}
	silences := s.silences.Load()
	turns, err := s.takeTurns(ctx, len(data))
	defer s.endTurns(turns)
	if err != nil {
		return 0, err
	}
	if s.silences.Load() != silences {
		return 0, errSilent
	}
	own, err := s.begin(ctx, tickets)
	if err != nil {
		if err == errSilent {
			s.silences.Add(1)
		}
		return 0, err
	}
	defer s.giveBack(own)
	defer own.end()
	return file.Write(data)
}

// Close lets go of the sidecar. Call it once no Write is under way.
func (s *Sidecar) Close() {
	for own := s.take(); own != nil; own = s.take() {
		s.drop(own)
	}
}

// takeTurns returns how many it has taken, even if it fails.
func (s *Sidecar) takeTurns(ctx context.Context, bytes int) (taken int, err error) {
	select {
	case s.gathering <- struct{}{}:
		defer func() { <-s.gathering }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	for taken == 0 || (taken < maxSessions && taken*bytesPerTurn < bytes) {
		select {
		case s.turns <- struct{}{}:
			taken++
		case <-ctx.Done():
			return taken, ctx.Err()
		}
	}
	return taken, nil
}

func (s *Sidecar) endTurns(count int) {
	for ; count > 0; count-- {
		<-s.turns
	}
}

func check(file *os.File, tickets []string) error {
	if len(tickets) == 0 {
		return errors.New("fenceline: a write needs at least one ticket")
	}
	for _, ticket := range tickets {
		if len(ticket) != ticketLength || strings.ContainsAny(ticket, ",\n") {
			return fmt.Errorf("fenceline: %q is not a ticket", ticket)
		}
	}
	var status syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &status); err != nil {
		return err
	}
	if status.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return errors.New("fenceline: not a regular file: a pipe or socket would pass the data on later")
	}
	return nil
}

// begin passes over the sessions that a sidecar's restart has ended.
func (s *Sidecar) begin(ctx context.Context, tickets []string) (own *session, err error) {
	for isNew := false; !isNew; {
		if err = ctx.Err(); err != nil {
			break
		}
		own = s.take()
		if isNew = own == nil; isNew {
			if own, err = openSession(ctx, s.port); err == nil {
				s.sessions.Add(1)
			} else if err == errFull {
				own, isNew = s.awaitIdle(ctx), false
			}
			if own == nil {
				break
			}
		}
		if err = own.begin(ctx, tickets); err == nil {
			return own, nil
		}
		s.giveBack(own)
		if !own.isBroken || err == errSilent {
			break
		}
	}
	return nil, err
}

// awaitIdle gives one of this worker's sessions once it is free, or nil if there is none.
func (s *Sidecar) awaitIdle(ctx context.Context) *session {
	for s.sessions.Load() > 0 && ctx.Err() == nil {
		if own := s.take(); own != nil {
			return own
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

func (s *Sidecar) drop(own *session) {
	own.close()
	s.sessions.Add(-1)
}

func (s *Sidecar) take() *session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.idle) == 0 {
		return nil
	}
	last := s.idle[len(s.idle)-1]
	s.idle = s.idle[:len(s.idle)-1]
	return last
}

func (s *Sidecar) giveBack(own *session) {
	if own.isBroken {
		s.drop(own)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idle = append(s.idle, own)
	if len(s.idle) > 1 && !s.isTidying {
		s.isTidying = true
		time.AfterFunc(idleTime, s.tidy)
	}
}

// tidy gives up all idle sessions but the last, which other workers may need.
func (s *Sidecar) tidy() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.idle) > 1; s.idle = s.idle[1:] {
		s.drop(s.idle[0])
	}
	s.isTidying = false
}
