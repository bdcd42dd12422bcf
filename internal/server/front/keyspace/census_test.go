package keyspace

import (
	"context"
	"testing"
)

func TestCountIsSharedOnlyByThoseWhoCameBeforeIt(t *testing.T) {
	var c census
	counts, arrivals := byte(0), make(chan byte)
	started, finish := make(chan struct{}, 3), make(chan struct{})
	arrive := func() {
		reply, _ := c.share(t.Context(), func(context.Context) ([]byte, error) {
			counts++
			started <- struct{}{}
			<-finish
			return []byte{counts}, nil
		})
		arrivals <- reply[0]
	}
	go arrive()
	<-started
	go arrive()
	close(finish)
	if a, b := <-arrivals, <-arrivals; a+b != 1+2 {
		t.Errorf("they got counts %d and %d", a, b)
	}
}
