package poll

import (
	"os"
	"strconv"
)

func xenv(name string, def int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return def
}
