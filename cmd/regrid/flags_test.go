package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func parse(t *testing.T, env map[string]string, args ...string) (*cli, error) {
	for name, value := range env {
		t.Setenv(name, value)
	}
	var c cli
	_, err := kong.Must(&c, parserOptions()...).Parse(args)
	return &c, err
}

func TestEnvironmentFileAsPeopleWriteIt(t *testing.T) {
	c, err := parse(t, map[string]string{
		"REGRID_DIR": "/data\r", "REGRID_NAME": " n1 ", "REGRID_JOIN": "a:1, b:2,\r", "REGRID_LISTEN": "", "REGRID_REQUIRE_IDS": "\r",
		"REGRID_CREDS": "creds", "REGRID_INSECURE": "false", "REGRID_MAX_CLIENTS": "many", "REGRID_VERSION": "1.2",
	}, "serve", "--max-clients", "010")
	if err != nil {
		t.Fatal(err)
	}
	s := c.Serve
	if s.Dir != "/data" || s.Name != "n1" || !slices.Equal(s.Ports.Join, []string{"a:1", "b:2"}) || s.Ports.Listen != "127.0.0.1:7400" || s.MaxClients != 10 {
		t.Errorf("got %+v", s)
	}
}

func TestDestructiveFlagsIgnoreTheEnvironment(t *testing.T) {
	env := map[string]string{"REGRID_OVERWRITE": "1", "REGRID_PARTIAL": "1", "REGRID_CHECK": "1", "REGRID_DIR": "/data"}
	if c, err := parse(t, env, "import"); err != nil || c.Import.Overwrite || c.Import.Partial || c.Import.Check {
		t.Errorf("import: %+v, %v", c.Import, err)
	}
	if c, err := parse(t, env, "dev"); err != nil || c.Dev.Dir != "regrid-data" {
		t.Errorf("dev: %+v, %v", c.Dev, err)
	}
}

func TestUselessValuesAreRefused(t *testing.T) {
	for line, want := range map[string]string{
		"serve|--name=a|--dir=":                      "--dir must not be empty",
		"serve|--name=a|--dir=d|--listen=":           "--listen must not be empty",
		"serve|--name=a|--dir=d|--max-clients=0":     "--max-clients must be at least 1",
		"status|--addr=,":                            "--addr must not be empty",
		"status|--wait=-1s":                          "--wait must not be negative",
		"init|--replicas=-1":                         "--replicas must not be negative",
		`serve|--name=a|--dir="/data"`:               "no shell has read that",
		"serve|--name=a|--dir=/data # the SSD":       "no shell has read that",
		"serve|--name=a|--dir=~/data":                "no shell has read that",
		"serve|--name=a|--dir=d|--max-clients=1,000": "plain digits",
		"serve|--name=a|--dir=d|--max-memory=1,5GiB": "has a comma",
		"import|--slots=1,000-2,000":                 "thousands",
		"export|":                                    "must not be empty",
		"node|remove|":                               "must not be empty",
	} {
		if _, err := parse(t, nil, strings.Split(line, "|")...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}

func TestEveryLogLevelIsTaken(t *testing.T) {
	for _, level := range []string{"debug", "info", "warn", "error"} {
		c, err := parse(t, nil, "serve", "--name=a", "--dir=d", "--log-level", level)
		if err != nil || !strings.EqualFold(c.Serve.LogLevel.String(), level) {
			t.Errorf("%s: %v", level, err)
		}
	}
}
