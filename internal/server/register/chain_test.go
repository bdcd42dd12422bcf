package register

import "testing"

func TestAChainedIDRunsOnlyAfterASuccess(t *testing.T) {
	o := newOwner(t)
	o.expect(
		`SET k x -> OK`,
		`ONCE b:5>a DEL k -> -TRYAGAIN`,
		`ONCE a:4 APPEND k y -> 2`,
		`ONCE b:5>a DEL k -> -TRYAGAIN`,
		`ONCE failed:5 INCR k -> -ERR value is not`,
		`ONCE b:5>failed DEL k -> -TRYAGAIN`,
		`REG.RESOLVE k closed:5 -> -NOTAPPLIED`,
		`ONCE b:5>closed DEL k -> -TRYAGAIN`,
		`ONCE b:5>b DEL k -> -TRYAGAIN`,
		`ONCE a:5 APPEND k z -> 3`,
	)
	o.failOver()
	o.expect(`ONCE b:5>a DEL k -> 1`, `ONCE c:5>b INCR k -> 1`)
}

func TestAChainedIDIsTheSameID(t *testing.T) {
	newOwner(t).expect(
		`ONCE a:5 INCR k -> 1`,
		`ONCE b:5>a INCR k -> 2`,
		`ONCE a:6 INCR k -> 3`,
		`ONCE b:5>a INCR k -> 2`,
		`ONCE b:5 INCR k -> 2`,
		`REG.RESOLVE k b:5 -> 2`,
		`REG.RESOLVE k c:5>none -> -NOTAPPLIED`,
		`ONCE c:5 INCR k -> -NOTAPPLIED`,
		`ONCE d:5> INCR k -> -ERR invalid operation id`,
	)
}

func TestAnIDWithTheSecondLinkRunsAfterAFailureButNotAfterARefusal(t *testing.T) {
	newOwner(t).expect(
		`SET k x -> OK`,
		`ONCE b:5>>a DEL k -> -TRYAGAIN`,
		`REG.RESOLVE k closed:5 -> -NOTAPPLIED`,
		`ONCE b:5>>closed DEL k -> -TRYAGAIN`,
		`ONCE c:5>> DEL k -> -ERR invalid operation id`,
		`ONCE failed:5 INCR k -> -ERR value is not`,
		`ONCE long:5 EVAL repeat(tostring)(1)until(nil) 1 k -> -ERR script exceeded`,
		`ONCE b:5>>long DEL k -> -TRYAGAIN`,
		`ONCE b:5>>failed DEL k -> 1`,
		`ONCE own:5 EVAL error(1,0) 1 k -> -ERR 1`,
		`ONCE c:5>>own INCR k -> 1`,
	)
}
