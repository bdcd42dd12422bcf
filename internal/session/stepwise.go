package session

import (
	"bytes"
	"fmt"
	"time"
)

// stepwiseMark is what a transaction's last step echoes to have an error of its EXEC given to each step instead.
// That is for clients/php: phpredis reads any reply to EXEC as an array's length, and then awaits a reply for each step.
const stepwiseMark = "regrid:errors-by-step"

func isStepwise(steps [][]string) bool {
	if len(steps) == 0 {
		return false
	}
	last := steps[len(steps)-1]
	return len(last) == 2 && last[1] == stepwiseMark && lower(last[0]) == "echo"
}

// execStepwise puts ERR before the error, since for most other codes phpredis would throw the replies away.
func (s *Session) execStepwise(dst []byte, words []string, deadline time.Time) []byte {
	start, steps := len(dst), len(s.transaction.steps)
	exec := s.translate("exec", request{words: words})
	exec.At = s.batch.position
	s.batch.commands = append(s.batch.commands, exec)
	if dst = s.send(s.life, dst, deadline); !isError(dst[start:]) {
		return dst
	}
	each := append([]byte("-ERR "), dst[start+1:]...)
	return append(fmt.Appendf(dst[:start], "*%d\r\n", steps), bytes.Repeat(each, steps)...)
}
