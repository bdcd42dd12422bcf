package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/resp"
)

// An id needs the right to write the first key, which keeps its receipt. This file serves a user
// who may only read that key. The call becomes a transaction with one more step in front.

// frontStep says what that step is.
type frontStep uint8

const (
	noFrontStep   frontStep = iota
	beforeCommand           // it names the first key that a command writes, and so takes the id there
	beforeSteps             // the same, for a transaction
	stamping                // it reads the stamps of a transaction without writes, which then needs no id
)

const multi = "*1\r\n$5\r\nMULTI\r\n"

// farID is too far ahead for any register to keep a receipt of it.
const farID = "right:9000000000000000"

// mayMove reports whether the call's id may have to go to another key.
func (op *operation) mayMove() bool { return op.ownID && op.written > 0 }

// placeID asks for the right before the call is first sent, since an id that is in doubt cannot move.
func (op *operation) placeID(ctx context.Context) error {
	if !op.mayMove() {
		return nil
	}
	ask := operation{call: command(plain, "REG.RESOLVE", op.key).word(farID), client: op.client, retryUntil: op.retryUntil, alone: op.alone}
	defer ask.free()
	ask.deadline = op.deadline
	err := ask.persist(ctx)
	refusal, answered := errors.AsType[ServerError](err)
	if !answered || mayPass(err) {
		return err
	}
	if refusal.Prefix() == "NOPERM" {
		op.sidestep()
	}
	return ctx.Err()
}

// sidestep follows a NOPERM, and reports whether the call has another form to try.
func (op *operation) sidestep() bool {
	if !op.ownID || op.doubt && op.written >= 0 || op.front != noFrontStep {
		return false
	}
	var step []string
	switch {
	case op.written > 0:
		op.key, op.front = op.others[op.written-1], beforeSteps
		step = []string{"REG.FLOOR", op.key}
		op.useID(op.client.ids.next(op.lane))
	case op.written < 0 && op.queued > 0:
		op.client.ids.give(op.lane)
		op.lane = lanes.Lane{}
		if op.form, op.ownID, op.doubt = plain, false, false; op.guards == nil {
			return true
		}
		step = []string{"REG.STAMP"}
		for guard := range slices.Chunk(op.guards, 2) {
			step = append(step, guard[0])
		}
		op.front = stamping
	default:
		return false
	}
	if op.queued == 0 {
		op.preamble = append(resp.AppendArray([]byte(multi), op.words), op.body...)
		op.front, op.queued = beforeCommand, 2
	}
	op.verbatim = true // until dropFrontStep decodes it
	op.preamble = slices.Insert(op.preamble, len(multi), resp.AppendCommand(nil, step...)...)
	if op.queued++; op.front != beforeSteps {
		op.body, op.words = op.body[:0], 0
		op.word("EXEC")
	}
	return true
}

// dropFrontStep makes the reply what it would have been without that step.
func (op *operation) dropFrontStep() {
	if op.front == noFrontStep || op.failure != nil || op.reply.Kind != resp.Array {
		return
	}
	var decoder resp.Decoder
	header := bytes.IndexByte(op.encoded, '\n') + 1
	first, size, _ := decoder.Decode(op.encoded[header:]) // it has been decoded before
	rest := bytes.Clone(op.encoded[header+size:])
	switch {
	case op.front == stamping && !guardsHold(op.guards, first):
		if rest = []byte("*-1\r\n"); op.client.config.resp3 {
			rest = resp.AppendNull(nil, true)
		}
	case op.front != beforeCommand:
		rest = append(resp.AppendArray(nil, op.queued-2), rest...)
	}
	op.reply, _, _ = decoder.Decode(rest)
	op.encoded = rest
}

func guardsHold(guards []string, reply resp.Value) bool {
	stamps, ok := decodeStamps(reply, len(guards)/2)
	for i, stamp := range stamps {
		ok = ok && stamp == guards[2*i+1]
	}
	return ok
}

// decodeStamps takes the reply to a REG.STAMP of so many keys.
func decodeStamps(v resp.Value, keys int) (stamps []string, ok bool) {
	if v.Kind == resp.Integer {
		v.Elems = []resp.Value{v}
	}
	if !shaped(v, keys, keys) {
		return nil, false
	}
	for _, stamp := range v.Elems {
		stamps = append(stamps, strconv.FormatInt(stamp.Int, 10))
	}
	return stamps, true
}
