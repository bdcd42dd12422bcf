package main

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"

	"github.com/regrid/regrid/internal/resp"
)

const (
	callTimeout = 10 * time.Second
	// An add that loses waits a random time up to a bound that doubles between
	// these two. After giveUp it is refused, and the generator decides what next.
	firstBackoff, lastBackoff = time.Millisecond, 2 * time.Second
	giveUp                    = 4 * time.Second
)

// counters is the part of regrid's commands that the counter workloads use.
type counters struct{ kv etcd.KV }

func (c counters) execute(args []resp.Value) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	is := func(name string, words int) bool { return len(args) == words && string(args[0].Bytes) == name }
	switch {
	case is("PING", 1):
		return resp.AppendSimple(nil, "PONG"), nil
	case is("REG.GET", 2):
		return c.get(ctx, string(args[1].Bytes))
	case is("REG.SET", 3):
		return c.set(ctx, string(args[1].Bytes), string(args[2].Bytes))
	case is("REG.ADD", 3) && string(args[2].Bytes) == "1":
		return c.increment(ctx, string(args[1].Bytes))
	}
	return resp.AppendError(nil, "ERR the bridge serves plain counters only"), nil
}

func (c counters) get(ctx context.Context, key string) ([]byte, error) {
	got, err := c.kv.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	reply := resp.AppendArray(nil, 2)
	if len(got.Kvs) == 0 {
		return resp.AppendNull(resp.AppendInt(reply, 0), false), nil
	}
	return resp.AppendBulk(resp.AppendInt(reply, got.Kvs[0].ModRevision), got.Kvs[0].Value), nil
}

func (c counters) set(ctx context.Context, key, value string) ([]byte, error) {
	put, err := c.kv.Put(ctx, key, value)
	if err != nil {
		return nil, err
	}
	return numbers(1, put.Header.Revision), nil
}

// increment is a read and a transaction that compares the revision, repeated.
func (c counters) increment(ctx context.Context, key string) ([]byte, error) {
	deadline := time.Now().Add(giveUp)
	for backoff := firstBackoff; time.Now().Before(deadline); backoff = min(2*backoff, lastBackoff) {
		got, err := c.kv.Get(ctx, key)
		if err != nil {
			return nil, err
		}
		revision, number := state(got.Kvs)
		txn, err := c.kv.Txn(ctx).
			If(etcd.Compare(etcd.ModRevision(key), "=", revision)).
			Then(etcd.OpPut(key, strconv.FormatInt(number+1, 10))).
			Commit()
		if err != nil {
			return nil, err
		}
		if txn.Succeeded {
			return numbers(1, txn.Header.Revision, number+1), nil
		}
		time.Sleep(rand.N(backoff))
	}
	return resp.AppendError(nil, "TRYAGAIN other writers kept winning"), nil
}

func state(found []*mvccpb.KeyValue) (revision, number int64) {
	if len(found) == 0 {
		return 0, 0
	}
	number, _ = resp.ParseInt(found[0].Value) // The generator's checks catch any other value.
	return found[0].ModRevision, number
}

func numbers(values ...int64) []byte {
	reply := resp.AppendArray(nil, len(values))
	for _, v := range values {
		reply = resp.AppendInt(reply, v)
	}
	return reply
}
