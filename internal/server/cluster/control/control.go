// Package control carries calls between nodes: JSON over HTTP, on connections
// that the caller has already authenticated.
package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	// maxMessage has room for a cluster map, and for a node's account of every slot.
	maxMessage = 16 << 20
	// dialTimeout bounds a connection's set-up, which goes on in the background
	// after the call that wanted it has given up.
	dialTimeout = 5 * time.Second
	// idleTimeout is short so that a burst of calls leaves no connections behind.
	idleTimeout = 8 * time.Second
	readTimeout = 20 * time.Second
)

// Refusal is an error from the other end, as opposed to a failure to reach it.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// Refused reports whether err is a Refusal.
func Refused(err error) bool { return errors.As(err, new(Refusal)) }

// Method names a call, and fixes the types of its argument and result.
type Method[In, Out any] string

// Handlers holds the methods that one end offers.
type Handlers map[string]func(context.Context, []byte) ([]byte, error)

// Handle offers the method.
func (m Method[In, Out]) Handle(h Handlers, f func(context.Context, In) (Out, error)) {
	h[string(m)] = func(ctx context.Context, body []byte) ([]byte, error) {
		var in In
		if len(body) > 0 {
			if err := json.Unmarshal(body, &in); err != nil {
				return nil, fmt.Errorf("bad %s request: %w", m, err)
			}
		}
		out, err := f(ctx, in)
		if err != nil {
			return nil, err
		}
		return json.Marshal(out)
	}
}

// Dispatch runs one call.
func (h Handlers) Dispatch(ctx context.Context, method string, body []byte) ([]byte, error) {
	handler, ok := h[method]
	if !ok {
		return nil, fmt.Errorf("unknown request %.40q", method)
	}
	return handler(ctx, body)
}

// Carry makes Handlers the Carrier of a node's calls to itself.
func (h Handlers) Carry(ctx context.Context, _, method string, body []byte) ([]byte, error) {
	result, err := h.Dispatch(ctx, method, body)
	if err != nil {
		return nil, Refusal(err.Error())
	}
	return result, nil
}

// Carrier takes an encoded call to an address, and brings back the result.
type Carrier interface {
	Carry(ctx context.Context, addr, method string, body []byte) ([]byte, error)
}

// Call runs the method at addr, waiting no longer than timeout.
func (m Method[In, Out]) Call(ctx context.Context, c Carrier, addr string, timeout time.Duration, in In) (out Out, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := json.Marshal(in)
	if err != nil {
		return out, err
	}
	if body, err = c.Carry(ctx, addr, string(m), body); err != nil {
		return out, err
	}
	err = json.Unmarshal(body, &out)
	return out, err
}

// Serve answers calls until ctx ends.
func Serve(ctx context.Context, listener net.Listener, h Handlers, log *slog.Logger) error {
	server := &http.Server{
		Handler:     h,
		ReadTimeout: readTimeout,
		IdleTimeout: 2 * idleTimeout, // the caller closes first, so no call meets a closing connection
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	err := server.Serve(listener)
	if ctx.Err() == nil {
		return err
	}
	return nil
}

func (h Handlers) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessage))
	if err == nil {
		body, err = h.Dispatch(r.Context(), r.URL.Query().Get("method"), body)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	_, _ = w.Write(body) // a caller that has gone needs no answer
}

// Client is the Carrier for peer addresses.
type Client struct{ transport *http.Transport }

// NewClient returns a client that connects with dial.
func NewClient(dial func(ctx context.Context, addr string) (net.Conn, error)) *Client {
	return &Client{&http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			return dial(ctx, addr)
		},
		IdleConnTimeout:    idleTimeout,
		DisableCompression: true,
		// A survey leaves a connection to every node.
		ReadBufferSize: 1 << 10, WriteBufferSize: 1 << 10,
	}}
}

// Close drops the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// Carry implements Carrier.
func (c *Client) Carry(ctx context.Context, addr, method string, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://peer/?method="+method, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.URL.Host = addr
	// Every call may be repeated. This tells the transport so, and it then retries
	// one that meets a connection to a process that has since restarted.
	req.Header["Idempotency-Key"] = nil
	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer func() { _ = resp.Body.Close() }()
	body, err = io.ReadAll(io.LimitReader(resp.Body, maxMessage))
	if err == nil && resp.StatusCode != http.StatusOK {
		return nil, Refusal(bytes.TrimSpace(body))
	}
	return body, err
}
