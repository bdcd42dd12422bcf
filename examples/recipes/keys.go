package recipes

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
)

// Beside returns a key that starts with another and shares its slot. So the same rights, limits and backups cover both.
// It gives promo:{final}:NAME for promo:{final}, and promo:final{promo:final}:NAME for promo:final.
// A key without a hash tag must have no braces.
func Beside(key, name string) string {
	if hasTag(key) {
		return key + ":" + name
	}
	return key + "{" + key + "}:" + name
}

func hasTag(key string) bool {
	_, rest, _ := strings.Cut(key, "{")
	return strings.IndexByte(rest, '}') > 0
}

// outside returns where earlier forms of these recipes kept what now lies Beside a key without a hash tag.
func outside(key, name string) string { return "{" + key + "}:" + name }

// evalWithOutside gives a script keys from outside after its own, unless the user may not use those, and so has written none.
func evalWithOutside(ctx context.Context, c *client.Client, script string, keys, others, args []string, options ...client.Option) (Verdict, error) {
	reply, err := c.EvalKeys(ctx, script, slices.Concat(keys, others), args, options...)
	if failure, ok := errors.AsType[*client.Error](err); ok && errors.Is(err, client.ErrDenied) {
		if errors.Is(err, client.ErrUnknown) { // Under one id, at most one of the two forms runs.
			options = []client.Option{client.WithID(failure.ID)}
		}
		return verdictOf(c.EvalKeys(ctx, script, keys, args, options...))
	}
	return verdictOf(reply, err)
}

var escapeGlob = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// onKeysUnder sends a command for each key that starts with a prefix, and that the user may see.
func onKeysUnder(ctx context.Context, c *client.Client, prefix, command string) error {
	for cursor, more := "0", true; more; more = cursor != "0" {
		reply, err := c.Query(ctx, "SCAN", cursor, "MATCH", escapeGlob.Replace(prefix)+"*", "COUNT", "1000")
		if err != nil {
			return err
		}
		page := reply.([]any)
		cursor = page[0].(string)
		var group errgroup.Group
		for _, key := range page[1].([]any) {
			group.Go(func() error {
				_, err := c.Exec(ctx, command, key.(string))
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func verdictOf(reply any, err error) (Verdict, error) {
	verdict, _ := reply.(string)
	return Verdict(verdict), err
}
