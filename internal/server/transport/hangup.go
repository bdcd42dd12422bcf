package transport

import (
	"errors"

	"github.com/regrid/regrid/internal/server/engine"
)

var errBypassed = errors.New("silent, though the peer answers through another node")

// HangUp ends the link that the Handler knows, if there is one.
func (t *Transport) HangUp(id engine.NodeID) {
	if l := t.sessions[id]; l != nil {
		t.end(l, errBypassed)
	}
}
