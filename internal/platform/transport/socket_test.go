package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestSocketKeepsTheSemanticsOfNetConn(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := DialTCP(t.Context(), Peer{Address: listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	receiver := wrapSocket(accepted)

	_ = receiver.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := receiver.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("got %v, expected a timeout", err)
	}
	_ = receiver.SetReadDeadline(time.Time{})

	sent := make([]byte, 16<<20) // exceeds the socket buffers, so writes are partial
	rand.Read(sent)
	writeResult := make(chan error, 1)
	go func() {
		_, err := sender.Write(sent)
		writeResult <- errors.Join(err, sender.Close())
	}()
	received, err := io.ReadAll(receiver)
	if err := errors.Join(err, <-writeResult); err != nil || !bytes.Equal(received, sent) {
		t.Errorf("received %d of %d bytes: %v", len(received), len(sent), err)
	}

	for err = nil; err == nil; { // the peer has closed
		_, err = receiver.Write(sent[:1024])
	}
	receiver.Close()
	if _, err := receiver.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("got %v, expected net.ErrClosed", err)
	}
}
