package poll

import (
	"os"
	"strconv"
)

// X reads a switch for an experiment from the environment.
func X(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return n
	}
	return otherwise
}
