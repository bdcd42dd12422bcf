# Sourced after lib.sh. Writes $W/main.go, a program that takes ADDR KEY END-MILLIS UNITS [ID], and books them on a quota of 600.
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/regrid/regrid/client"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
	defer cancel()
	c, err := client.Dial(ctx, client.Config{Addrs: os.Args[1:2]})
	if err != nil {
		panic(err)
	}
	end, _ := strconv.ParseInt(os.Args[3], 10, 64)
	units, _ := strconv.ParseInt(os.Args[4], 10, 64)
	var options []client.Option
	if len(os.Args) > 5 {
		options = append(options, client.WithID(os.Args[5]))
	}
	usage, err := c.QuotaUntil(os.Args[2], 600, time.UnixMilli(end)).Take(ctx, units, options...)
	fmt.Printf("%+v NotApplied:%t %v\n", usage, errors.Is(err, client.ErrNotApplied), err)
}
GO
millis() { echo $(($(date +%s%3N) + $1 * 1000)); }
