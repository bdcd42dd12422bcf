#!/bin/bash
# Expected to fail.
# A user with ~promo:* redeems promo:final under an id of its own, which must work. CONTROL=1 gives it all keys.
. "$(dirname "$0")/../lib.sh"
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/examples/recipes"
)

func main() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{Addrs: os.Args[1:], Username: "promo", Password: "a-password-for-this-test", TLS: &tls.Config{InsecureSkipVerify: true}})
	if err != nil {
		panic(err)
	}
	promo := recipes.Promo{Client: c, Key: "promo:final", Supply: 10}
	fmt.Println("open:", promo.Open(ctx, time.Hour))
	verdict, err := promo.Redeem(ctx, "ana")
	fmt.Println("without an id:", verdict, err)
	verdict, err = promo.Redeem(ctx, "ben", client.WithID(fmt.Sprint("ben:", time.Now().UnixMicro())))
	if fmt.Println("with an id:", verdict, err); err != nil {
		os.Exit(10)
	}
}
GO
build app
C=$W/creds; "$BIN" creds --out "$C" >/dev/null || broken creds
echo "user promo on >a-password-for-this-test ~$([ -n "${CONTROL:-}" ] || echo promo:)* +@all" >>"$C/users.acl"
FLAGS="--creds $C"; cluster 3 --creds "$C"
timeout 100 "$W/app" 127.0.0.1:$((P + 1)); verdict $?
