package main

import (
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// BeforeReset is called by kong before it reads the environment. Left to itself it
// would take a blank variable for a value, keep the carriage return from a file
// saved on Windows, and refuse a bad variable that a flag overrides.
func (cli) BeforeReset(ctx *kong.Context) error {
	for _, flag := range ctx.Flags() {
		given := slices.ContainsFunc(ctx.Path, func(step *kong.Path) bool { return step.Flag == flag })
		for _, name := range flag.Envs {
			if err := tidyVariable(name, given); err != nil {
				return err
			}
		}
	}
	return nil
}

func tidyVariable(name string, overridden bool) error {
	value := strings.TrimSpace(os.Getenv(name))
	if value == "" || overridden {
		return os.Unsetenv(name)
	}
	return os.Setenv(name, value)
}

// AfterApply is called by kong once all values are in place.
func (cli) AfterApply(ctx *kong.Context) error {
	values := slices.Clone(ctx.Selected().Positional)
	for _, flag := range ctx.Flags() {
		if list, ok := flag.Target.Interface().([]string); ok && flag.Tag.Sep == ',' {
			flag.Target.Set(reflect.ValueOf(tidyList(list)))
		}
		values = append(values, flag.Value)
	}
	for _, value := range values {
		if err := checkValue(value); err != nil {
			return err
		}
	}
	return nil
}

// tidyList lets a list be typed as "a, b".
func tidyList(items []string) (tidy []string) {
	for _, item := range items {
		item = strings.TrimSpace(item)
		if item != "" {
			tidy = append(tidy, item)
		}
	}
	return tidy
}

// checkValue refuses what no flag has a use for. An empty value most often comes
// from a shell variable that is not set.
func checkValue(value *kong.Value) error {
	switch target := value.Target; {
	case (value.Required || value.Default != "") && (target.Kind() == reflect.String || target.Kind() == reflect.Slice) && target.Len() == 0:
		return fmt.Errorf("%s must not be empty", value.ShortSummary())
	case target.CanInt() && target.Int() < 0 && target.Type() != reflect.TypeFor[slog.Level]():
		return fmt.Errorf("%s must not be negative", value.ShortSummary())
	case target.Kind() == reflect.String && !strings.HasSuffix(value.Name, "password") && shellSyntax.MatchString(target.String()):
		return fmt.Errorf("%s is %s, but no shell has read that: leave out quotes, comments and ~", value.ShortSummary(), target.String())
	}
	return nil
}

// shellSyntax is what Docker or systemd leave in a variable from a file. As --dir it would
// name a new directory, and the node would start without its data.
var shellSyntax = regexp.MustCompile(`^".*"$|^'.*'$|\s#|^~/`)

// decimal reads a whole number. kong would take 0100 for octal.
func decimal(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("number", &text); err != nil {
		return err
	}
	n, err := strconv.Atoi(text)
	if err != nil {
		return fmt.Errorf("expected a whole number in plain digits, but got %q", text)
	}
	target.SetInt(int64(n))
	return nil
}
