package script

import (
	"testing"
	"time"
)

type brokenHost struct{}

func (brokenHost) Call([][]byte) ([]byte, time.Duration, error) { panic("the host's bug") }

func TestNoScriptHidesAPanic(t *testing.T) {
	for want, body := range map[string]func(*Engine){
		"the host's bug": func(e *Engine) {
			e.Run(Job{Source: []byte("return pcall(redis.pcall, 'GET', 'k')")}, brokenHost{}, new(Recent), nil)
		},
		"the interpreter's bug": func(e *Engine) { _ = e.thread.Run(func() { panic("the interpreter's bug") }) },
	} {
		t.Run(want, func(t *testing.T) {
			defer func() {
				if got := recover(); got != want {
					t.Errorf("the panic that came out is %v", got)
				}
			}()
			body(NewEngine())
		})
	}
}
