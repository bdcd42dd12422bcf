package admission

import (
	"testing"
	"time"
)

func TestADebtIsPaidAtTheNewRate(t *testing.T) {
	var u User
	u.allowance.setRate(time.Hour, 100)
	u.Charge(time.Hour, 16_000)
	u.allowance.setRate(time.Hour, 4000)
	if u.Spend(time.Hour+2900*time.Millisecond) || !u.Spend(time.Hour+3100*time.Millisecond) {
		t.Error("16,000 keys at 4,000 a second should leave a second's worth after three")
	}
}

func TestALowerRateLengthensNoWait(t *testing.T) {
	var u User
	u.allowance.setRate(time.Hour, 20_000)
	u.Charge(time.Hour, 20_000)
	u.allowance.setRate(time.Hour, 100)
	if next := time.Hour + 10*time.Millisecond; !u.Spend(next) || u.Spend(next) {
		t.Error("a user that kept to its old rate should get one command in 10 ms at 100 a second")
	}
}
