package front

import (
	"bytes"
	"context"
	"slices"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/script"
)

var scriptCommands = map[string]builtin{
	"load":   {arity: 3, run: (*session).loadScript},
	"exists": {arity: -3, run: (*session).scriptsExist},
	"flush":  {arity: -2, run: (*session).flushScripts},
}

func (s *session) loadScript(args [][]byte) {
	server, source := s.server, bytes.Clone(args[0])
	s.replyAboutScripts(!script.Cached(source), func(context.Context) ([]byte, error) {
		sha, err := server.scripts.Load(source)
		return resp.AppendBulk(nil, sha), err
	})
}

func (s *session) scriptsExist(args [][]byte) {
	server, shas := s.server, make([][]byte, len(args))
	for i, sha := range args {
		shas[i] = bytes.Clone(sha)
	}
	s.replyAboutScripts(slices.ContainsFunc(shas, server.scripts.MustCompile), func(ctx context.Context) ([]byte, error) {
		reply := resp.AppendArray(nil, len(shas))
		for _, sha := range shas {
			if ctx.Err() != nil {
				return nil, refusal(errOverloaded)
			}
			var exists int64
			if server.scripts.Exists(sha) {
				exists = 1
			}
			reply = resp.AppendInt(reply, exists)
		}
		return reply, nil
	})
}

// replyAboutScripts leaves w to a job if it compiles. EVAL leaves that to the owner.
func (s *session) replyAboutScripts(compiles bool, w work) {
	if compiles {
		s.replyLater(s.server.compiling(w))
		return
	}
	reply, err := w(context.Background())
	if err != nil {
		s.replyError(err.Error())
		return
	}
	s.reply(reply)
}

// compiling runs such jobs one at a time, so that they take one processor at most.
func (s *Server) compiling(w work) work {
	return func(ctx context.Context) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, jobWait)
		defer cancel()
		select {
		case s.compiler <- struct{}{}:
			defer func() { <-s.compiler }()
			return w(ctx)
		case <-ctx.Done():
			return nil, refusal(errOverloaded)
		}
	}
}

func (s *session) flushScripts([][]byte) {
	s.server.scripts.Flush()
	s.replyOK()
}
