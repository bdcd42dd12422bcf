package register

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyAKeyWhoseTimeWasAskedForCountsAsToldHoweverManyOthersAre(t *testing.T) {
	var told Told
	ask := func(key string, now, left time.Duration) {
		r := Register{key: []byte(key), env: Env{Told: &told}}
		r.env.Now.Reading, r.expiry = now, expiry{set: true, left: left.Microseconds(), margin: 1}
		r.noteTold()
	}
	for i := range 300_000 {
		ask(fmt.Sprint("long", i), 0, time.Hour)
		if i%100 == 0 {
			ask(fmt.Sprint("short", i), 0, time.Minute)
		}
	}
	for i := 0; i < 300_000; i += 100 {
		short := fmt.Append(nil, "short", i)
		if !told.has(short, time.Minute) || told.has(short, 2*time.Minute) || told.has(fmt.Append(nil, "other", i), 0) {
			t.Fatalf("key %d is misjudged", i)
		}
	}
	if ask("later", 2*time.Hour, 24*time.Hour); !told.has([]byte("later"), 3*time.Hour) {
		t.Error("keys that have ended leave no room")
	}
}
