package fenceline

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// No sidecar listens, so a write that asks for a permit fails with another error than its context's.
func TestALargePieceAsksForNoPermitWhileAnotherIsWritten(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "out"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	sidecar := New(0)
	write := func(bytes int, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		_, err := sidecar.Write(ctx, file, make([]byte, bytes), strings.Repeat("t", ticketLength))
		return err
	}

	sidecar.turns <- struct{}{}
	if err := write(4<<20, time.Second); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a large piece did not wait: %v", err)
	}
	if err := write(1000, time.Minute); !errors.Is(err, ErrLeaseExpired) {
		t.Errorf("a small piece waited: %v", err)
	}
	<-sidecar.turns
	if err := write(64<<20, time.Minute); !errors.Is(err, ErrLeaseExpired) {
		t.Errorf("a large piece waited alone: %v", err)
	}
}
